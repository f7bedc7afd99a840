//! Checking an import's [`Edit`]s against the rows that they would overwrite.

use std::collections::BTreeSet;

use reprise_store::Tables;
use reprise_types::{
    ColumnSet, Error, ErrorCode, Field, Reader, Table, TableId, WorldNonce, row, wire,
};

use crate::edit::{Edit, Expected, Version, hash_table, hash_value, lacks};

const ON_CONFLICTS: &str =
    "export it again, or use `--overwrite` (`?overwrite=true`) to erase the change";
pub(super) const ADDED_OVER_ANOTHER: &str =
    "it has been added to an export, and another row has its primary key by now";

/// An edit that has been found to fit its table.
pub(super) struct CheckedEdit<'a> {
    table: &'a Table,
    edit: Edit,
    /// The optional columns that its row lacked.
    lacking: ColumnSet,
}

impl<'a> CheckedEdit<'a> {
    pub(super) fn decode(table: &'a Table, encoded: &[u8]) -> Result<Self, Error> {
        let malformed = |problem| ErrorCode::BadArguments.because(format!("{problem}"));
        let mut edit: Edit = wire::decode(encoded).map_err(malformed)?;
        let mut lacking = ColumnSet::default();
        if let Expected::Lacking(columns, inner) = edit.expected {
            (lacking, edit.expected) = (columns, *inner);
        }
        let checked = Self {
            table,
            edit,
            lacking,
        };

        let mut reader = Reader::new(&checked.edit.values);
        for (_, column) in checked.given_columns() {
            column.ty.take(&mut reader).map_err(malformed)?;
        }
        reader.finish().map_err(malformed)?;
        match checked.key_places().all(|it| checked.gives(it)) {
            true => Ok(checked),
            false => Err(ErrorCode::BadArguments.because("it lacks a part of the primary key")),
        }
    }

    pub(super) fn key(&self) -> Vec<u8> {
        let (values, mut key) = (self.values(), Vec::new());
        for place in self.key_places() {
            let value = values[place].expect("it gives the whole key");
            row::write_key_part(&mut key, &self.table.columns[place].ty, value);
        }
        key
    }

    /// The row that takes the place of `current`, if this edit may overwrite that. `was_empty` is true of a table
    /// that had no rows when the import began.
    pub(super) fn apply_to(
        &self,
        current: Option<&[u8]>,
        was_empty: bool,
    ) -> Result<Vec<u8>, Error> {
        let (Expected::Inherited(_) | Expected::Filling(_)) = self.edit.expected else {
            return self.merge(current, true);
        };
        self.merge(current, !self.fills(current.is_none(), was_empty))
            .map_err(|error| match error.code {
                ErrorCode::RowChanged => error.code.because(format!(
                    "it comes from another world, as from a fork or from before a restore, and {}",
                    error.message
                )),
                _ => error,
            })
    }

    /// Whether it is another world's row for an empty table, so that its stamp does not count.
    pub(super) fn fills(&self, is_new: bool, was_empty: bool) -> bool {
        match self.edit.expected {
            Expected::Inherited(_) => was_empty,
            Expected::Filling(_) => is_new,
            _ => false,
        }
    }

    fn merge(&self, current: Option<&[u8]>, heeds_stamp: bool) -> Result<Vec<u8>, Error> {
        let (columns, values) = (&self.table.columns, self.values());
        let exported = match heeds_stamp {
            true => self.exported_values(&values)?,
            false => None,
        };
        let Some(current) = current else {
            return match values.iter().position(Option::is_none) {
                _ if exported.is_some() => {
                    Err(conflict("it has been deleted since it was exported"))
                }
                None => Ok(self.edit.values.to_vec()),
                Some(place) => Err(ErrorCode::BadArguments.because(format!(
                    "no row has its primary key, and a new one would need `{}` too",
                    columns[place].name
                ))),
            };
        };

        let mut row = Vec::with_capacity(current.len());
        for (place, old) in row::columns(columns, current).enumerate() {
            let new = values[place].unwrap_or(old);
            if new != old && self.lacking.contains(place as u16) {
                return Err(lacks(&columns[place]));
            } else if new != old {
                self.check_overwrite(&columns[place], old, exported.map(|it| it[place]))?;
            }
            row.extend_from_slice(new);
        }
        Ok(row)
    }

