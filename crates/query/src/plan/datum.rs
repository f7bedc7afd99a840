//! A column's value in a form that compares as SQL does, read from a packed row without allocating.

use std::borrow::Cow;

use reprise_types::{Data, Field, Malformed, Reader, Table, Type, write_escaped};

const CHECKED: &str = "the row was checked";

/// Data of the same type are in the order of their values, which is also their order in an index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Datum<'a> {
    /// An empty option.
    Null,
    /// Anything of a fixed size, as its packed bits. An enum is the number of its variant.
    Number(u128),
    Bytes(Cow<'a, [u8]>),
    /// Above every value. No row holds it.
    Top,
}

/// A checked row, and the means to read it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RowRef<'a> {
    pub(crate) fields: &'a [Field],
    pub(crate) bytes: &'a [u8],
    /// Whether it is the first that a seek found, which must cost nothing if it is hidden.
    pub(super) is_sought: bool,
}

impl<'a> RowRef<'a> {
    pub(crate) fn new(table: &'a Table, bytes: &'a [u8]) -> Self {
        Self::with_fields(&table.columns, bytes)
    }

    pub(crate) fn with_fields(fields: &'a [Field], bytes: &'a [u8]) -> Self {
        Self {
            fields,
            bytes,
            is_sought: false,
        }
    }

    pub(crate) fn packed(self, place: u16) -> &'a [u8] {
        let mut reader = Reader::new(self.bytes);
        let (field, earlier) = (self.fields[..=usize::from(place)].split_last()).expect(CHECKED);
        (earlier.iter()).for_each(|it| pass(&it.ty, &mut reader).expect(CHECKED));
        let rest = reader.rest();
        pass(&field.ty, &mut reader).expect(CHECKED);
        &rest[..rest.len() - reader.rest().len()]
    }

    #[inline]
    pub(crate) fn datum(self, place: u16) -> Datum<'a> {
        Datum::read(&self.fields[usize::from(place)].ty, self.packed(place))
    }

    /// A column's value, and how many bytes of the row were passed to get it.
    #[inline]
    pub(super) fn seek(self, place: u16) -> (Datum<'a>, usize) {
        let packed = self.packed(place);
        let passed_bytes = packed.as_ptr_range().end.addr() - self.bytes.as_ptr().addr();
        let datum = Datum::read(&self.fields[usize::from(place)].ty, packed);
        (datum, passed_bytes)
    }
}

impl<'a> Datum<'a> {
    fn read(ty: &Type, packed: &'a [u8]) -> Self {
        match ty {
            Type::Option(inner) => match packed {
                [1, value @ ..] => Self::read(inner, value),
                _ => Self::Null,
            },
            Type::F32 => Self::float(f32::from_packed(packed).expect(CHECKED).into()),
            Type::F64 => Self::float(f64::from_packed(packed).expect(CHECKED)),
            Type::String | Type::Bytes => {
                Self::Bytes(Reader::new(packed).bytes().expect(CHECKED).into())
            }
            Type::List(_) | Type::Struct(_) => Self::Bytes(packed.into()),
            Type::Enum(_) => Self::Number(packed[0].into()),
            _ => Self::number(packed),
        }
    }

    #[inline]
    pub(super) fn number(packed: &[u8]) -> Self {
        Self::Number(match *packed {
            [a, b, c, d] => u32::from_be_bytes([a, b, c, d]).into(),
            [a, b, c, d, e, f, g, h] => u64::from_be_bytes([a, b, c, d, e, f, g, h]).into(),
            _ => packed.try_into().map_or_else(
                |_| (packed.iter()).fold(0, |bits, &byte| bits << 8 | u128::from(byte)),
                u128::from_be_bytes,
            ),
        })
    }

    /// What a copy of it takes beyond its own size.
    pub(crate) fn text_bytes(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            _ => 0,
        }
    }

    pub(crate) fn borrowed(&self) -> Datum<'_> {
        match self {
            Self::Bytes(bytes) => Datum::Bytes(Cow::Borrowed(bytes)),
            other => other.clone(),
        }
    }

    pub(crate) fn into_owned(self) -> Datum<'static> {
        match self {
            Self::Null => Datum::Null,
            Self::Number(bits) => Datum::Number(bits),
            Self::Bytes(bytes) => Datum::Bytes(bytes.into_owned().into()),
            Self::Top => Datum::Top,
        }
    }

    /// As in PostgreSQL, the two zeros are equal, and NaN equals itself and is above all else.
    pub(crate) fn float(float: f64) -> Self {
        let bits = (float + 0.0).to_bits();
        let ordered = match float {
            _ if float.is_nan() => u64::MAX,
            _ if float < 0.0 => !bits,
            _ => bits | 1 << 63,
        };
        Self::Number(ordered.into())
    }

    /// Appends this as one column of an index key.
    pub(crate) fn write_key(&self, ty: &Type, key: &mut Vec<u8>) {
        if matches!(ty, Type::Option(_)) {
            key.push(u8::from(*self != Self::Null));
        }
        match self {
            Self::Null | Self::Top => {}
            Self::Bytes(bytes) => write_escaped(key, bytes),
            Self::Number(bits) => {
                let size = without_option(ty).number_bytes().unwrap_or(1);
                key.extend_from_slice(&bits.to_be_bytes()[size_of::<u128>() - size..]);
            }
        }
    }

    /// A number that never falls as the value rises. Different values may share one.
    pub(crate) fn rank(&self) -> u64 {
        match self {
            Self::Null => 0,
            Self::Number(bits) => u64::try_from(*bits).unwrap_or(u64::MAX),
            Self::Bytes(bytes) => {
                let byte = |place| bytes.get(place).copied().unwrap_or(0);
                u64::from_be_bytes(std::array::from_fn(byte))
            }
            Self::Top => u64::MAX,
        }
    }
}

/// Steps over a checked value. A text or a list of numbers takes no longer for being long, so a clock
/// cannot tell that a hidden row has one.
#[inline]
fn pass(ty: &Type, reader: &mut Reader<'_>) -> Result<(), Malformed> {
    match ty {
        Type::String | Type::List(_) | Type::Option(_) | Type::Struct(_) | Type::Enum(_) => {
            pass_parts(ty, reader)
        }
        _ => ty.take(reader).map(drop),
    }
}

fn pass_parts(ty: &Type, reader: &mut Reader<'_>) -> Result<(), Malformed> {
    match ty {
        Type::List(item) => match (reader.count()?, item.number_bytes()) {
            (count, Some(size)) => reader.take(count * size).map(drop),
            (count, None) => (0..count).try_for_each(|_| pass(item, reader)),
        },
        Type::Option(inner) => match bool::unpack(reader)? {
            true => pass(inner, reader),
            false => Ok(()),
        },
        Type::Struct(fields) => fields.iter().try_for_each(|it| pass(&it.ty, reader)),
        Type::Enum(variants) => {
            let variant = variants.get(usize::from(reader.byte()?));
            pass(&variant.expect(CHECKED).ty, reader)
        }
        _ => reader.bytes().map(drop),
    }
}

pub(crate) fn without_option(ty: &Type) -> &Type {
    match ty {
        Type::Option(inner) => inner,
        _ => ty,
    }
}

/// Whether a [`Datum`] holds all that there is to compare in a value of this type.
pub(crate) fn is_comparable(ty: &Type) -> bool {
    ty.is_indexable() || matches!(without_option(ty), Type::F32 | Type::F64)
}
