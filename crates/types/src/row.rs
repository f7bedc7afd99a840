//! Rows and their keys.
//!
//! A row is its columns' packed values, end to end, and so are a call's arguments. A key is some
//! of them in the form that sorts. The two forms differ only for text and bytes, so a key of
//! leading numeric columns is a prefix of its row.

use std::cell::OnceCell;

use crate::{Field, Malformed, Reader, Type, write_escaped};

/// Checks that `row` holds one value for each field and nothing else.
#[inline]
pub fn check(fields: &[Field], row: &[u8]) -> Result<(), Malformed> {
    let mut reader = Reader::new(row);
    for field in fields {
        field.ty.take(&mut reader)?;
    }
    reader.finish()
}

/// Each column's packed value. The row must have passed [`check`].
#[inline]
pub fn columns<'a>(fields: &[Field], row: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
    let mut reader = Reader::new(row);
    (fields.iter()).map(move |field| field.ty.take(&mut reader).expect("the row was checked"))
}

/// One column's packed value. The row must have passed [`check`].
#[inline]
pub fn column<'a>(fields: &[Field], row: &'a [u8], column: u16) -> &'a [u8] {
    let value = columns(fields, row).nth(column.into());
    value.expect("the schema was checked")
}

/// Appends the key made of `key_columns`. The row must have passed [`check`].
#[inline]
pub fn write_key(out: &mut Vec<u8>, fields: &[Field], key_columns: &[u16], row: &[u8]) {
    let reach = key_columns.iter().max().map_or(0, |&last| last + 1);
    Located::new(&fields[..reach.into()], row).write_key(out, key_columns);
}

/// A checked row that is walked once at most, however many of its columns are wanted. A walk passes
/// every item of every list, so one for each column of each key would be work that no one pays for.
pub struct Located<'a> {
    fields: &'a [Field],
    row: &'a [u8],
    columns: OnceCell<Vec<&'a [u8]>>,
}

impl<'a> Located<'a> {
    /// The fields may stop at the last that will be wanted.
    #[inline]
    pub fn new(fields: &'a [Field], row: &'a [u8]) -> Self {
        Self {
            fields,
            row,
            columns: OnceCell::new(),
        }
    }

    /// The whole row.
    #[inline]
    pub fn bytes(&self) -> &'a [u8] {
        self.row
    }

    /// One column's packed value.
    #[inline]
    pub fn column(&self, place: u16) -> &'a [u8] {
        if self.fields.len() == 1 {
            return column(self.fields, self.row, place);
        }
        let locate = || columns(self.fields, self.row).collect();
        self.columns.get_or_init(locate)[usize::from(place)]
    }

    /// Appends the key made of `key_columns`.
    #[inline]
    pub fn write_key(&self, out: &mut Vec<u8>, key_columns: &[u16]) {
        for &place in key_columns {
            let ty = &self.fields[usize::from(place)].ty;
            write_key_part(out, ty, self.column(place));
        }
    }
}

/// Appends the form that sorts, given one checked, packed value of an indexable type.
#[inline]
pub fn write_key_part(out: &mut Vec<u8>, ty: &Type, packed: &[u8]) {
    match (ty, packed) {
        (Type::String | Type::Bytes, _) => {
            write_escaped(
                out,
                Reader::new(packed).bytes().expect("the value was checked"),
            );
        }
        (Type::Option(inner), [1, value @ ..]) => {
            out.push(1);
            write_key_part(out, inner, value);
        }
        _ => out.extend_from_slice(packed),
    }
}
