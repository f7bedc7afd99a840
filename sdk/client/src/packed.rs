//! Packed values that know their type, so that a game cannot take them for values of another.

use std::ops::Deref;
use std::sync::Arc;

use reprise_types::{Bytes, Data, Field, Malformed, Type};

use crate::own_types::{RowReader, check_value};

/// A packed row, with the columns that it is packed for. It can be used as its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedRow<'a> {
    /// What it holds.
    pub columns: &'a [Field],
    /// Their values, end to end.
    pub bytes: &'a [u8],
}

impl PackedRow<'_> {
    /// The row. It is an error unless `T` is laid out as the columns are, or its fields have their names and types.
    pub fn unpack<T: Data>(self) -> Result<T, Malformed> {
        RowReader::new(self.columns)?.read(self.bytes)
    }
}

impl Deref for PackedRow<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.bytes
    }
}

/// What a call returned, packed, with the type that it is packed as. It can be used as its bytes, and
/// two are equal if those are.
#[derive(Clone, Debug, Default, Eq)]
pub struct PackedValue {
    bytes: Bytes,
    /// Unknown only if the value was made from bare bytes, or no schema has had its reducer.
    ty: Option<Arc<Type>>,
}

impl PackedValue {
    pub(crate) fn new(bytes: Bytes, ty: Option<Arc<Type>>) -> Self {
        Self { bytes, ty }
    }

    /// The type that it is packed as, if that is known.
    pub fn ty(&self) -> Option<&Type> {
        self.ty.as_deref()
    }

    /// The value. It is an error if `T` is not laid out as the reducer's result is.
    pub fn unpack<T: Data>(&self) -> Result<T, Malformed> {
        self.ty.iter().try_for_each(|ty| check_value::<T>(ty))?;
        T::from_packed(&self.bytes)
    }
}

impl Deref for PackedValue {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.bytes
    }
}

impl PartialEq for PackedValue {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl From<Bytes> for PackedValue {
    fn from(bytes: Bytes) -> Self {
        Self::new(bytes, None)
    }
}

impl From<Vec<u8>> for PackedValue {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl From<PackedValue> for Bytes {
    fn from(value: PackedValue) -> Self {
        value.bytes
    }
}
