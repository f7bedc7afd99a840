//! Values as the HTTP API and the command line show them.
//!
//! Bytes and identities are hexadecimal text, times are microseconds, an empty option is `null`,
//! and a variant is its name, or `{"name": payload}` if it has one.

use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value as Json, json};

use crate::protocol::Rows;
use crate::{
    Error, Field, Identity, Malformed, Position, Reducer, Timestamp, Type, Value, Variant,
};

mod canonical;
mod names;
mod read;
mod text;

pub use self::canonical::canonical;
pub use self::names::parse;
pub use self::read::{pack_arguments_text, pack_rows_text};
pub use self::text::{
    measure_rows, write_measured_result, write_measured_rows, write_packed, write_result,
    write_rows,
};

/// Shows a packed value.
pub fn from_packed(ty: &Type, packed: &[u8]) -> Result<Json, Malformed> {
    Value::from_packed(ty, packed).map(|value| from_value(ty, &value))
}

/// Shows what a reducer returned, as `{"position": 7, "value": …}`.
pub fn from_result(position: Position, ty: &Type, packed: &[u8]) -> Json {
    match from_packed(ty, packed) {
        Ok(value) => serde_json::json!({"position": position, "value": value}),
        Err(_) => from_unreadable_result(position),
    }
}

/// Shows that a call has run, although the type of its value is no longer known. `"omitted"` tells that from a
/// value that really is `null`.
pub fn from_unreadable_result(position: Position) -> Json {
    let omitted =
        "the call ran under an earlier module, and the type of its value is no longer known";
    serde_json::json!({"position": position, "value": null, "omitted": omitted})
}

/// Shows what a query found, as `{"position": 7, "rows": [{"column": …}]}`.
pub fn from_rows(found: &Rows) -> Result<Json, Malformed> {
    let ty = Type::Struct(found.columns.clone());
    let rows = found.rows.iter().map(|row| from_packed(&ty, row));
    Ok(json!({"position": found.position, "rows": rows.collect::<Result<Vec<_>, _>>()?}))
}

/// Shows a value of type `ty`.
pub fn from_value(ty: &Type, value: &Value) -> Json {
    match (value, ty) {
        (Value::Bool(flag), _) => json!(flag),
        (Value::Integer(integer), _) => json!(integer),
        (Value::Float(float), _) if float.is_finite() => json!(float),
        (Value::Float(float), _) => json!(float.to_string()),
        (Value::String(text), _) => json!(text),
        (Value::Bytes(bytes), _) => json!(hex::encode(bytes)),
        (Value::Identity(identity), _) => json!(identity.to_string()),
        (Value::Timestamp(time), _) => json!(time.0),
        (Value::Duration(span), _) => json!(span.as_micros()),
        // An empty struct is otherwise null, which would here be an empty option.
        (Value::Option(Some(_)), Type::Option(inner)) if **inner == Type::UNIT => json!({}),
        (Value::Option(Some(value)), Type::Option(inner)) => from_value(inner, value),
        (Value::List(values), Type::List(item)) => {
            values.iter().map(|value| from_value(item, value)).collect()
        }
        (Value::Struct(values), Type::Struct(fields)) if !fields.is_empty() => {
            let entry =
                |(field, value): (&Field, _)| (field.name.clone(), from_value(&field.ty, value));
            fields.iter().zip(values).map(entry).collect()
        }
        (Value::Enum(tag, payload), Type::Enum(variants)) => {
            let Variant { name, ty } = &variants[usize::from(*tag)];
            match *ty == Type::UNIT {
                true => json!(name),
                false => json!({ name: from_value(ty, payload) }),
            }
        }
        _ => Json::Null,
    }
}

/// The nearest float of that width, unless the number is beyond them all.
fn to_float(ty: &Type, json: &Json) -> Option<f64> {
    let parse = |text: &str| {
        // By way of an `f64`, it would be rounded twice.
        let float = match ty {
            Type::F32 => text.parse::<f32>().ok()?.into(),
            _ => text.parse::<f64>().ok()?,
        };
        let is_numeral = text.contains(|it: char| it.is_ascii_digit());
        (float.is_finite() || !is_numeral).then_some(float)
    };
    match json {
        Json::Number(number) if *ty == Type::F32 => parse(&number.to_string()),
        Json::Number(number) => number.as_f64(),
        _ => parse(json.as_str()?),
    }
}

/// Packs a reducer's arguments, given by name.
pub fn pack_arguments(reducer: &Reducer, arguments: &Json) -> Result<Bytes, Error> {
    read::pack_arguments(reducer, arguments)
}

/// Reads a value of type `ty`, or says what is wrong and where.
pub fn to_value(ty: &Type, json: &Json) -> Result<Value, String> {
    Value::from_packed(ty, &read::pack(ty, json)?).map_err(|problem| problem.to_string())
}

/// The one place where a number or a text of JSON becomes a value.
fn to_scalar(ty: &Type, json: &Json) -> Option<Value> {
    Some(match ty {
        Type::Bool => Value::Bool(json.as_bool()?),
        Type::F32 | Type::F64 => Value::Float(to_float(ty, json)?),
        Type::String => Value::String(json.as_str()?.to_owned()),
        Type::Bytes => Value::Bytes(hex::decode(json.as_str()?).ok()?),
        Type::Identity => Value::Identity(Identity::parse(json.as_str()?)?),
        Type::Timestamp => Value::Timestamp(Timestamp(json.as_i64()?)),
        Type::Duration => Value::Duration(Duration::from_micros(json.as_u64()?)),
        _ => Value::Integer(json.as_number()?.as_i128()?),
    })
}
