//! The arguments of a prepared statement. One means the same in text as in binary, since both are first
//! read as a value of the type that the client declared.

use std::fmt::Display;
use std::str::FromStr;

use bigdecimal::BigDecimal;
use reprise_types::{Error, ErrorCode};

use super::numeric;
use super::values::oid::*;

/// No column holds a number whose first digit is further than this from the decimal point.
const MAX_EXPONENT: i64 = 400;

/// An argument as the text that a query takes.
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
    argument.ok_or_else(|| bad("an argument is not a number, a boolean, text or bytes"))
}

fn read_text(text: &str, pg_type: u32) -> Option<String> {
    Some(match pg_type {
        BYTEA => text.strip_prefix("\\x")?.to_owned(),
        BOOL => match &*text.trim().to_ascii_lowercase() {
            "t" | "true" | "y" | "yes" | "on" | "1" => true.to_string(),
            "f" | "false" | "n" | "no" | "off" | "0" => false.to_string(),
            _ => return None,
        },
        INT2 | INT4 | INT8 => text.trim().to_owned(),
        FLOAT4 => float::<f32>(parse_float(text.trim())?),
        FLOAT8 => float::<f64>(parse_float(text.trim())?),
        NUMERIC => decimal(text.trim())?,
        _ => text.to_owned(),
    })
}

fn read_binary(bytes: &[u8], pg_type: u32) -> Option<String> {
    Some(match pg_type {
        BYTEA => hex::encode(bytes),
        BOOL => (u8::from_be_bytes(bytes.try_into().ok()?) != 0).to_string(),
        INT2 => i16::from_be_bytes(bytes.try_into().ok()?).to_string(),
        INT4 => i32::from_be_bytes(bytes.try_into().ok()?).to_string(),
        INT8 => i64::from_be_bytes(bytes.try_into().ok()?).to_string(),
        FLOAT4 => float(f32::from_be_bytes(bytes.try_into().ok()?)),
        FLOAT8 => float(f64::from_be_bytes(bytes.try_into().ok()?)),
        DATE => time(i128::from(i32::from_be_bytes(bytes.try_into().ok()?)) * 86_400_000_000),
        TIMESTAMP | TIMESTAMPTZ => time(i64::from_be_bytes(bytes.try_into().ok()?).into()),
        NUMERIC => decimal(&numeric::decode(bytes)?)?,
        _ => return None,
    })
}

/// PostgreSQL counts microseconds from the year 2000, and a world counts them from 1970.
fn time(micros: i128) -> String {
    (micros + 946_684_800_000_000).to_string()
}

/// A numeral that is too large for the type is refused, and does not become an infinity.
fn parse_float<F: FromStr + Copy + Into<f64>>(text: &str) -> Option<F> {
    let is_numeral = text.contains(|it: char| it.is_ascii_digit());
    (text.parse().ok()).filter(|&it: &F| it.into().is_finite() || !is_numeral)
}

/// The shortest digits of a large whole number, padded with zeros, would be another integer.
fn float<F: Display + Copy + Into<f64>>(number: F) -> String {
    match number.into().fract() == 0.0 {
        true => format!("{number:.0}"),
        false => number.to_string(),
    }
}

/// Without an exponent or trailing zeros, so that `1.00` and `1E+3` can meet an integer column.
fn decimal(text: &str) -> Option<String> {
    let Ok(number) = BigDecimal::from_str(text) else {
        return parse_float::<f64>(text)
            .filter(|it| !it.is_finite())
            .map(float);
    };
    let exponent = (number.digits() as i64).checked_sub(number.fractional_digit_count())?;
    ((-MAX_EXPONENT..=MAX_EXPONENT).contains(&exponent))
        .then(|| number.normalized().to_plain_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_argument_is_the_same_in_text_and_in_binary() {
        let exact = 76561198243149168.0_f64.to_be_bytes();
        let cases: [(u32, &str, &[u8], &str); _] = [
            (BOOL, "on", &[1], "true"),
            (INT4, " -7", &[255, 255, 255, 249], "-7"),
            (FLOAT8, "1.0", &1.0_f64.to_be_bytes(), "1"),
            (FLOAT8, "7.656119824314917e+16", &exact, "76561198243149168"),
            (FLOAT4, "0.1", &0.1_f32.to_be_bytes(), "0.1"),
            (NUMERIC, "1.00", &[0, 1, 0, 0, 0, 0, 0, 2, 0, 1], "1"),
            (NUMERIC, "1E+4", &[0, 1, 0, 1, 0, 0, 0, 0, 0, 1], "10000"),
            (
                NUMERIC,
                "-0.05",
                &[0, 1, 255, 255, 64, 0, 0, 2, 1, 244],
                "-0.05",
            ),
            (NUMERIC, "0", &[0; 8], "0"),
            (NUMERIC, "-Infinity", &[0, 0, 0, 0, 0xf0, 0, 0, 0], "-inf"),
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
