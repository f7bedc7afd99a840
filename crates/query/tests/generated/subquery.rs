//! Random subqueries, and the values that they find by trying every row.

use rand::Rng;
use rand::seq::IndexedRandom;
use reprise_store::Tables;
use reprise_types::{Identity, Table, TableId, Type, Value};

use crate::Dice;
use crate::condition::{Condition, Operand, Terms, order, plain};
use crate::world::{Row, STORED_TABLES, World};

const NAMES: [&str; 2] = ["s", "u"];

/// Who asks, and of what.
#[derive(Clone, Copy)]
pub(crate) struct Reading<'a> {
    pub(crate) world: &'a World,
    pub(crate) tables: &'a Tables,
    pub(crate) viewer: Identity,
    /// A rule's subqueries see every row.
    pub(crate) is_in_rule: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Subquery {
    table: TableId,
    partner: Option<TableId>,
    column: usize,
    shift: i128,
    condition: Condition,
    top: Option<Top>,
}

/// An `ORDER BY` and its `LIMIT`.
#[derive(Clone, Debug)]
pub(crate) struct Top {
    /// Each column, and whether it descends.
    pub(crate) order: Vec<(usize, bool)>,
    limit: usize,
}

impl Subquery {
    /// One that selects a column of this type, if a table has one.
    pub(crate) fn generate(
        dice: &mut Dice,
        outer: &Terms,
        ty: &Type,
        is_single: bool,
    ) -> Option<Self> {
        let [id, other] = [(); 2].map(|()| TableId(dice.random_range(0..STORED_TABLES)));
        let table = &outer.tables[usize::from(id.0)];
        let alike = |table: &Table, ty: &Type| {
            Vec::from_iter(
                (0..table.columns.len()).filter(|&it| plain(&table.columns[it].ty) == ty),
            )
        };
        let column = *alike(table, ty).choose(dice)?;
        outer.subqueries.set(outer.subqueries.get().checked_sub(1)?);

        let mut parts = Vec::new();
        let mut narrow = |dice: &mut Dice, side, table| {
            if dice.random_bool(0.8) {
                parts.push(outer.beside(side, table).condition(dice, 0));
            }
        };
        narrow(dice, 0, table);
        let top = (is_single || dice.random_bool(0.25)).then(|| Top::generate(dice, table));
        let partner = (top.is_none() && dice.random_bool(0.2)).then_some(other);
        if let Some(partner) = partner.map(|id| &outer.tables[usize::from(id.0)]) {
            narrow(dice, 1, partner);
            let [ours, theirs] =
                [table, partner].map(|it| *alike(it, &Type::U8).choose(dice).unwrap());
            let [ours, theirs] = [(0, ours), (1, theirs)].map(Operand::Column);
            parts.push(Condition::Compare(ours, "=", theirs));
        }

        let is_number = matches!(ty, Type::U8 | Type::U64 | Type::I16 | Type::I64);
        Some(Self {
            table: id,
            partner,
            column,
            shift: i128::from(is_single && is_number) * dice.random_range(-2..3),
            condition: Condition::And(parts),
            top,
        })
    }

    pub(crate) fn sql(&self) -> String {
        let shift = Some(self.shift).filter(|it| *it != 0);
        let mut sql = format!(
            "(SELECT s.c{}{} FROM t{} s",
            self.column,
            shift.map_or(String::new(), |it| format!(" {it:+}")),
            self.table
        );
        match self.partner {
            Some(id) => sql += &format!(" JOIN t{id} u ON "),
            None => sql += " WHERE ",
        }
        sql += &self.condition.sql(&NAMES);
        sql + &self.top.as_ref().map_or(String::new(), Top::sql) + ")"
    }

    /// In order, if it has one.
    pub(crate) fn values(&self, reading: Reading<'_>) -> Vec<Operand> {
        let condition = self.condition.resolved(reading);
        let partners = (self.partner).map_or(vec![Vec::new()], |id| reading.rows(id));
        let mut rows = reading.rows(self.table);
        rows.retain(|row| {
            (partners.iter()).any(|it| condition.truth(&[row, it], reading.viewer) == Some(true))
        });
        if let Some(top) = &self.top {
            top.keep(reading.world.schema.table(self.table), &mut rows);
        }

        let value = |row: &Row| match cell(row, self.column) {
            Some(Value::Integer(it)) => Operand::Constant(Value::Integer(it + self.shift)),
            Some(value) => Operand::Constant(value),
            None => Operand::Null,
        };
        rows.iter().map(value).collect()
    }
}

impl Top {
    /// Half the time it follows an index.
    pub(crate) fn generate(dice: &mut Dice, table: &Table) -> Self {
        let mut columns: Vec<usize> = match dice.random() {
            true => (table.indexes.choose(dice).unwrap().columns.iter())
                .map(|&it| it.into())
                .collect(),
            false => (0..dice.random_range(0..3))
                .map(|_| dice.random_range(0..table.columns.len()))
                .collect(),
        };
        columns.retain(|&it| !matches!(plain(&table.columns[it].ty), Type::List(_)));
        let is_descending: bool = dice.random();
        let direct = |column| (column, is_descending ^ dice.random_bool(0.1));
        Self {
            order: columns.into_iter().map(direct).collect(),
            limit: *[0, 1, 1, 2, 2, 3, 3, 5].choose(dice).unwrap(),
        }
    }

    pub(crate) fn sql(&self) -> String {
        let key = |&(column, is_descending): &(usize, bool)| {
            format!("c{column} {}", if is_descending { "DESC" } else { "ASC" })
        };
        let keys = Vec::from_iter(self.order.iter().map(key)).join(", ");
        let lead = if keys.is_empty() { "" } else { " ORDER BY " };
        format!("{lead}{keys} LIMIT {}", self.limit)
    }

    /// Ties go by the primary key, the same way as the last column.
    pub(crate) fn keep(&self, table: &Table, rows: &mut Vec<Row>) {
        let is_descending = self.order.last().is_some_and(|it| it.1);
        let primary_key = table.indexes[0].columns.iter();
        let mut keys = self.order.clone();
        keys.extend(primary_key.map(|&it| (it.into(), is_descending)));
        for (column, is_descending) in keys.into_iter().rev() {
            rows.sort_by(|a, b| {
                let (a, b) = if is_descending { (b, a) } else { (a, b) };
                match (cell(a, column), cell(b, column)) {
                    (Some(a), Some(b)) => order(&a, &b),
                    (a, b) => a.is_some().cmp(&b.is_some()),
                }
            });
        }
        rows.truncate(self.limit);
    }
}

impl Reading<'_> {
    pub(crate) fn rows(self, id: TableId) -> Vec<Row> {
        let reader = if self.is_in_rule {
            Identity::OWNER
        } else {
            self.viewer
        };
        self.world.visible_rows(self.tables, reader, id)
    }
}

pub(crate) fn cell(row: &Row, column: usize) -> Option<Value> {
    Operand::Column((0, column)).value(&[row], Identity::WORLD)
}
