//! Rust types that pack and unpack themselves, for code that knows its schema when it is compiled.

use std::cell::RefCell;
use std::time::Duration;

use crate::{
    BootId, Field, FoundingId, Identity, Malformed, NodeId, Position, Reader, Timestamp, Type,
    WorldId, write_escaped, write_length,
};

/// A Rust type that can be a column, an argument or a result.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a column, an argument or a result",
    note = "a struct or an enum of your own needs `#[derive(Data)]`"
)]
pub trait Data: Sized {
    /// How a schema describes it.
    fn ty() -> Type;

    /// Appends the packed form.
    fn pack(&self, out: &mut Vec<u8>);

    /// Takes one packed value.
    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed>;

    /// The packed form alone.
    fn to_packed(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.pack(&mut out);
        out
    }

    /// Unpacks bytes that hold this and nothing else.
    fn from_packed(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let value = Self::unpack(&mut reader)?;
        reader.finish().map(|()| value)
    }
}

/// Runs the body of a derived [`Data::ty`]. If the type turns out to hold itself, it panics with the type's
/// name, where the recursion would otherwise only overflow the stack.
#[doc(hidden)]
pub fn describe_once(name: &'static str, describe: fn() -> Type) -> Type {
    thread_local! {
        /// The types whose descriptions have begun and not ended.
        static OPEN: RefCell<Vec<&'static str>> = const { RefCell::new(Vec::new()) };
    }
    if OPEN.with_borrow(|open| open.contains(&name)) {
        OPEN.take();
        panic!("`{name}` holds itself, which no column or argument can; put its parts in a table");
    }
    OPEN.with_borrow_mut(|open| open.push(name));
    let mut ty = describe();
    crate::type_names::label_derived(&mut ty, name);
    OPEN.with_borrow_mut(Vec::pop);
    ty
}

/// A Rust type that can be one column of a key.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be in a key or an index",
    note = "floats, lists, structs and enums that hold values have no order"
)]
pub trait KeyPart {
    /// Appends the form that sorts as the value does.
    fn pack_key(&self, out: &mut Vec<u8>);
}

/// Raw bytes, which are copied whole where a `Vec<u8>` is a list of numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Blob(pub Vec<u8>);

/// A type that is packed as the unsigned number `$bits`.
macro_rules! numbers {
    ($($name:ty: $ty:ident as $bits:ty, $to_bits:expr, $from_bits:expr;)*) => {$(
        impl Data for $name {
            fn ty() -> Type {
                Type::$ty
            }

            #[inline]
            fn pack(&self, out: &mut Vec<u8>) {
                let to_bits: fn($name) -> $bits = $to_bits;
                out.extend_from_slice(&to_bits(*self).to_be_bytes());
            }

            #[inline]
            fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
                reader.array().map(<$bits>::from_be_bytes).map($from_bits)
            }
        }
    )*};
}

numbers! {
    u8: U8 as u8, |it| it, |bits| bits;
    u16: U16 as u16, |it| it, |bits| bits;
    u32: U32 as u32, |it| it, |bits| bits;
    u64: U64 as u64, |it| it, |bits| bits;
    i8: I8 as u8, |it| (it ^ i8::MIN) as u8, |bits| bits as i8 ^ i8::MIN;
    i16: I16 as u16, |it| (it ^ i16::MIN) as u16, |bits| bits as i16 ^ i16::MIN;
    i32: I32 as u32, |it| (it ^ i32::MIN) as u32, |bits| bits as i32 ^ i32::MIN;
    i64: I64 as u64, |it| (it ^ i64::MIN) as u64, |bits| bits as i64 ^ i64::MIN;
    f32: F32 as u32, f32::to_bits, f32::from_bits;
    f64: F64 as u64, f64::to_bits, f64::from_bits;
    Identity: Identity as u128, |it| it.0, Identity;
    NodeId: U64 as u64, |it| it.0, NodeId;
    WorldId: U64 as u64, |it| it.0, WorldId;
    Position: U64 as u64, |it| it.0, Position;
    FoundingId: U64 as u64, |it| it.0, FoundingId;
    BootId: U64 as u64, |it| it.0, BootId;
    Timestamp: Timestamp as u64, |it| (it.0 ^ i64::MIN) as u64, |bits| Timestamp(bits as i64 ^ i64::MIN);
    Duration: Duration as u64, saturating_micros, Duration::from_micros;
}

