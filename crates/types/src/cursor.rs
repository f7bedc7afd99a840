//! A job's cursor: the last key that it reached, and then the name of that key's table, so that an
//! upgrade can tell which jobs a change of keys would lead astray.
//!
//! In a job that repeats, the time at which its next sweep is due comes between the two.
//!
//! No key begins with another, so the whole still works as a bound in a module that was built before
//! cursors had names.

use crate::{Table, Timestamp, Type};

const MARK: &[u8] = b"\xffjob";
const NEXT_SWEEP_MARK: &[u8] = b"\xffdue";

/// Adds to a key the time at which a repeating job's next sweep is due.
pub fn note_next_sweep(key: &mut Vec<u8>, due: Timestamp) {
    key.extend_from_slice(&due.0.to_be_bytes());
    key.extend_from_slice(NEXT_SWEEP_MARK);
}

/// The key and that time, if it has one.
pub fn split_next_sweep(noted: &[u8]) -> Option<(&[u8], Timestamp)> {
    let (key, due) = noted.strip_suffix(NEXT_SWEEP_MARK)?.split_last_chunk()?;
    Some((key, Timestamp(i64::from_be_bytes(*due))))
}

/// Makes a cursor of a key.
pub fn name_table(key: &mut Vec<u8>, table: &str) {
    key.extend_from_slice(table.as_bytes());
    key.push(table.len() as u8);
    key.extend_from_slice(MARK);
}

/// The key and its table's name, if the bytes are a cursor that has one.
pub fn split(cursor: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&length, rest) = cursor.strip_suffix(MARK)?.split_last()?;
    rest.split_at_checked(rest.len().checked_sub(length.into())?)
}

/// Whether the bytes have the shape of one of the table's keys, as a cursor without a name has.
pub fn is_key(table: &Table, bytes: &[u8]) -> bool {
    let rest = (table.key_columns()).try_fold(bytes, |rest, column| skip_part(&column.ty, rest));
    rest.is_some_and(<[u8]>::is_empty)
}

/// What follows one column of a key.
fn skip_part<'a>(ty: &Type, key: &'a [u8]) -> Option<&'a [u8]> {
    match (ty, key) {
        (Type::String | Type::Bytes, _) => {
            key.get(key.windows(2).position(|it| it == [0, 0])? + 2..)
        }
        (Type::Option(inner), [1, value @ ..]) => skip_part(inner, value),
        _ => key.get(ty.number_bytes().unwrap_or(1)..),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Data, row};

    #[test]
    fn each_kind_of_column_in_a_key_is_passed_whole() {
        fn check<T: Data>(value: T) {
            let mut key = Vec::new();
            row::write_key_part(&mut key, &T::ty(), &value.to_packed());
            assert_eq!(skip_part(&T::ty(), &key[..key.len() - 1]), None);
            key.push(0);
            assert_eq!(skip_part(&T::ty(), &key), Some(&[0][..]));
        }

        check("a\0\0".to_owned());
        check(Some(String::new()));
        check(None::<u32>);
        check(Some(7_u64));
        check(true);
    }
}
