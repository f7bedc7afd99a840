//! Values for code that learns its schema at run time: queries, JSON and the command line.

use std::time::Duration;

use crate::data::pack_bytes;
use crate::ty::variant;
use crate::{Blob, Data, Identity, Malformed, Reader, Timestamp, Type, write_length};

/// An unpacked value of any [`Type`].
#[derive(Clone, Debug, PartialEq, PartialOrd)]
#[allow(missing_docs)]
pub enum Value {
    Bool(bool),
    /// An integer of any width and sign.
    Integer(i128),
    /// A float of either width.
    Float(f64),
    String(String),
    Bytes(Vec<u8>),
    Identity(Identity),
    Timestamp(Timestamp),
    Duration(Duration),
    Option(Option<Box<Value>>),
    List(Vec<Value>),
    /// The fields, in the type's order.
    Struct(Vec<Value>),
    /// The variant's number, and its payload.
    Enum(u8, Box<Value>),
}

const MISMATCH: Malformed = Malformed("a value is not of the expected type");

impl Value {
    /// Takes one packed value.
    pub fn unpack(ty: &Type, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(match ty {
            Type::Bool => Self::Bool(Data::unpack(reader)?),
            Type::U8 => Self::Integer(u8::unpack(reader)?.into()),
            Type::U16 => Self::Integer(u16::unpack(reader)?.into()),
            Type::U32 => Self::Integer(u32::unpack(reader)?.into()),
            Type::U64 => Self::Integer(u64::unpack(reader)?.into()),
            Type::I8 => Self::Integer(i8::unpack(reader)?.into()),
            Type::I16 => Self::Integer(i16::unpack(reader)?.into()),
            Type::I32 => Self::Integer(i32::unpack(reader)?.into()),
            Type::I64 => Self::Integer(i64::unpack(reader)?.into()),
            Type::F32 => Self::Float(f32::unpack(reader)?.into()),
            Type::F64 => Self::Float(Data::unpack(reader)?),
            Type::String => Self::String(Data::unpack(reader)?),
            Type::Bytes => Self::Bytes(Blob::unpack(reader)?.0),
            Type::Identity => Self::Identity(Data::unpack(reader)?),
            Type::Timestamp => Self::Timestamp(Data::unpack(reader)?),
            Type::Duration => Self::Duration(Data::unpack(reader)?),
            Type::Option(inner) => {
                let value = bool::unpack(reader)?.then(|| Self::unpack(inner, reader));
                Self::Option(value.transpose()?.map(Box::new))
            }
            Type::List(item) => {
                let items = (0..reader.count()?).map(|_| Self::unpack(item, reader));
                Self::List(items.collect::<Result<_, _>>()?)
            }
            Type::Struct(fields) => {
                let values = fields.iter().map(|field| Self::unpack(&field.ty, reader));
                Self::Struct(values.collect::<Result<_, _>>()?)
            }
            Type::Enum(variants) => {
                let tag = reader.byte()?;
                Self::Enum(
                    tag,
                    Box::new(Self::unpack(&variant(variants, tag)?.ty, reader)?),
                )
            }
        })
    }

    /// Unpacks bytes that hold one value and nothing else.
    pub fn from_packed(ty: &Type, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let value = Self::unpack(ty, &mut reader)?;
        reader.finish().map(|()| value)
    }

    /// Appends the packed form, if this is a value of `ty`.
    pub fn pack(&self, ty: &Type, out: &mut Vec<u8>) -> Result<(), Malformed> {
        match (self, ty) {
            (Self::Bool(flag), Type::Bool) => flag.pack(out),
            (Self::Integer(integer), _) => pack_integer(*integer, ty, out)?,
            (Self::Float(float), Type::F32) => (*float as f32).pack(out),
            (Self::Float(float), Type::F64) => float.pack(out),
            (Self::String(text), Type::String) => text.pack(out),
            (Self::Bytes(bytes), Type::Bytes) => pack_bytes(out, bytes),
            (Self::Identity(identity), Type::Identity) => identity.pack(out),
            (Self::Timestamp(time), Type::Timestamp) => time.pack(out),
            (Self::Duration(span), Type::Duration) => span.pack(out),
            (Self::Option(value), Type::Option(inner)) => {
                value.is_some().pack(out);
                value.iter().try_for_each(|value| value.pack(inner, out))?;
            }
            (Self::List(values), Type::List(item)) => {
                write_length(out, values.len() as u64);
                values.iter().try_for_each(|value| value.pack(item, out))?;
            }
            (Self::Struct(values), Type::Struct(fields)) if values.len() == fields.len() => {
                for (value, field) in values.iter().zip(fields) {
                    value.pack(&field.ty, out)?;
                }
            }
            (Self::Enum(tag, payload), Type::Enum(variants)) => {
                out.push(*tag);
                payload.pack(&variant(variants, *tag)?.ty, out)?;
            }
            _ => return Err(MISMATCH),
        }
        Ok(())
    }
}

fn pack_integer(integer: i128, ty: &Type, out: &mut Vec<u8>) -> Result<(), Malformed> {
    fn narrow<T: Data + TryFrom<i128>>(integer: i128, out: &mut Vec<u8>) -> Result<(), Malformed> {
        let narrowed = T::try_from(integer).map_err(|_| Malformed("a number is out of range"))?;
        narrowed.pack(out);
        Ok(())
    }

    match ty {
        Type::U8 => narrow::<u8>(integer, out),
        Type::U16 => narrow::<u16>(integer, out),
        Type::U32 => narrow::<u32>(integer, out),
        Type::U64 => narrow::<u64>(integer, out),
        Type::I8 => narrow::<i8>(integer, out),
        Type::I16 => narrow::<i16>(integer, out),
        Type::I32 => narrow::<i32>(integer, out),
        Type::I64 => narrow::<i64>(integer, out),
        _ => Err(MISMATCH),
    }
}
