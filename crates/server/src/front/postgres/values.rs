//! Our types as PostgreSQL's, and values in its two forms.

use bytes::{BufMut, BytesMut};
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};
use reprise_types::{Bytes, Error, ErrorCode, Field, Reader, Type, Value, json};

use self::oid::*;
use super::numeric;
use crate::limits::JSON_RESULT_BYTES;

/// The types that we speak, by their numbers in `pg_type`.
pub(super) mod oid {
    pub(crate) const BOOL: u32 = 16;
    pub(crate) const BYTEA: u32 = 17;
    pub(crate) const NAME: u32 = 19;
    pub(crate) const INT8: u32 = 20;
    pub(crate) const INT2: u32 = 21;
    pub(crate) const INT2VECTOR: u32 = 22;
    pub(crate) const INT4: u32 = 23;
    pub(crate) const TEXT: u32 = 25;
    pub(crate) const JSON: u32 = 114;
    pub(crate) const FLOAT4: u32 = 700;
    pub(crate) const FLOAT8: u32 = 701;
    pub(crate) const UNKNOWN: u32 = 705;
    pub(crate) const BPCHAR: u32 = 1042;
    pub(crate) const VARCHAR: u32 = 1043;
    pub(crate) const DATE: u32 = 1082;
    pub(crate) const TIMESTAMP: u32 = 1114;
    pub(crate) const TIMESTAMPTZ: u32 = 1184;
    pub(crate) const INTERVAL: u32 = 1186;
    pub(crate) const NUMERIC: u32 = 1700;
}

/// For each column or argument, whether it is binary. None means all text, and one speaks for all.
#[derive(Default)]
pub(super) struct Formats(Vec<i16>);

impl Formats {
    /// Takes a client's codes for so many values.
    pub(super) fn new(codes: Vec<i16>, count: usize) -> Result<Self, Error> {
        let is_valid = (codes.len() <= 1 || codes.len() == count)
            && codes.iter().all(|it| matches!(it, 0 | 1));
        let advice = || format!("give no format, one, or {count}, and let each be 0 or 1");
        (is_valid.then_some(Self(codes))).ok_or_else(|| ErrorCode::Malformed.because(advice()))
    }

    pub(super) fn is_binary(&self, place: usize) -> bool {
        self.0.get(place).or(self.0.first()) == Some(&1)
    }
}

/// How the rows of a result are sent.
pub(super) struct Layout {
    pub(super) columns: Vec<Field>,
    /// Each column's type in PostgreSQL.
    pub(super) types: Vec<u32>,
    pub(super) formats: Formats,
}

/// The catalog's `int2vector`: its text, under a name that no field of a game can have.
pub(super) fn vector() -> Type {
    Type::Struct(vec![Field::new("@vector", Type::String)])
}

pub(super) fn type_of(ty: &Type) -> u32 {
    match ty {
        Type::Bool => BOOL,
        Type::U8 | Type::I8 | Type::I16 => INT2,
        Type::U16 | Type::I32 => INT4,
        Type::U32 | Type::U64 | Type::I64 | Type::Timestamp | Type::Duration => INT8,
        Type::F32 => FLOAT4,
        Type::F64 => FLOAT8,
        Type::Bytes => BYTEA,
        Type::String | Type::Identity => TEXT,
        Type::Enum(variants) if variants.iter().all(|it| it.ty == Type::UNIT) => TEXT,
        Type::Option(inner) => type_of(inner),
        Type::Struct(_) if *ty == vector() => INT2VECTOR,
        Type::List(_) | Type::Struct(_) | Type::Enum(_) => JSON,
    }
}

impl Layout {
    pub(super) fn describe(&self) -> RowDescription {
        let describe = |(place, Field { name, .. }): (usize, &Field)| {
            let format = self.formats.is_binary(place).into();
            FieldDescription::new(name.clone(), 0, 0, self.types[place], -1, -1, format)
        };
        RowDescription::new(self.columns.iter().enumerate().map(describe).collect())
    }

    /// The places of the columns that are to be sent as a binary `bigint`, and have a number too large for one.
    /// Only the upper half of a `u64` is, and its digits can still be sent as text.
    pub(super) fn overflowing(&self, rows: &[Bytes]) -> Vec<usize> {
        let is_at_risk = |&place: &usize| {
            let ty = match &self.columns[place].ty {
                Type::Option(inner) => inner,
                ty => ty,
            };
            matches!(ty, Type::U64 | Type::Duration)
                && self.types[place] == INT8
                && self.formats.is_binary(place)
        };
        let (mut safe, mut found) = (
            Vec::from_iter((0..self.columns.len()).filter(is_at_risk)),
            Vec::new(),
        );
        for row in rows {
            let Some(&last) = safe.last() else { break };
            let mut reader = Reader::new(row);
            let values = self.columns[..=last]
                .iter()
                .map_while(|it| it.ty.take(&mut reader).ok());
            for (place, packed) in values.enumerate() {
                if packed
                    .last_chunk()
                    .is_some_and(|it| i64::from_be_bytes(*it) < 0)
                {
                    found.extend(safe.extract_if(.., |it| *it == place));
                }
            }
        }
        found
    }

