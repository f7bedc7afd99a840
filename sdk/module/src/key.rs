//! Which Rust values may be used to look up which columns.
//!
//! An index's columns are a list of types, such as `(u32, (String, ()))`. Narrowing a search by the
//! first column leaves the rest of the list, so the compiler knows what may come next.

use reprise_types::KeyPart;

use crate::host;

/// A value that can be compared with a column of type `Column`.
#[diagnostic::on_unimplemented(message = "this column holds `{Column}`, not `{Self}`")]
pub trait Matches<Column>: KeyPart {}

impl<T: KeyPart> Matches<T> for T {}

impl<T: KeyPart> Matches<T> for &T {}

impl Matches<String> for &str {}

/// A whole number, which can be one side of a box.
pub trait Coordinate: KeyPart + sealed::Sealed {}

mod sealed {
    /// A coordinate's key must be as long as the value is.
    pub trait Sealed {}
}

macro_rules! coordinates {
    ($($number:ty)*) => {$(
        impl sealed::Sealed for $number {}
        impl Coordinate for $number {}
    )*};
}

coordinates!(u8 u16 u32 u64 i8 i16 i32 i64);

/// A value for each of `Columns`: a tuple, or the value alone if there is only one.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a key of this table or index",
    note = "its columns are `{Columns}`; give one value for each, in a tuple if there are several"
)]
pub trait Key<Columns> {
    #[doc(hidden)]
    fn pack_into(&self, out: &mut Vec<u8>);
}

impl<Column, Value: Matches<Column>> Key<(Column, ())> for Value {
    fn pack_into(&self, out: &mut Vec<u8>) {
        self.pack_key(out);
    }
}

macro_rules! list {
    () => { () };
    ($first:ident $($rest:ident)*) => { ($first, list!($($rest)*)) };
}

macro_rules! tuples {
    ($($($column:ident $value:ident $place:tt),+;)*) => {$(
        impl<$($column, $value: Matches<$column>),+> Key<list!($($column)+)> for ($($value,)+) {
            fn pack_into(&self, out: &mut Vec<u8>) {
                $(self.$place.pack_key(out);)+
            }
        }
    )*};
}

tuples! {
    A U 0, B V 1;
    A U 0, B V 1, C W 2;
    A U 0, B V 1, C W 2, D X 3;
    A U 0, B V 1, C W 2, D X 3, E Y 4;
    A U 0, B V 1, C W 2, D X 3, E Y 4, F Z 5;
}

pub(crate) fn packed<Columns>(key: impl Key<Columns>) -> Vec<u8> {
    let mut bytes = host::buffer();
    key.pack_into(&mut bytes);
    bytes
}
