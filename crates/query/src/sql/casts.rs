//! Casts of constants. One gives the value that PostgreSQL would, or is refused.

use reprise_types::{Error, Timestamp};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::time::{WrittenTime, write_time};
use super::{Argument, Arguments, Cursor, Given, Literal, SqlType, whole_multiple};
use crate::bad_query;

const MICROS_PER_DAY: i64 = 86_400_000_000;

/// Whether some SQL has a cast or a `DATE_TRUNC` whose value in PostgreSQL depends on the session's time zone. Here that is always UTC.
pub fn needs_time_zone(sql: &str, arguments: &[Argument]) -> bool {
    let scanned = Cursor::parse_all(sql, Arguments::Given(arguments), |cursor| {
        while cursor.peek() != &Token::EOF {
            if cursor.is_at_truncation() {
                cursor.formula()?;
            } else if cursor.take_literal()?.is_none() {
                cursor.parser.advance_token();
            }
        }
        Ok(cursor.needs_zone)
    });
    // The planner refuses the same mistake.
    scanned.unwrap_or(false)
}

impl Cursor<'_> {
    /// Reads the type that follows `::`, and converts the constant to it.
    pub(super) fn cast(&mut self, literal: Literal) -> Result<Literal, Error> {
        let (ty, sizes) = self.sql_type()?;
        if let Some(place) = literal.open_parameter() {
            let described = &mut self.parameters[place];
            *described = Some(described.map_or(ty, |it| it.shared_with(ty)));
        }
        let cast = self.convert(literal.clone(), ty)?;
        match fits(cast.text(), ty, &sizes) {
            true => Ok(cast),
            false => Err(bad_query(format!(
                "{literal} would be cut or rounded by the size of that {}; leave the size out",
                ty.name()
            ))),
        }
    }

    pub(super) fn convert(&mut self, literal: Literal, to: SqlType) -> Result<Literal, Error> {
        let lacks_offset =
            |text: &str| WrittenTime::read(text.trim()).is_some_and(|it| !it.has_offset);
        self.needs_zone |= match (literal.sql_type(), to) {
            (Some(SqlType::Timestamptz), SqlType::Date | SqlType::Timestamp)
            | (Some(SqlType::Date | SqlType::Timestamp), SqlType::Timestamptz) => true,
            (_, SqlType::Timestamptz) => {
                literal.is_text() && literal.text().is_some_and(lacks_offset)
            }
            _ => false,
        };
        literal.cast_to(to)
    }

    /// Also gives the numbers in brackets after its name.
    fn sql_type(&mut self) -> Result<(SqlType, Vec<u32>), Error> {
        use Keyword::{PRECISION, TIME, WITH, WITHOUT, ZONE};

        let name = self.name("a type")?.to_ascii_lowercase();
        let sizes = match self.peek() {
            Token::LParen => self.bracketed(Self::size)?,
            _ => Vec::new(),
        };
        let ty = match &*name {
            "smallint" | "int2" => SqlType::Int2,
            "int" | "integer" | "int4" => SqlType::Int4,
            "bigint" | "int8" => SqlType::Int8,
            "real" | "float4" => SqlType::Float4,
            "float" if matches!(sizes[..], [..=f32::MANTISSA_DIGITS]) => SqlType::Float4,
            "float" | "float8" => SqlType::Float8,
            "double" => {
                self.take_keyword(PRECISION);
                SqlType::Float8
            }
            "numeric" | "decimal" => SqlType::Numeric,
            "text" | "varchar" | "json" => SqlType::Text,
            "bool" | "boolean" => SqlType::Bool,
            "bytea" => SqlType::Bytea,
            "date" => SqlType::Date,
            "timestamptz" => SqlType::Timestamptz,
            "timestamp" if self.parser.parse_keywords(&[WITH, TIME, ZONE]) => SqlType::Timestamptz,
            "timestamp" => {
                _ = self.parser.parse_keywords(&[WITHOUT, TIME, ZONE]);
                SqlType::Timestamp
            }
            _ => {
                return Err(bad_query(format!(
                    "a value cannot be cast to {name:.64}; write it without a cast"
                )));
            }
        };
        Ok((ty, sizes))
    }

    fn size(&mut self) -> Result<u32, Error> {
        let size = self.peek().to_string().parse();
        let size = size.map_err(|_| self.expected("a size"))?;
        self.parser.advance_token();
        Ok(size)
    }
}

