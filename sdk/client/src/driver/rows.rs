//! Reading a table's changes without bindings, as a type that the game has laid out by hand.

use reprise_types::{Data, Error, ErrorCode, Field, Schema, Table, Type, row};

use crate::expected::places_of;
use crate::{Cache, RowChange};

/// The table of this name, if its rows are laid out as `ty` is.
pub(super) fn table_of(schema: &Schema, name: &str, ty: &Type) -> Result<Table, Error> {
    let unknown = || ErrorCode::BadQuery.because(format!("there is no table `{name}`"));
    let table = schema.table(schema.table_id(name).ok_or_else(unknown)?);
    let row = Type::Struct(table.columns.clone());
    match is_packed_alike(&row, ty) {
        true => Ok(table.clone()),
        false => Err(ErrorCode::BadQuery.because(format!("`{name}` holds {row}, not {ty}"))),
    }
}

/// What the latest update did to the `known` columns. The core lets no row into the view that lacks them.
pub(super) fn changes_to<T: Data>(
    cache: &Cache,
    known: &Table,
) -> impl Iterator<Item = RowChange<T>> {
    let mut layouts = Vec::new();
    let own = (cache.all_changes()).filter(|change| change.latest().0.name == known.name);
    own.filter_map(move |change| {
        let change = change.try_map(|(table, packed)| project(&mut layouts, known, table, packed));
        match change.ok()? {
            RowChange::Update { before, after } if before == after => None,
            change => change.try_map(|row| T::from_packed(&row)).ok(),
        }
    })
}

/// Packs a row of `table` as `known` would have it. An update has rows of two shapes at most, and
/// `layouts` keeps where the columns are in each.
fn project<'a>(
    layouts: &mut Vec<(&'a Table, Vec<usize>)>,
    known: &Table,
    table: &'a Table,
    packed: &[u8],
) -> Result<Vec<u8>, Error> {
    let is_seen = |it: &&(&Table, _)| std::ptr::eq(it.0, table);
    if !layouts.iter().any(|it| is_seen(&it)) {
        layouts.push((table, places_of(known, table)?));
    }
    let places = layouts.iter().filter(is_seen).flat_map(|it| &it.1);
    let values = Vec::from_iter(row::columns(&table.columns, packed));
    Ok(Vec::from_iter(places.map(|&place| values[place])).concat())
}

fn is_packed_alike(left: &Type, right: &Type) -> bool {
    let are_alike = |(left, right): (&Field, &Field)| is_packed_alike(&left.ty, &right.ty);
    match (left, right) {
        (Type::Option(left), Type::Option(right)) | (Type::List(left), Type::List(right)) => {
            is_packed_alike(left, right)
        }
        (Type::Struct(left), Type::Struct(right)) | (Type::Enum(left), Type::Enum(right)) => {
            left.len() == right.len() && left.iter().zip(right).all(are_alike)
        }
        _ => left == right,
    }
}
