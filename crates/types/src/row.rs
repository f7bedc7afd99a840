//! Rows and their keys.
//!
//! A row is its columns' packed values, end to end, and so are a call's arguments. A key is some
//! of them in the form that sorts. The two forms differ only for text and bytes, so a key of
//! leading numeric columns is a prefix of its row.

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
    for &place in key_columns {
        write_key_part(
            out,
            &fields[usize::from(place)].ty,
            column(fields, row, place),
        );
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