    pub(super) fn write_row(&self, row: &[u8]) -> Result<DataRow, Error> {
        let (mut reader, mut data) = (Reader::new(row), BytesMut::new());
        for (place, Field { ty, .. }) in self.columns.iter().enumerate() {
            // A query passes on what it has no need to read, so a bit that has flipped may first show here.
            let packed = (ty.take(&mut reader)).map_err(|it| ErrorCode::Malformed.because(it.0))?;
            let written = match (ty, self.types[place]) {
                (Type::Option(_), _) if packed == [0] => None,
                (_, JSON) => Some(json::write_packed(
                    ty,
                    packed,
                    JSON_RESULT_BYTES.saturating_sub(data.len()),
                )?),
                (_, pg_type) => {
                    let value = Value::from_packed(ty, packed).expect("it was just checked");
                    write(&value, ty, pg_type, self.formats.is_binary(place))?
                }
            };
            match written {
                Some(bytes) => {
                    data.put_i32(bytes.len() as i32);
                    data.put_slice(&bytes);
                }
                None => data.put_i32(-1),
            }
        }
        Ok(DataRow::new(data, self.columns.len() as i16))
    }
}

/// `None` for a null.
fn write(
    value: &Value,
    ty: &Type,
    pg_type: u32,
    is_binary: bool,
) -> Result<Option<Vec<u8>>, Error> {
    let integer = |number| write_integer(number, pg_type, is_binary);
    Ok(Some(match (value, ty, is_binary) {
        (Value::Option(None), ..) => return Ok(None),
        (Value::Option(Some(value)), Type::Option(ty), _) => {
            return write(value, ty, pg_type, is_binary);
        }
        (Value::Struct(text), _, false) if pg_type == INT2VECTOR => {
            return write(&text[0], &Type::String, TEXT, false);
        }
        (&Value::Bool(flag), _, true) => vec![flag.into()],
        (&Value::Bool(flag), _, false) => vec![if flag { b't' } else { b'f' }],
        (&Value::Integer(number), ..) => integer(number)?,
        (Value::Timestamp(time), ..) => integer(time.0.into())?,
        (Value::Duration(span), ..) => integer(span.as_micros() as i128)?,
        (&Value::Float(float), Type::F32, true) => (float as f32).to_be_bytes().into(),
        (Value::Float(float), _, true) => float.to_be_bytes().into(),
        (&Value::Float(float), Type::F32, false) => write_float(float as f32),
        (Value::Float(float), _, false) => write_float(float),
        (Value::Bytes(bytes), _, true) => bytes.clone(),
        (Value::Bytes(bytes), _, false) => format!("\\x{}", hex::encode(bytes)).into(),
        _ => match json::from_value(ty, value) {
            serde_json::Value::String(text) if pg_type == TEXT => write_text(text)?,
            json => json.to_string().into(),
        },
    }))
}

fn write_integer(number: i128, pg_type: u32, is_binary: bool) -> Result<Vec<u8>, Error> {
    let too_large = |_| ErrorCode::TooLarge.because(format!("{number} does not fit in a bigint"));
    Ok(match (is_binary, pg_type) {
        (false, _) => number.to_string().into(),
        (true, INT2) => (number as i16).to_be_bytes().into(),
        (true, INT4) => (number as i32).to_be_bytes().into(),
        (true, NUMERIC) => numeric::encode(number),
        (true, _) => i64::try_from(number)
            .map_err(too_large)?
            .to_be_bytes()
            .into(),
    })
}

/// PostgreSQL's text never has a NUL, so its clients would take one for the end.
fn write_text(text: String) -> Result<Vec<u8>, Error> {
    let advice = "a text in this result has a NUL, which PostgreSQL's cannot; read it over HTTP";
    match text.contains('\0') {
        true => Err(ErrorCode::BadQuery.because(advice)),
        false => Ok(text.into()),
    }
}

fn write_float(float: impl std::fmt::Debug) -> Vec<u8> {
    format!("{float:?}").replace("inf", "Infinity").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_a_flipped_bit_has_left_malformed_is_an_error() {
        let layout = Layout {
            columns: vec![Field::new("name", Type::String)],
            types: vec![TEXT],
            formats: Formats::default(),
        };
        let write = |row: &[u8]| layout.write_row(row).map(drop);

        assert_eq!(write(&[1, b'a']), Ok(()));
        for row in [[1, b'a' ^ 0x80], [3, b'a']] {
            assert_eq!(write(&row).unwrap_err().code, ErrorCode::Malformed);
        }
    }
}