fn saturating_micros(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

macro_rules! sorts_as_packed {
    ($($name:ty),*) => {$(
        impl KeyPart for $name {
            #[inline]
            fn pack_key(&self, out: &mut Vec<u8>) {
                self.pack(out);
            }
        }
    )*};
}

sorts_as_packed!(
    bool, u8, u16, u32, u64, i8, i16, i32, i64, Identity, Timestamp, Duration
);

impl Data for bool {
    fn ty() -> Type {
        Type::Bool
    }

    #[inline]
    fn pack(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    #[inline]
    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        match reader.byte()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(Malformed("a flag is neither 0 nor 1")),
        }
    }
}

pub(crate) fn pack_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    write_length(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

impl Data for String {
    fn ty() -> Type {
        Type::String
    }

    fn pack(&self, out: &mut Vec<u8>) {
        pack_bytes(out, self.as_bytes());
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.text().map(str::to_owned)
    }
}

impl Data for Blob {
    fn ty() -> Type {
        Type::Bytes
    }

    fn pack(&self, out: &mut Vec<u8>) {
        pack_bytes(out, &self.0);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.bytes().map(|bytes| Self(bytes.to_vec()))
    }
}

impl<T: Data> Data for Option<T> {
    fn ty() -> Type {
        Type::Option(Box::new(T::ty()))
    }

    fn pack(&self, out: &mut Vec<u8>) {
        self.is_some().pack(out);
        self.iter().for_each(|inner| inner.pack(out));
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        bool::unpack(reader)?.then(|| T::unpack(reader)).transpose()
    }
}

impl<T: Data> Data for Vec<T> {
    fn ty() -> Type {
        Type::List(Box::new(T::ty()))
    }

    fn pack(&self, out: &mut Vec<u8>) {
        write_length(out, self.len() as u64);
        self.iter().for_each(|item| item.pack(out));
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        (0..reader.count()?).map(|_| T::unpack(reader)).collect()
    }
}

/// A tuple is a struct whose fields are named by number. It packs as a row or as arguments do.
macro_rules! tuples {
    ($(($($part:ident $place:tt),*);)*) => {$(
        #[allow(unused_variables)]
        impl<$($part: Data),*> Data for ($($part,)*) {
            fn ty() -> Type {
                Type::Struct(vec![$(Field::new(stringify!($place), $part::ty())),*])
            }

            fn pack(&self, out: &mut Vec<u8>) {
                $(self.$place.pack(out);)*
            }

            fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
                Ok(($($part::unpack(reader)?,)*))
            }
        }
    )*};
}

tuples! {
    ();
    (A 0);
    (A 0, B 1);
    (A 0, B 1, C 2);
    (A 0, B 1, C 2, D 3);
    (A 0, B 1, C 2, D 3, E 4);
    (A 0, B 1, C 2, D 3, E 4, F 5);
}

impl KeyPart for str {
    fn pack_key(&self, out: &mut Vec<u8>) {
        write_escaped(out, self.as_bytes());
    }
}

impl KeyPart for String {
    fn pack_key(&self, out: &mut Vec<u8>) {
        self.as_str().pack_key(out);
    }
}

impl KeyPart for Blob {
    fn pack_key(&self, out: &mut Vec<u8>) {
        write_escaped(out, &self.0);
    }
}

impl<T: KeyPart> KeyPart for Option<T> {
    fn pack_key(&self, out: &mut Vec<u8>) {
        self.is_some().pack(out);
        self.iter().for_each(|inner| inner.pack_key(out));
    }
}

impl<T: KeyPart + ?Sized> KeyPart for &T {
    fn pack_key(&self, out: &mut Vec<u8>) {
        (**self).pack_key(out);
    }
}
