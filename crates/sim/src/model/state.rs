//! A world's tables, kept in the plainest way that could work.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;

use reprise_store::Tables;
use reprise_types::{Index, IndexId, Schema, Table, TableId, Type, Value};

use super::rows::Place;
use super::{Row, Rows};

/// Every table at one position. A clone shares the tables until they change.
#[derive(Clone, Debug, Default)]
pub struct State {
    schema: Arc<Schema>,
    tables: Vec<Rc<Contents>>,
    /// Set while the reducer of a repeating timer runs.
    pub(super) fired: Option<Rc<FiredTimer>>,
}

/// A repeating timer that has fired. Its row is never stored with that due time again, but with the next.
#[derive(Debug)]
pub(super) struct FiredTimer {
    pub(super) table: TableId,
    pub(super) row: Row,
    pub(super) due_column: usize,
    pub(super) next_due: Value,
}

#[derive(Clone, Debug, Default)]
struct Contents {
    /// In the order of their primary keys.
    rows: Rows,
    /// The highest number that the auto-increment column has held.
    counter: i128,
    /// The size of the rows, once it has been asked for. Each write then keeps it up to date.
    bytes: OnceCell<u64>,
    /// The size of their entries in the indexes, if it has been worked out since they last changed.
    index_bytes: OnceCell<u64>,
}

/// Why a write was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// Another row has the same key in a unique index.
    Duplicate,
    /// There is no row to update.
    Missing,
    /// The auto-increment column has no numbers left.
    Exhausted,
}

impl State {
    /// What the live module declares.
    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// The table with this name, which must exist.
    pub fn table(&self, name: &str) -> TableId {
        let table = self.schema.table_id(name);
        table.unwrap_or_else(|| panic!("the model expects a table named {name}"))
    }

    /// A table's rows, in the order of their primary keys.
    pub fn rows(&self, table: TableId) -> &Rows {
        &self.tables[usize::from(table.0)].rows
    }

    /// Whether a table is certainly the same here as in `other`.
    pub fn shares(&self, other: &Self, table: TableId) -> bool {
        let place = usize::from(table.0);
        let theirs = other.tables.get(place);
        theirs.is_some_and(|theirs| Rc::ptr_eq(theirs, &self.tables[place]))
    }

    /// The values of a row's primary key.
    pub fn key(&self, table: TableId, row: &[Value]) -> Vec<Value> {
        values(&self.schema.table(table).indexes[0], row)
            .cloned()
            .collect()
    }

    /// The row with this primary key.
    pub fn get(&self, table: TableId, key: &[Value]) -> Option<&Row> {
        let place = self.find(table, key).ok()?;
        Some(self.rows(table).at(place))
    }

    /// Adds a row and returns it, numbered if its auto-increment column was 0.
    pub fn insert(&mut self, table: TableId, mut row: Vec<Value>) -> Result<Row, Conflict> {
        self.keep_advance(table, &mut row);
        let declared = self.schema.table(table);
        if let Some(column) = declared.auto_increment.map(usize::from)
            && row[column] == Value::Integer(0)
        {
            let next = Value::Integer(self.tables[usize::from(table.0)].counter + 1);
            let fits = next.pack(&declared.columns[column].ty, &mut Vec::new());
            fits.map_err(|_| Conflict::Exhausted)?;
            row[column] = next;
        }

        let place = self.find(table, &self.key(table, &row)).err();
        let place = place.ok_or(Conflict::Duplicate)?;
        self.check_unique(table, &row, None)?;
        let row = Row::from(row);
        self.count_bytes(table, None, Some(&row));
        self.change(table, &row).rows.insert(place, row.clone());
        Ok(row)
    }

    /// Replaces the row that has the same primary key.
    pub fn update(&mut self, table: TableId, mut row: Vec<Value>) -> Result<(), Conflict> {
        self.keep_advance(table, &mut row);
        let place = self.find(table, &self.key(table, &row));
        let place = place.map_err(|_| Conflict::Missing)?;
        self.check_unique(table, &row, Some(place))?;
        let row = Row::from(row);
        self.count_bytes(table, Some(place), Some(&row));
        self.change(table, &row).rows.replace(place, row.clone());
        Ok(())
    }

    fn keep_advance(&self, table: TableId, row: &mut [Value]) {
        if let Some(fired) = self.fired.as_ref().filter(|it| it.table == table)
            && self.key(table, row) == self.key(table, &fired.row)
            && row[fired.due_column] == fired.row[fired.due_column]
        {
            row[fired.due_column] = fired.next_due.clone();
        }
    }

    /// Removes the row with this primary key, and says whether there was one.
    pub fn delete(&mut self, table: TableId, key: &[Value]) -> bool {
        let Ok(place) = self.find(table, key) else {
            return false;
        };
        self.count_bytes(table, Some(place), None);
        self.open(table).rows.remove(place);
        true
    }

    /// The same rows under another schema. Tables are matched by name.
    pub fn migrate(&self, schema: Arc<Schema>) -> Self {
        let carry = |table: &Table| match self.schema.table_id(&table.name) {
            Some(old) => Rc::new(Contents {
                index_bytes: OnceCell::new(),
                ..Contents::clone(&self.tables[usize::from(old.0)])
            }),
            None => Rc::default(),
        };
        let tables = schema.tables.iter().map(carry).collect();
        Self {
            schema,
            tables,
            fired: None,
        }
    }

