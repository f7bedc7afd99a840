//! Random live queries, and the rows that they should have.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use reprise_query::LiveQuery;
use reprise_store::Tables;
use reprise_types::{Identity, Table, TableId, Type, Value};

use crate::condition::{Condition, Operand, Terms, plain};
use crate::subquery::{Top, cell};
use crate::world::{EVENTS, Row, STORED_TABLES, VIEWERS, World, key_of, pack, value};
use crate::{Dice, ranking};

const NAMES: [&str; 2] = ["x", "l"];

#[derive(Clone)]
pub(crate) struct Watch {
    pub(crate) sql: String,
    pub(crate) query: LiveQuery,
    viewer: Identity,
    partner: Option<TableId>,
    condition: Condition,
    top: Option<Top>,
    form: Form,
}

#[derive(Clone)]
enum Form {
    Whole,
    Columns(Vec<usize>),
    /// The count of rows, and the count and the sum of a column.
    Totals(usize),
    /// Of a whole table, it reads no row.
    Count,
}

impl Watch {
    pub(crate) fn generate(dice: &mut Dice, world: &World) -> Self {
        let (id, other) = (
            TableId(dice.random_range(0..=STORED_TABLES)),
            TableId(dice.random_range(0..STORED_TABLES)),
        );
        let tables = [id, other].map(|id| world.schema.table(id));
        let link = choose_link(dice, tables).filter(|_| dice.random_bool(0.5));
        let partner = link.is_some().then_some(other);

        let (mut parts, terms) = (Vec::from_iter(link), Terms::new(dice, &world.schema.tables));
        for (side, table) in tables.iter().enumerate().take(1 + parts.len()) {
            let terms = terms.beside(side, table);
            match dice.random_range(0..8) {
                0..2 => {}
                2 => parts.extend([between(dice, &terms), between(dice, &terms)]),
                depth => parts.push(terms.condition(dice, depth % 3)),
            }
        }
        let is_alone = id != EVENTS && partner.is_none();
        let mut top = (is_alone && (dice.get_stream() == ranking::STREAM || dice.random_bool(0.4)))
            .then(|| Top::generate(dice, tables[0]));
        if let Some(top) = &mut top {
            parts.extend(ranking::entangle(dice, tables[0], &mut top.order));
        }
        let form = match dice.random_range(0..4) {
            0 if id != EVENTS => Form::columns(dice, tables[0]),
            1 if is_alone && top.is_none() => Form::Totals(0),
            2 if is_alone && top.is_none() => Form::Count,
            _ => Form::Whole,
        };

        let condition = Condition::And(parts);
        let from = match partner {
            Some(_) if dice.random() => format!("t{id} x JOIN t{other} l ON"),
            Some(_) => format!("t{other} l JOIN t{id} x ON"),
            None => format!("t{id} x WHERE"),
        };
        let mut sql = format!(
            "SELECT {} FROM {from} {}",
            form.sql(),
            condition.sql(&NAMES)
        );
        sql.extend(top.as_ref().map(Top::sql));

        let viewer = *VIEWERS.choose(dice).unwrap();
        let query = world
            .catalog
            .live(&sql, viewer)
            .unwrap_or_else(|error| panic!("{sql}: {error}"));
        Self {
            sql,
            query,
            viewer,
            partner,
            condition,
            top,
            form,
        }
    }

    /// The same text, from another viewer.
    pub(crate) fn of(&self, viewer: Identity, world: &World) -> Self {
        Self {
            query: world.catalog.live(&self.sql, viewer).unwrap(),
            viewer,
            ..self.clone()
        }
    }

    /// What describes its rows.
    pub(crate) fn table<'a>(&'a self, world: &'a World) -> &'a Table {
        (self.query.result()).map_or(world.schema.table(self.query.table()), |it| it)
    }

    pub(crate) fn wants_event(&self, world: &World, then: &Tables, event: &Row) -> bool {
        let condition = self.condition.resolved(world.reading(then, self.viewer));
        world.sight(then, self.viewer, EVENTS)(event)
            && condition.truth(&[event], self.viewer) == Some(true)
    }

