//! Our types as PostgreSQL's, and values in its two forms.

use bytes::{BufMut, BytesMut};
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};
use reprise_types::{Error, ErrorCode, Field, Reader, Type, Value, json};

use crate::limits::JSON_RESULT_BYTES;

/// The types that we speak, by their numbers in `pg_type`.
const BOOL: u32 = 16;
const BYTEA: u32 = 17;
const INT8: u32 = 20;
const INT2: u32 = 21;
const INT4: u32 = 23;
const TEXT: u32 = 25;
const JSON: u32 = 114;
const FLOAT4: u32 = 700;
const FLOAT8: u32 = 701;
const VARCHAR: u32 = 1043;

/// For each column or argument, whether it is binary. None means all text, and one speaks for all.
#[derive(Default)]
pub(super) struct Formats(pub(super) Vec<i16>);

impl Formats {
    pub(super) fn is_binary(&self, place: usize) -> bool {
        self.0.get(place).or(self.0.first()) == Some(&1)
    }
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
        Type::List(_) | Type::Struct(_) | Type::Enum(_) => JSON,
    }
}

/// An enum is compared with the name of a variant, whatever its payloads.
pub(super) fn type_of_parameter(ty: &Type) -> u32 {
    match type_of(ty) {
        JSON => TEXT,
        pg_type => pg_type,
    }
}

pub(super) fn describe(columns: &[Field], formats: &Formats) -> RowDescription {
    let describe = |(place, Field { name, ty }): (usize, &Field)| {
        let format = formats.is_binary(place).into();
        FieldDescription::new(name.clone(), 0, 0, type_of(ty), -1, -1, format)
    };
    RowDescription::new(columns.iter().enumerate().map(describe).collect())
}

pub(super) fn write_row(
    row: &[u8],
    columns: &[Field],
    formats: &Formats,
) -> Result<DataRow, Error> {
    let (mut reader, mut data) = (Reader::new(row), BytesMut::new());
    for (place, Field { ty, .. }) in columns.iter().enumerate() {
        // A query passes on what it has no need to read, so a bit that has flipped may first show here.
        let packed = (ty.take(&mut reader)).map_err(|it| ErrorCode::Malformed.because(it.0))?;
        let written = match (ty, type_of(ty)) {
            (Type::Option(_), _) if packed == [0] => None,
            (_, JSON) => Some(json::write_packed(
                ty,
                packed,
                JSON_RESULT_BYTES.saturating_sub(data.len()),
            )?),
            _ => {
                let value = Value::from_packed(ty, packed).expect("it was just checked");
                write(&value, ty, formats.is_binary(place))?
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
    Ok(DataRow::new(data, columns.len() as i16))
}

/// `None` for a null.
fn write(value: &Value, ty: &Type, is_binary: bool) -> Result<Option<Vec<u8>>, Error> {
    let integer = |number| write_integer(number, type_of(ty), is_binary);
    Ok(Some(match (value, ty, is_binary) {
        (Value::Option(None), ..) => return Ok(None),
        (Value::Option(Some(value)), Type::Option(ty), _) => return write(value, ty, is_binary),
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
            serde_json::Value::String(text) if type_of(ty) == TEXT => write_text(text)?,
            json => json.to_string().into(),
        },
    }))
}

/// The upper half of a `u64` has no place in a `bigint`, but its digits can still be shown.
fn write_integer(number: i128, pg_type: u32, is_binary: bool) -> Result<Vec<u8>, Error> {
    let too_large = |_| ErrorCode::TooLarge.because(format!("{number} does not fit in a bigint"));
    Ok(match (is_binary, pg_type) {
        (false, _) => number.to_string().into(),
        (true, INT2) => (number as i16).to_be_bytes().into(),
        (true, INT4) => (number as i32).to_be_bytes().into(),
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

/// An argument as the text that a query takes.
pub(super) fn read(bytes: Option<&[u8]>, pg_type: u32, is_binary: bool) -> Result<String, Error> {
    let bad = |problem| ErrorCode::BadArguments.because(problem);
    let bytes = bytes.ok_or_else(|| bad("nothing equals NULL; write IS NULL"))?;
    let text = || str::from_utf8(bytes).ok();
    let read = || match (is_binary, pg_type) {
        (false, BYTEA) => text()?.strip_prefix("\\x").map(str::to_owned),
        (false, _) | (true, TEXT | VARCHAR) => text().map(str::to_owned),
        (true, BYTEA) => Some(hex::encode(bytes)),
        (true, BOOL) => Some((bytes != [0]).to_string()),
        (true, INT2) => Some(i16::from_be_bytes(bytes.try_into().ok()?).to_string()),
        (true, INT4) => Some(i32::from_be_bytes(bytes.try_into().ok()?).to_string()),
        (true, INT8) => Some(i64::from_be_bytes(bytes.try_into().ok()?).to_string()),
        (true, FLOAT4) => Some(f32::from_be_bytes(bytes.try_into().ok()?).to_string()),
        (true, FLOAT8) => Some(f64::from_be_bytes(bytes.try_into().ok()?).to_string()),
        (true, _) => None,
    };
    read().ok_or_else(|| bad("an argument is not a number, a boolean, text or bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_a_flipped_bit_has_left_malformed_is_an_error() {
        let columns = [Field {
            name: "name".into(),
            ty: Type::String,
        }];
        let write = |row: &[u8]| write_row(row, &columns, &Formats::default()).map(drop);

        assert_eq!(write(&[1, b'a']), Ok(()));
        for row in [[1, b'a' ^ 0x80], [3, b'a']] {
            assert_eq!(write(&row).unwrap_err().code, ErrorCode::Malformed);
        }
    }
}