    /// The hash of its table when it was exported, if it was.
    pub(super) fn exported_table(&self) -> Option<u64> {
        self.version().map(|it| it.table)
    }

    fn version(&self) -> Option<&Version> {
        match &self.edit.expected {
            Expected::Exported(version)
            | Expected::Inherited(version)
            | Expected::Filling(version) => Some(version),
            Expected::Anything | Expected::NoRow | Expected::Added | Expected::Lacking(..) => None,
        }
    }

    fn check_overwrite(
        &self,
        column: &Field,
        old: &[u8],
        exported: Option<u32>,
    ) -> Result<(), Error> {
        match (&self.edit.expected, exported) {
            (Expected::Anything, _) => Ok(()),
            (Expected::Added, _) => Err(conflict(ADDED_OVER_ANOTHER)),
            (Expected::NoRow, _) => Err(WorldNonce::required_to("overwrite a row")),
            (_, Some(hash)) if hash == hash_value(column, old) => Ok(()),
            (_, Some(_)) => Err(ErrorCode::RowChanged.because(format!(
                "`{}` has changed since it was exported; name only other columns in `--columns` \
                 (`?columns=`), or {ON_CONFLICTS}",
                column.name
            ))),
            (_, None) => Err(conflict(
                "its primary key has been edited to that of another row",
            )),
        }
    }

    /// The hashes of what was exported. A line that has been given another primary key is a new row, and has none.
    fn exported_values(&self, values: &[Option<&[u8]>]) -> Result<Option<&[u32]>, Error> {
        let Some(Version { values: hashes, .. }) = self.version() else {
            return Ok(None);
        };
        if hashes.len() != values.len() {
            return Err(conflict("it was exported from a table with other columns"));
        }
        let is_as_exported = |place: usize| {
            values[place].map(|it| hash_value(&self.table.columns[place], it))
                == Some(hashes[place])
        };
        Ok(self.key_places().all(is_as_exported).then_some(hashes))
    }

    /// For each of the table's columns, the value that it gives.
    fn values(&self) -> Vec<Option<&[u8]>> {
        let mut reader = Reader::new(&self.edit.values);
        let mut values = vec![None; self.table.columns.len()];
        for (place, column) in self.given_columns() {
            values[place] = column.ty.take(&mut reader).ok();
        }
        values
    }

    fn given_columns(&self) -> impl Iterator<Item = (usize, &'a Field)> {
        (self.table.columns.iter().enumerate()).filter(|it| self.gives(it.0))
    }

    fn gives(&self, place: usize) -> bool {
        self.edit.columns.contains(place as u16)
    }

    fn key_places(&self) -> impl Iterator<Item = usize> + use<'a> {
        self.table.indexes[0]
            .columns
            .iter()
            .map(|&it| usize::from(it))
    }
}

/// A row that an exported file lacks may have been taken out of it, or may have been added to the table since. So
/// no row is deleted unless the table is just as it was exported.
pub(super) fn check_deletions(
    tables: &Tables,
    table: TableId,
    exported_tables: &BTreeSet<u64>,
) -> Result<(), Error> {
    let current = hash_table(tables.rows(table));
    match exported_tables.iter().all(|&it| it == current) {
        true => Ok(()),
        false => Err(conflict(
            "the table has changed since it was exported, so a row that would be deleted may be new",
        )),
    }
}

pub(super) fn conflict(problem: &str) -> Error {
    ErrorCode::RowChanged.because(format!("{problem}; {ON_CONFLICTS}"))
}
