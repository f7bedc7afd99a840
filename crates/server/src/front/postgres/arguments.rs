//! The arguments of a prepared statement. One in binary is written as PostgreSQL's text for the same value, so the
//! query reads both forms alike, by the type that the client declared.

use std::str::FromStr;

use bigdecimal::BigDecimal;
use reprise_query::{SqlType, write_time};
use reprise_types::{Error, ErrorCode, Timestamp};

use super::numeric;
use super::values::oid::*;

/// No column holds a number whose first digit is further than this from the decimal point.
const MAX_EXPONENT: i64 = 400;

pub(super) fn oid_of(ty: SqlType) -> u32 {
    match ty {
        SqlType::Int2 => INT2,
        SqlType::Int4 => INT4,
        SqlType::Int8 => INT8,
        SqlType::Float4 => FLOAT4,
        SqlType::Float8 => FLOAT8,
        SqlType::Numeric => NUMERIC,
        SqlType::Bool => BOOL,
        SqlType::Text => TEXT,
        SqlType::Bytea => BYTEA,
        SqlType::Date => DATE,
        SqlType::Timestamp => TIMESTAMP,
        SqlType::Timestamptz => TIMESTAMPTZ,
    }
}

/// `None` if the client leaves the type to the server. A value of a type such as `json` or `uuid` is its text.
pub(super) fn declared_type(pg_type: u32) -> Option<SqlType> {
    Some(match pg_type {
        0 | UNKNOWN => return None,
        INT2 => SqlType::Int2,
        INT4 => SqlType::Int4,
        INT8 => SqlType::Int8,
        FLOAT4 => SqlType::Float4,
        FLOAT8 => SqlType::Float8,
        NUMERIC => SqlType::Numeric,
        BOOL => SqlType::Bool,
        BYTEA => SqlType::Bytea,
        DATE => SqlType::Date,
        TIMESTAMP => SqlType::Timestamp,
        TIMESTAMPTZ => SqlType::Timestamptz,
        _ => SqlType::Text,
    })
}

/// The text of an argument that has been sent as this type.
pub(super) fn read(bytes: Option<&[u8]>, pg_type: u32, is_binary: bool) -> Result<String, Error> {
    let bad = |problem: &str| ErrorCode::BadArguments.because(problem);
    let bytes = bytes.ok_or_else(|| bad("nothing equals NULL; write IS NULL"))?;
    let argument = match is_binary && !matches!(pg_type, TEXT | VARCHAR | BPCHAR | NAME | UNKNOWN) {
        true => read_binary(bytes, pg_type),
        false => {
            let text = str::from_utf8(bytes).map_err(|_| bad("an argument is not UTF-8"))?;
            read_text(text, pg_type)
        }
    };
    argument.ok_or_else(|| bad("an argument is not a number, a boolean, a time, text or bytes"))
}

fn read_text(text: &str, pg_type: u32) -> Option<String> {
    match pg_type {
        BYTEA if !text.starts_with("\\x") => None,
        // The interval `5` is of seconds, and a duration would take it for microseconds.
        INTERVAL => None,
        INT2 | INT4 | INT8 | FLOAT4 | FLOAT8 => Some(text.trim().to_owned()),
        NUMERIC => decimal(text.trim(), None),
        _ => Some(text.to_owned()),
    }
}

fn read_binary(bytes: &[u8], pg_type: u32) -> Option<String> {
    Some(match pg_type {
        BYTEA => format!("\\x{}", hex::encode(bytes)),
        BOOL => (u8::from_be_bytes(bytes.try_into().ok()?) != 0).to_string(),
        INT2 => i16::from_be_bytes(bytes.try_into().ok()?).to_string(),
        INT4 => i32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        INT8 => i64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        FLOAT4 => f32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        FLOAT8 => f64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        DATE => time(
            i64::from(i32::from_be_bytes(bytes.try_into().ok()?)).checked_mul(86_400_000_000)?,
        )?,
        TIMESTAMP => time(i64::from_be_bytes(bytes.try_into().ok()?))?,
        TIMESTAMPTZ => match read_binary(bytes, TIMESTAMP)? {
            time if time.contains(':') => time + "Z",
            date => date + " 00:00Z",
        },
        NUMERIC => numeric::decode(bytes).and_then(|(text, scale)| decimal(&text, Some(scale)))?,
        _ => return None,
    })
}

/// PostgreSQL counts microseconds from the year 2000, and a world counts them from 1970.
fn time(micros: i64) -> Option<String> {
    write_time(Timestamp(micros.checked_add(946_684_800_000_000)?))
}

/// Without an exponent, and with as many decimals as it was given.
fn decimal(text: &str, scale: Option<u16>) -> Option<String> {
    let Ok(number) = BigDecimal::from_str(text) else {
        return Some(text.to_owned());
    };
    let exponent = (number.digits() as i64).checked_sub(number.fractional_digit_count())?;
    let scale = scale.map_or(number.fractional_digit_count().max(0), i64::from);
    let is_short = (-MAX_EXPONENT..=MAX_EXPONENT).contains(&exponent)
        && scale <= MAX_EXPONENT + text.len() as i64;
    is_short.then(|| number.with_scale(scale).to_plain_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_argument_is_the_same_in_text_and_in_binary() {
        let cases: [(u32, &str, &[u8], &str); _] = [
            (BOOL, "true", &[1], "true"),
            (INT4, " -7", &[255, 255, 255, 249], "-7"),
            (FLOAT8, "1", &1.0_f64.to_be_bytes(), "1"),
            (DATE, "2000-01-03", &[0, 0, 0, 2], "2000-01-03"),
            (BYTEA, "\\x01ff", &[1, 255], "\\x01ff"),
            (FLOAT4, "0.1", &0.1_f32.to_be_bytes(), "0.1"),
            (NUMERIC, "1.00", &[0, 1, 0, 0, 0, 0, 0, 2, 0, 1], "1.00"),
            (NUMERIC, "1E+4", &[0, 1, 0, 1, 0, 0, 0, 0, 0, 1], "10000"),
            (
                NUMERIC,
                "-0.05",
                &[0, 1, 255, 255, 64, 0, 0, 2, 1, 244],
                "-0.05",
            ),
            (NUMERIC, "0", &[0; 8], "0"),
            (
                NUMERIC,
                "-Infinity",
                &[0, 0, 0, 0, 0xf0, 0, 0, 0],
                "-Infinity",
            ),
            (
                NUMERIC,
                "18446744073709551615",
                &numeric::encode(u64::MAX.into()),
                "18446744073709551615",
            ),
        ];
        for (pg_type, text, binary, expected) in cases {
            assert_eq!(
                read(Some(text.as_bytes()), pg_type, false).unwrap(),
                expected
            );
            assert_eq!(read(Some(binary), pg_type, true).unwrap(), expected);
        }
    }

    #[test]
    fn a_number_that_would_take_gigabytes_to_write_out_is_refused() {
        for text in ["1e999999999999", "1e-999999999999", "1e9223372036854775807"] {
            assert!(read(Some(text.as_bytes()), NUMERIC, false).is_err());
        }
    }
}
