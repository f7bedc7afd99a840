//! The rows of a live query that names columns or totals, or has `EVERY`. They belong to no table.

use std::collections::BTreeMap;

use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{ResultShape, sample};
use reprise_types::{Data, Field, Malformed, Position, row, wire};

use super::apply::NO_SUCH_ROW;
use crate::own_types::RowReader;

/// What one such query has, as of the view's position unless it has `EVERY`.
#[derive(Debug, Default)]
pub struct LiveResult {
    pub(super) sql: String,
    /// The node says what it is before it sends any row.
    shape: Option<ResultShape>,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pub(super) has_changed: bool,
    /// Whether it has `EVERY`. A row's key is then its place.
    pub(super) is_sampled: bool,
    sampled_at: Option<Position>,
}

impl LiveResult {
    /// The query.
    pub fn sql(&self) -> &str {
        &self.sql
    }

    /// What each row holds.
    pub fn columns(&self) -> &[Field] {
        self.shape.as_ref().map_or(&[], |shape| &shape.columns)
    }

    /// Every row, packed, in the order of their keys, or the query's own if it has `EVERY`. Totals are one row.
    pub fn packed(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.values().map(Vec::as_slice)
    }

    /// Every row. It is an error unless `T` is laid out as the columns are, or its fields have their names and types.
    pub fn rows<T: Data>(&self) -> Result<Vec<T>, Malformed> {
        let Some(shape) = &self.shape else {
            return Ok(Vec::new());
        };
        let reader = RowReader::new(&shape.columns)?;
        self.packed().map(|it| reader.read(it)).collect()
    }

    /// Whether the latest update said anything of it.
    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    /// If it has `EVERY`, when its rows were last known to be so. The view may be further on.
    pub fn sampled_at(&self) -> Option<Position> {
        self.sampled_at
    }

    pub(super) fn resample(&mut self, position: Position, pieces: &[u8]) -> Result<(), Malformed> {
        let rows = sample::assemble(pieces, &Vec::from_iter(self.packed()))?;
        (rows.iter()).try_for_each(|it| row::check(self.columns(), it))?;
        let rows = BTreeMap::from_iter((0..).map(key_at).zip(rows.into_iter().map(<[u8]>::to_vec)));
        self.has_changed = rows != self.rows;
        (self.rows, self.sampled_at) = (rows, Some(position));
        Ok(())
    }

    pub(super) fn apply(&mut self, operation: Operation<'_>) -> Result<(), Malformed> {
        self.has_changed = true;
        let mut bytes = Vec::new();
        match (operation, &self.shape) {
            (Operation::Event(described), _) if self.is_sampled => {
                let (shape, read_at) = wire::decode(described)?;
                self.sampled_at.get_or_insert(read_at);
                self.describe(shape)?
            }
            (Operation::Event(described), _) => self.describe(wire::decode(described)?)?,
            (_, None) => return Err(Malformed("a result has rows before it has columns")),
            (Operation::Put(row), Some(ResultShape { columns, key })) => {
                row::check(columns, row)?;
                match self.is_sampled {
                    true => bytes = key_at(self.rows.len()),
                    false => row::write_key(&mut bytes, columns, key, row),
                }
                self.rows.insert(bytes, row.to_vec());
            }
            (Operation::Patch { key, mask, values }, Some(shape)) => {
                let row = self.rows.get_mut(key).ok_or(NO_SUCH_ROW)?;
                delta::patch(&mut bytes, &shape.columns, row, mask, values)?;
                *row = bytes;
            }
            (Operation::Remove(key), _) => drop(self.rows.remove(key)),
        }
        Ok(())
    }

    /// A result that is resumed is described again.
    fn describe(&mut self, shape: ResultShape) -> Result<(), Malformed> {
        shape.check()?;
        if self.shape.as_ref().is_some_and(|old| *old != shape) {
            return Err(Malformed("a result's columns have changed under its rows"));
        }
        self.shape = Some(shape);
        Ok(())
    }
}

fn key_at(place: usize) -> Vec<u8> {
    (place as u64).to_be_bytes().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_that_has_become_signed_is_not_read_as_unsigned() {
        let mut result = LiveResult::default();
        assert_eq!(result.rows::<(Option<u64>,)>(), Ok(Vec::new()));
        let (columns, key) = (vec![Field::new("total", <Option<i64>>::ty())], Vec::new());
        result.describe(ResultShape { columns, key }).unwrap();
        result
            .apply(Operation::Put(&Some(150_i64).to_packed()))
            .unwrap();

        assert_eq!(result.rows(), Ok(vec![(Some(150_i64),)]));
        assert_eq!(result.rows(), Ok(vec![Some(150_i64)]));
        assert!(result.rows::<(Option<u64>,)>().is_err());
    }
}