impl Literal {
    pub(crate) fn cast_to(self, ty: SqlType) -> Result<Self, Error> {
        let refusal = || {
            let advice = match ty {
                SqlType::Date => "write a date such as '2027-01-31'",
                SqlType::Timestamp => {
                    "write a time in UTC, such as '2027-01-31 09:00:00', or cast one with an offset to timestamptz"
                }
                SqlType::Timestamptz => "write a time such as '2027-01-31 09:00:00+02:00'",
                _ if ty.is_integer() => "give a whole number, or cast a fraction with `::float8`",
                _ => "write a value of that type",
            };
            bad_query(format!("{self} cannot be cast to {}; {advice}", ty.name()))
        };
        let (place, from, text) = match self.clone() {
            Self::Text(_) if ty == SqlType::Text => return Ok(self),
            Self::Bool(_) if ty == SqlType::Bool => return Ok(self),
            Self::Text(text) => (None, None, Some(text)),
            Self::Number(text) => (None, Some(SqlType::Numeric), Some(text)),
            Self::Given(Given { place, ty, text }) => (place, ty, text),
            Self::Bool(_) | Self::Hex(_) | Self::Caller => return Err(refusal()),
        };
        let converted = |it: String| convert(&it, from.unwrap_or(SqlType::Text), ty);
        Ok(Self::Given(Given {
            text: text
                .map(|it| converted(it).ok_or_else(refusal))
                .transpose()?,
            place,
            ty: Some(ty),
        }))
    }
}

/// Takes and gives the text of a [`Given`].
fn convert(text: &str, from: SqlType, to: SqlType) -> Option<String> {
    use SqlType::{Bool, Bytea, Date, Float4, Float8, Numeric, Text, Timestamptz};

    let word = text.trim();
    let has_no_exponent = |it: f64| it == 0.0 || (1e-4..1e15).contains(&it.abs());
    match (from, to) {
        (Date, Text) => write_time(Timestamp(text.parse().ok()?)),
        (Float8, Text) if text.parse().is_ok_and(has_no_exponent) => Some(text.to_owned()),
        // PostgreSQL would write these in another way.
        (_, Text) if from.is_float() || from.is_time() => None,
        (Numeric, Text) if text.contains(char::is_alphabetic) => None,
        (_, Text) => Some(text.to_owned()),
        _ if to.is_number() && !(from.is_number() || from == Text) => None,
        (_, Float4) => float(word, word.parse::<f32>().ok()?.into()),
        (_, Float8) => float(word, word.parse().ok()?),
        (_, Numeric) => word.parse::<f64>().ok().map(|_| word.to_owned()),
        // A driver that declares no types sends a float as `100.0`, and that must not divide as 100 does.
        (Text, _) if to.is_integer() => word.parse::<i128>().ok().map(|it| it.to_string()),
        _ if to.is_integer() => whole_multiple(word, 1).map(|it| it.to_string()),
        (Text | Bool, Bool) => match &*word.to_ascii_lowercase() {
            "t" | "true" | "y" | "yes" | "on" | "1" => Some(true.to_string()),
            "f" | "false" | "n" | "no" | "off" | "0" => Some(false.to_string()),
            _ => None,
        },
        (Text | Bytea, Bytea) => hex::decode(text.strip_prefix("\\x")?)
            .ok()
            .map(|_| text.to_ascii_lowercase()),
        (Text, _) => {
            let time = WrittenTime::read(word)?;
            let is_all_kept = match to {
                Date => !time.has_time_of_day,
                _ => time.is_in_utc || to == Timestamptz,
            };
            is_all_kept.then(|| time.instant.0.to_string())
        }
        (_, Date) if from.is_time() => {
            let micros: i64 = text.parse().ok()?;
            Some((micros - micros.rem_euclid(MICROS_PER_DAY)).to_string())
        }
        // A result shows a time as its microseconds, so a client may send those back.
        _ if to.is_time() && to != Date && (from.is_time() || from.is_integer()) => {
            Some(text.to_owned())
        }
        _ => None,
    }
}

/// A numeral that is too large is refused, and does not become an infinity.
fn float(numeral: &str, number: f64) -> Option<String> {
    match number.is_finite() {
        false if numeral.contains(|it: char| it.is_ascii_digit()) => None,
        // The shortest digits of a large whole number, padded with zeros, would be another integer.
        true if number.fract() == 0.0 => Some(format!("{number:.0}")),
        _ => Some(number.to_string()),
    }
}

/// Whether the sizes after a type's name leave a value as it is. One that has yet to come may be left so.
fn fits(text: Option<&str>, ty: SqlType, sizes: &[u32]) -> bool {
    let Some(text) = text else { return true };
    let has_digits = |precision: u32, scale: u32| {
        let digits = whole_multiple(text, 10_i128.checked_pow(scale)?)?.unsigned_abs();
        Some(digits.checked_ilog10().is_none_or(|it| it < precision))
    };
    match (ty, sizes) {
        (_, []) | (SqlType::Float4 | SqlType::Float8, [1..=f64::MANTISSA_DIGITS]) => true,
        (SqlType::Numeric, &[precision]) => has_digits(precision, 0) == Some(true),
        (SqlType::Numeric, &[precision, scale]) => has_digits(precision, scale) == Some(true),
        (SqlType::Text, &[length]) => text.chars().count() <= length as usize,
        (SqlType::Timestamp | SqlType::Timestamptz, &[places @ ..=6]) => {
            (text.parse::<i64>()).is_ok_and(|it| it % 10_i64.pow(6 - places) == 0)
        }
        _ => false,
    }
}
