//! A job's cursor: the last key that it reached, and then the name of that key's table, so that an
//! upgrade can tell which jobs a change of keys would lead astray.
//!
//! No key begins with another, so the whole still works as a bound in a module that was built before
//! cursors had names.

const MARK: &[u8] = b"\xffjob";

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
