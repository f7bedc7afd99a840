//! Small random worlds. Each type has only a few values, its extremes among them, so that rows
//! collide, join and fall on the edges of ranges.

use std::sync::Arc;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use reprise_query::Catalog;
use reprise_store::{Change, Store, Tables};
use reprise_types::{
    Field, Identity, Index, IndexId, Schema, Table, TableId, TableKind, Timestamp, Type, Value,
    Visibility,
};

use crate::condition::{Condition, Terms};
use crate::subquery::Reading;
use crate::{Dice, fog, ranking};

pub(crate) const STORED_TABLES: u16 = 3;
pub(crate) const EVENTS: TableId = TableId(STORED_TABLES);
pub(crate) const VIEWERS: [Identity; 4] = [
    Identity::OWNER,
    Identity(7),
    Identity(8),
    Identity(u128::MAX),
];

pub(crate) type Row = Vec<Value>;

pub(crate) struct World {
    pub(crate) schema: Arc<Schema>,
    pub(crate) catalog: Catalog,
    pub(crate) store: Store,
    rules: Vec<Option<Condition>>,
}

impl World {
    pub(crate) fn generate(dice: &mut Dice) -> Self {
        let mut palette = vec![Type::Identity, Type::U8];
        palette.extend(types().choose_multiple(dice, 3).cloned());
        let mut tables: Vec<_> = (0..=STORED_TABLES)
            .map(|id| table(dice, TableId(id), &palette))
            .collect();
        let is_foggy = dice.get_stream() >= fog::STREAM;
        if is_foggy {
            tables.iter_mut().for_each(|it| fog::reshape(dice, it));
        }
        let add_rule = if is_foggy { fog::add_rule } else { add_rule };
        let unruled = tables.clone();
        let rules = tables
            .iter_mut()
            .map(|table| add_rule(dice, table, &unruled))
            .collect();

        let schema = Arc::new(Schema {
            tables,
            reducers: Vec::new(),
        });
        schema.check().unwrap();
        let catalog = Catalog::new(schema.clone()).unwrap();
        let mut world = Self {
            store: Store::new(schema.clone()),
            schema,
            catalog,
            rules,
        };
        let count = match dice.get_stream() {
            ranking::STREAM => dice.random_range(20..80),
            _ => dice.random_range(0..30),
        };
        (0..count / 2).for_each(|_| world.transact(dice, &mut Vec::new()));
        (world.catalog.index_predicates())
            .for_each(|(id, predicate)| world.store.add_partial_index(id, predicate));
        (count / 2..count).for_each(|_| world.transact(dice, &mut Vec::new()));
        world
    }

    /// Commits a few random writes. Those that a unique index refuses are left out.
    pub(crate) fn transact(&mut self, dice: &mut Dice, changes: &mut Vec<Change>) {
        for _ in 0..dice.random_range(1..5) {
            let id = TableId(dice.random_range(0..STORED_TABLES));
            let table = self.schema.table(id);
            let existing = self.store.tables().rows(id).map(|row| unpack(table, row));
            let existing = existing.collect::<Vec<_>>().choose(dice).cloned();

            match (existing, dice.random_range(0..10)) {
                (Some(row), 0..2) => {
                    assert!(self.store.delete(id, &key_of(table, &pack(table, &row))))
                }
                (Some(mut row), 2..6) => {
                    let place = dice.random_range(0..row.len());
                    row[place] = value(dice, &table.columns[place].ty);
                    self.store.upsert(id, &pack(table, &row)).ok();
                }
                _ => drop(self.store.upsert(id, &self.random_row(dice, id))),
            }
        }
        self.store.commit(changes);
    }

    pub(crate) fn random_row(&self, dice: &mut Dice, id: TableId) -> Vec<u8> {
        let table = self.schema.table(id);
        let mut row = Row::from_iter(table.columns.iter().map(|field| value(dice, &field.ty)));
        if dice.get_stream() == ranking::STREAM {
            row[0] = Value::Integer(dice.random_range(0..ranking::KEYS));
        }
        pack(table, &row)
    }

    pub(crate) fn reading<'a>(&'a self, tables: &'a Tables, viewer: Identity) -> Reading<'a> {
        Reading {
            world: self,
            tables,
            viewer,
            is_in_rule: false,
        }
    }

    /// Whether a viewer may see each row of a table, while the tables are as given.
    pub(crate) fn sight(
        &self,
        tables: &Tables,
        viewer: Identity,
        id: TableId,
    ) -> impl Fn(&Row) -> bool + use<> {
        let reading = Reading {
            is_in_rule: true,
            ..self.reading(tables, viewer)
        };
        let rule = self.rules[usize::from(id.0)].as_ref();
        let rule = rule.filter(|_| viewer != Identity::OWNER);
        let rule = rule.map(|rule| rule.resolved(reading));
        move |row| (rule.as_ref()).is_none_or(|rule| rule.truth(&[row], viewer) == Some(true))
    }

    pub(crate) fn visible_rows(&self, tables: &Tables, viewer: Identity, id: TableId) -> Vec<Row> {
        let rows = tables
            .rows(id)
            .map(|row| unpack(self.schema.table(id), row));
        rows.filter(self.sight(tables, viewer, id)).collect()
    }
}