    pub(crate) fn rows(&self, world: &World, tables: &Tables) -> BTreeMap<Vec<u8>, Vec<u8>> {
        let id = self.query.table();
        if id == EVENTS {
            return BTreeMap::new();
        }
        let reading = world.reading(tables, self.viewer);
        let condition = self.condition.resolved(reading);
        let partners = self.partner.map_or(vec![Vec::new()], |id| reading.rows(id));
        let mut rows = reading.rows(id);
        rows.retain(|row| {
            (partners.iter()).any(|it| condition.truth(&[row, it], self.viewer) == Some(true))
        });
        if let Some(top) = &self.top {
            top.keep(world.schema.table(id), &mut rows);
        }

        let table = self.table(world);
        let rows = self
            .form
            .apply(rows)
            .into_iter()
            .map(|row| pack(table, &row));
        rows.map(|row| (key_of(table, &row), row)).collect()
    }
}

impl Form {
    /// The key and perhaps others, in any order.
    fn columns(dice: &mut Dice, table: &Table) -> Self {
        let mut columns = Vec::from_iter(0..table.columns.len());
        columns.retain(|&it| table.indexes[0].columns.contains(&(it as u16)) || dice.random());
        columns.shuffle(dice);
        Self::Columns(columns)
    }

    fn sql(&self) -> String {
        match self {
            Self::Whole => "x.*".to_owned(),
            Self::Columns(columns) => {
                Vec::from_iter(columns.iter().map(|it| format!("x.c{it}"))).join(", ")
            }
            Self::Count => "COUNT(*)".to_owned(),
            Self::Totals(column) => format!("COUNT(*), COUNT(c{column}) known, SUM(c{column})"),
        }
    }

    fn apply(&self, rows: Vec<Row>) -> Vec<Row> {
        match self {
            Self::Whole => rows,
            Self::Count => vec![vec![Value::Integer(rows.len() as i128)]],
            Self::Columns(columns) => {
                let project = |row: &Row| columns.iter().map(|&it| row[it].clone()).collect();
                rows.iter().map(project).collect()
            }
            Self::Totals(column) => {
                let known = rows.iter().filter_map(|row| match cell(row, *column)? {
                    Value::Integer(integer) => Some(integer),
                    other => unreachable!("{other:?} is not an integer"),
                });
                let known: Vec<_> = known.collect();
                let sum = (!known.is_empty()).then(|| Value::Integer(known.iter().sum()).into());
                let [all, known] = [rows.len(), known.len()].map(|it| Value::Integer(it as i128));
                vec![vec![all, known, Value::Option(sum)]]
            }
        }
    }
}

/// A range that is closed at both ends. Two make a box.
fn between(dice: &mut Dice, terms: &Terms) -> Condition {
    let mut columns = terms.columns.clone();
    columns.retain(|(_, ty)| !matches!(ty, Type::List(_)));
    let (column, ty) = columns.choose(dice).unwrap();
    let mut ends = [(); 2].map(|()| value(dice, ty));
    ends.sort_by(crate::condition::order);
    let [low, high] = ends.map(Operand::Constant);
    let operators = [[">", ">="], ["<", "<="]].map(|it| *it.choose(dice).unwrap());
    Condition::And(vec![
        Condition::Compare(Operand::Column(*column), operators[0], low),
        Condition::Compare(Operand::Column(*column), operators[1], high),
    ])
}

fn choose_link(dice: &mut Dice, [output, partner]: [&Table; 2]) -> Option<Condition> {
    let leading =
        |table: &Table| Vec::from_iter(table.indexes.iter().map(|it| usize::from(it.columns[0])));
    let mut links = Vec::new();
    for ours in leading(output) {
        for theirs in leading(partner) {
            if plain(&output.columns[ours].ty) == plain(&partner.columns[theirs].ty) {
                links.push(Condition::Compare(
                    Operand::Column((0, ours)),
                    "=",
                    Operand::Column((1, theirs)),
                ));
            }
        }
    }
    links.choose(dice).cloned()
}