    /// What real tables hold. Those that have not changed are taken from the state `before`.
    pub fn read(real: &Tables, before: Option<Self>, is_changed: impl Fn(TableId) -> bool) -> Self {
        let mut state = Self::default().migrate(real.schema().clone());
        let before = before.filter(|it| it.schema == state.schema);
        for table in (0..state.tables.len() as u16).map(TableId) {
            if let Some(before) = before.as_ref().filter(|_| !is_changed(table)) {
                state.tables[usize::from(table.0)] = before.tables[usize::from(table.0)].clone();
                continue;
            }
            for row in real.rows(table) {
                let row = state.unpack(table, row);
                let place = state.find(table, &state.key(table, &row));
                let place = place.expect_err("no two rows have one key");
                state.open(table).rows.insert(place, row.into());
            }
        }
        state
    }

    /// The size of every row, packed.
    pub fn bytes(&self) -> u64 {
        let of_table = |(id, contents): (_, &Rc<Contents>)| {
            let sizes = contents
                .rows
                .iter()
                .map(|row| self.pack(id, row).len() as u64);
            *contents.bytes.get_or_init(|| sizes.sum())
        };
        (0..).map(TableId).zip(&self.tables).map(of_table).sum()
    }

    /// The sum over a table's packed rows, which is kept until they change.
    pub(super) fn weigh_indexes(&self, table: TableId, of_row: impl Fn(&[u8]) -> usize) -> u64 {
        let sizes = (self.rows(table).iter()).map(|row| of_row(&self.pack(table, row)) as u64);
        *(self.tables[usize::from(table.0)].index_bytes).get_or_init(|| sizes.sum())
    }

    /// A row as the real system would hold it.
    pub fn pack(&self, table: TableId, row: &[Value]) -> Vec<u8> {
        let types = self.schema.table(table).columns.iter().map(|it| &it.ty);
        pack_all(types, row)
    }

    /// The opposite of [`pack`](Self::pack), for a row that the real system has checked.
    pub fn unpack(&self, table: TableId, row: &[u8]) -> Vec<Value> {
        let ty = Type::Struct(self.schema.table(table).columns.clone());
        match Value::from_packed(&ty, row) {
            Ok(Value::Struct(columns)) => columns,
            _ => unreachable!("the sandbox checked the row"),
        }
    }

    /// A row's primary key as the real system would hold it.
    pub fn packed_key(&self, table: TableId, row: &[Value]) -> Vec<u8> {
        let mut key = Vec::new();
        (self.schema.table(table)).write_key(&mut key, IndexId::PRIMARY, &self.pack(table, row));
        key
    }

    fn find(&self, table: TableId, key: &[Value]) -> Result<Place, Place> {
        let primary = &self.schema.table(table).indexes[0];
        let order = |row: &Row| values(primary, row).partial_cmp(key);
        self.rows(table)
            .find(|row| order(row).unwrap_or(Ordering::Equal))
    }

    fn check_unique(
        &self,
        table: TableId,
        row: &[Value],
        replacing: Option<Place>,
    ) -> Result<(), Conflict> {
        let replaced = replacing.map(|place| self.rows(table).at(place));
        let is_replaced = |other: &Row| replaced.is_some_and(|it| Rc::ptr_eq(it, other));
        let is_taken = |index: &Index| {
            let mut others = self.rows(table).iter().filter(|it| !is_replaced(it));
            others.any(|other| values(index, other).eq(values(index, row)))
        };
        let mut secondary = self.schema.table(table).indexes.iter().skip(1);
        match secondary.any(|index| index.unique && is_taken(index)) {
            true => Err(Conflict::Duplicate),
            false => Ok(()),
        }
    }

    /// Notes that the row at a place is about to go, or another to come. Weighing a whole table again
    /// after each write would make a seed with brisk timers take minutes.
    fn count_bytes(&mut self, table: TableId, going: Option<Place>, coming: Option<&Row>) {
        let size = |row: Option<&Row>| row.map_or(0, |it| self.pack(table, it).len() as u64);
        let (less, more) = (size(going.map(|it| self.rows(table).at(it))), size(coming));
        if let Some(bytes) = self.open(table).bytes.get_mut() {
            *bytes = *bytes + more - less;
        }
    }

    fn open(&mut self, table: TableId) -> &mut Contents {
        let contents = Rc::make_mut(&mut self.tables[usize::from(table.0)]);
        contents.index_bytes.take();
        contents
    }

    /// Opens a table to put `row` in it.
    fn change(&mut self, table: TableId, row: &[Value]) -> &mut Contents {
        let numbered = self.schema.table(table).auto_increment;
        let contents = self.open(table);
        if let Some(column) = numbered
            && let Value::Integer(number) = row[usize::from(column)]
        {
            contents.counter = contents.counter.max(number);
        }
        contents
    }
}

fn values<'a>(index: &'a Index, row: &'a [Value]) -> impl Iterator<Item = &'a Value> {
    index.columns.iter().map(|&place| &row[usize::from(place)])
}

/// Packs values end to end, as a row or as arguments.
pub fn pack_all<'a>(types: impl IntoIterator<Item = &'a Type>, values: &[Value]) -> Vec<u8> {
    let mut packed = Vec::new();
    for (ty, value) in types.into_iter().zip(values) {
        let result = value.pack(ty, &mut packed);
        result.unwrap_or_else(|_| panic!("the model made {value:?} where {ty} belongs"));
    }
    packed
}