fn types() -> Vec<Type> {
    let variants = ["Ore", "Wood", "Gem"].map(|name| Field::new(name, Type::UNIT));
    let mut types = vec![Type::Enum(variants.into()), Type::List(Box::new(Type::U8))];
    types.extend([
        Type::Bool,
        Type::U64,
        Type::I16,
        Type::I64,
        Type::F32,
        Type::F64,
    ]);
    types.extend([Type::String, Type::Bytes, Type::Timestamp]);
    types
}

fn table(dice: &mut Dice, id: TableId, palette: &[Type]) -> Table {
    let column = |place| {
        let ty = if place == 0 {
            Type::U8
        } else {
            palette.choose(dice).unwrap().clone()
        };
        let ty = if dice.random_bool(0.25) {
            Type::Option(Box::new(ty))
        } else {
            ty
        };
        Field::new(&format!("c{place}"), ty)
    };
    let columns: Vec<_> = (0..5).map(column).collect();

    let mut indexable: Vec<u16> = (0..5)
        .filter(|&it| columns[usize::from(it)].ty.is_indexable())
        .collect();
    let index = |place| {
        indexable.shuffle(dice);
        Index {
            name: format!("i{place}"),
            columns: indexable
                .iter()
                .copied()
                .take(dice.random_range(1..4))
                .collect(),
            unique: place == 0 || dice.random_bool(0.1),
        }
    };
    let (kind, indexes) = match id {
        EVENTS => (TableKind::Events, Vec::new()),
        _ => (TableKind::Rows, (0..4).map(index).collect()),
    };
    let (name, visibility) = (format!("t{id}"), Visibility::Public);
    Table {
        name,
        kind,
        visibility,
        columns,
        indexes,
        auto_increment: None,
    }
}

fn add_rule(dice: &mut Dice, table: &mut Table, tables: &[Table]) -> Option<Condition> {
    let rule = dice
        .random_bool(0.35)
        .then(|| Terms::new(dice, tables).beside(0, table).condition(dice, 1))?;
    table.visibility = Visibility::Rule(rule.sql(&[&table.name]));
    Some(rule)
}

pub(crate) fn value(dice: &mut Dice, ty: &Type) -> Value {
    // Rankings need many rows that agree.
    if *ty == Type::U8 && dice.get_stream() == ranking::STREAM && dice.random_bool(0.8) {
        return Value::Integer(dice.random_range(0..3));
    }
    let mut integer = |values: &[i128]| *values.choose(dice).unwrap();
    let (least, most) = (i64::MIN.into(), i64::MAX.into());
    match ty {
        Type::U8 => Value::Integer(integer(&[0, 1, 2, 3, 4, 5, 255])),
        Type::I16 => Value::Integer(integer(&[-32768, -1, 0, 255, 256, 32767])),
        Type::U16 => Value::Integer(integer(&[0, 1, 2, 255, 256, 300])),
        Type::U64 => Value::Integer(integer(&[0, 1, 256, 1 << 63, u64::MAX.into()])),
        Type::I64 => Value::Integer(integer(&[least, -1, 0, 3, most])),
        Type::Timestamp => Value::Timestamp(Timestamp(integer(&[least, -5, 0, 9]) as i64)),
        Type::Bool => Value::Bool(dice.random()),
        Type::F32 | Type::F64 => {
            let floats = [f64::NEG_INFINITY, -2.5, -0.0, 0.0, 0.25, 8.0, f64::NAN];
            Value::Float(*floats.choose(dice).unwrap())
        }
        Type::String => {
            let texts = [
                "",
                "a",
                "a\0",
                "it's",
                "long prefix 1",
                "long prefix 2",
                "é",
            ];
            Value::String(texts.choose(dice).unwrap().to_string())
        }
        Type::Bytes => {
            let blobs: [&[u8]; 5] = [&[], &[0], &[0, 0], &[0, 255], &[255, 255]];
            Value::Bytes(blobs.choose(dice).unwrap().to_vec())
        }
        Type::Identity => Value::Identity(*VIEWERS.choose(dice).unwrap()),
        Type::Enum(variants) => {
            let tag = dice.random_range(0..variants.len() as u8);
            Value::Enum(tag, Box::new(Value::Struct(Vec::new())))
        }
        Type::List(item) => Value::List(vec![value(dice, item); dice.random_range(0..3)]),
        Type::Option(inner) => {
            Value::Option(dice.random_bool(0.7).then(|| Box::new(value(dice, inner))))
        }
        _ => unreachable!("{ty} is not generated"),
    }
}

pub(crate) fn pack(table: &Table, row: &Row) -> Vec<u8> {
    let mut packed = Vec::new();
    for (value, field) in row.iter().zip(&table.columns) {
        value.pack(&field.ty, &mut packed).unwrap();
    }
    packed
}

pub(crate) fn unpack(table: &Table, packed: &[u8]) -> Row {
    let mut reader = reprise_types::Reader::new(packed);
    table
        .columns
        .iter()
        .map(|field| Value::unpack(&field.ty, &mut reader).unwrap())
        .collect()
}

pub(crate) fn key_of(table: &Table, packed: &[u8]) -> Vec<u8> {
    let mut key = Vec::new();
    table.write_key(&mut key, IndexId::PRIMARY, packed);
    key
}
