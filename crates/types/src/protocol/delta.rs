//! How changes to a view are written.
//!
//! A delta is a run of sections, each a query's id and then a run of operations on that query's
//! rows, with its length in front. Operations do not name the client or the query, so they are
//! encoded once for everyone who watches. A query may have many sections in a delta. Only when the
//! whole delta is applied do the queries that share a row agree on it.

use crate::data::pack_bytes;
use crate::limits::MAX_PATCHED_COLUMNS;
use crate::{Field, Malformed, QueryId, Reader, row, write_length};

/// One change to the rows of a live query. Keys are primary keys, in the form that sorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    /// The query has this row, in place of any with the same key.
    Put(&'a [u8]),
    /// Some columns have changed in a row that the query has.
    Patch {
        /// Which row.
        key: &'a [u8],
        /// A bit for each changed column, the first column lowest.
        mask: u64,
        /// Those columns' packed values.
        values: &'a [u8],
    },
    /// The query does not have the row with this key, whether or not it did.
    Remove(&'a [u8]),
    /// This event happened.
    Event(&'a [u8]),
}

impl<'a> Operation<'a> {
    /// Appends this. The kind shares a number with the length of the row or key that follows.
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        let (kind, bytes) = match self {
            Self::Put(row) => (0, row),
            Self::Patch { key, .. } => (1, key),
            Self::Remove(key) => (2, key),
            Self::Event(event) => (3, event),
        };
        write_length(out, (bytes.len() as u64) << 2 | kind);
        out.extend_from_slice(bytes);

        if let Self::Patch { mask, values, .. } = self {
            write_length(out, mask);
            pack_bytes(out, values);
        }
    }

    /// Whether the first of a run of operations is an event.
    #[inline]
    pub fn starts_with_event(operations: &[u8]) -> bool {
        operations.first().is_some_and(|head| head & 3 == 3)
    }

    #[inline]
    pub(super) fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let head = reader.length()?;
        let bytes = reader.take(usize::try_from(head >> 2).unwrap_or(usize::MAX))?;
        Ok(match head & 3 {
            0 => Self::Put(bytes),
            1 => Self::Patch {
                key: bytes,
                mask: reader.length()?,
                values: reader.bytes()?,
            },
            2 => Self::Remove(bytes),
            _ => Self::Event(bytes),
        })
    }
}

/// Appends one query's operations to a delta.
#[inline]
pub fn write_section(delta: &mut Vec<u8>, query: QueryId, operations: &[u8]) {
    begin_section(delta, query, operations.len());
    delta.extend_from_slice(operations);
}

/// Appends what comes before a section's operations, which take `length` bytes.
#[inline]
pub fn begin_section(delta: &mut Vec<u8>, query: QueryId, length: usize) {
    write_length(delta, query.0.into());
    write_length(delta, length as u64);
}

/// Each section of a delta.
pub fn sections(delta: &[u8]) -> impl Iterator<Item = Result<(QueryId, &[u8]), Malformed>> {
    read_all(delta, read_section)
}

#[inline]
pub(super) fn read_section<'a>(reader: &mut Reader<'a>) -> Result<(QueryId, &'a [u8]), Malformed> {
    let query = u32::try_from(reader.length()?).map_err(|_| Malformed("no such query"))?;
    Ok((QueryId(query), reader.bytes()?))
}

/// Each operation of a section.
pub fn operations(section: &[u8]) -> impl Iterator<Item = Result<Operation<'_>, Malformed>> {
    read_all(section, Operation::read)
}

fn read_all<'a, T>(
    bytes: &'a [u8],
    read: impl Fn(&mut Reader<'a>) -> Result<T, Malformed>,
) -> impl Iterator<Item = Result<T, Malformed>> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || {
        let has_more = !reader.rest().is_empty();
        has_more.then(|| read(&mut reader).inspect_err(|_| reader = Reader::new(&[])))
    })
}

/// The operation that turns one checked row into another. `values` is an empty buffer for it.
#[inline]
pub fn change<'a>(
    values: &'a mut Vec<u8>,
    fields: &[Field],
    key: &'a [u8],
    before: &[u8],
    after: &'a [u8],
) -> Operation<'a> {
    if fields.len() > MAX_PATCHED_COLUMNS {
        return Operation::Put(after);
    }
    let mask = diff(values, fields, before, after);
    Operation::Patch { key, mask, values }
}

/// Appends the values that differ between two checked rows, and returns their mask.
pub fn diff(values: &mut Vec<u8>, fields: &[Field], before: &[u8], after: &[u8]) -> u64 {
    let pairs = row::columns(fields, before).zip(row::columns(fields, after));
    let mut mask = 0;
    for (place, (old, new)) in pairs.enumerate() {
        if old != new {
            mask |= 1 << place;
            values.extend_from_slice(new);
        }
    }
    mask
}

/// Appends the row that a patch makes of the checked row `before`.
pub fn patch(
    out: &mut Vec<u8>,
    fields: &[Field],
    before: &[u8],
    mask: u64,
    values: &[u8],
) -> Result<(), Malformed> {
    if fields.len() > MAX_PATCHED_COLUMNS {
        return Err(Malformed("a row of so many columns has no patches"));
    }
    let mut values = Reader::new(values);
    for (place, (field, old)) in fields.iter().zip(row::columns(fields, before)).enumerate() {
        let is_changed = mask >> place & 1 == 1;
        out.extend_from_slice(if is_changed {
            field.ty.take(&mut values)?
        } else {
            old
        });
    }
    values.finish()
}
