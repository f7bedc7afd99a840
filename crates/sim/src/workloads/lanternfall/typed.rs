//! The model's rows as Lanternfall's structs, which are all that it borrows from the real game.

use lanternfall::tables::*;
use reprise_types::{Data, TableId, Type, Value};

use crate::model::{State, Transaction};

/// A struct that is a row of the named table.
pub(super) trait Typed: Data {
    const TABLE: &str;
}

macro_rules! typed {
    ($($row:ty = $name:literal),*) => {$(
        impl Typed for $row {
            const TABLE: &str = $name;
        }
    )*};
}

typed! {
    Rules = "rules", Ledger = "ledger", Terrain = "terrain", Player = "player", Avatar = "avatar",
    Location = "location", Vitals = "vitals", Purse = "purse", Item = "item", Vein = "vein",
    Offer = "offer", Listing = "listing", Rest = "rest", Respawn = "respawn", Chat = "chat"
}

/// Any Rust value as the model holds it.
pub(super) fn value<T: Data>(data: &T) -> Value {
    Value::from_packed(&T::ty(), &data.to_packed()).expect("a value is of its own type")
}

pub(super) fn all<T: Typed>(state: &State) -> impl Iterator<Item = T> {
    let table = state.table(T::TABLE);
    (state.rows(table).iter()).map(move |row| read(state, table, row))
}

pub(super) fn get<T: Typed>(state: &State, key: impl Data) -> Option<T> {
    let table = state.table(T::TABLE);
    Some(read(state, table, state.get(table, &[value(&key)])?))
}

pub(super) fn read<T: Data>(state: &State, table: TableId, row: &[Value]) -> T {
    T::from_packed(&state.pack(table, row)).expect("the struct is the table's")
}

/// Adds or replaces a row, and gives it back as it was stored.
pub(super) fn put<T: Typed>(state: &mut State, row: &T) -> T {
    let (table, columns) = columns(state, row);
    if state.update(table, columns.clone()).is_ok() {
        return read(state, table, &columns);
    }
    let stored = state
        .insert(table, columns)
        .expect("no unique key is taken");
    read(state, table, &stored)
}

/// Changes a row that must exist.
pub(super) fn change<T: Typed>(state: &mut State, key: impl Data, edit: impl FnOnce(&mut T)) -> T {
    let mut row = get(state, key).expect("the row to change exists");
    edit(&mut row);
    put(state, &row)
}

pub(super) fn remove<T: Typed>(state: &mut State, key: impl Data) {
    state.delete(state.table(T::TABLE), &[value(&key)]);
}

pub(super) fn emit<T: Typed>(transaction: &mut Transaction, event: &T) {
    let (table, columns) = columns(&transaction.state, event);
    transaction.events.push((table, columns.into()));
}

fn columns<T: Typed>(state: &State, row: &T) -> (TableId, Vec<Value>) {
    let (table, packed) = (state.table(T::TABLE), row.to_packed());
    let mut reader = reprise_types::Reader::new(&packed);
    let unpack = |ty: &Type| Value::unpack(ty, &mut reader).expect("the struct is the table's");
    let types = state.schema().table(table).columns.iter().map(|it| &it.ty);
    (table, types.map(unpack).collect())
}
