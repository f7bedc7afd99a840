//! What a constant means once it meets a column's type.

use std::cmp::Ordering;
use std::str::FromStr;

use reprise_types::{Error, Field, Identity, Type};

use super::{Cut, Datum, is_comparable, without_option};
use crate::bad_query;
use crate::sql::{Floor, Literal};

/// The cuts just before and just after `literal`, among the values of `field`. They are the same
/// cut for a number that the column cannot hold, so `level < 300` is true of every `u8`.
pub(super) fn locate(
    literal: &Literal,
    field: &Field,
    viewer: Identity,
) -> Result<[Cut; 2], Error> {
    let ty = without_option(&field.ty);
    let span = match (integer_range(ty), literal, literal.sql_type()) {
        (.., Some(own)) if !own.suits(ty) => None,
        // Until its argument comes, any place will do.
        _ if literal.is_awaited() => {
            (is_comparable(ty) || matches!(ty, Type::Enum(_))).then_some([Cut::FIRST; 2])
        }
        (Some(range), _, Some(own)) if own.is_number() => {
            let floor = literal.text().and_then(|it| Floor::of(it, 1));
            floor.map(|it| match locate_integer(it.integer, range) {
                [_, after] if !it.is_exact => [after.clone(), after],
                around => around,
            })
        }
        (Some(range), Literal::Number(_) | Literal::Given(_), _) => {
            (literal.text().and_then(whole_number)).map(|number| locate_integer(number, range))
        }
        _ => datum(literal, ty, viewer).map(|datum| locate_datum(datum, literal, ty)),
    };
    span.ok_or_else(|| {
        let (Field { name, ty }, advice) = (field, advice(ty));
        bad_query(format!(
            "`{name}` is of type {ty}, and {literal} is not; {advice}"
        ))
    })
}

pub(crate) fn integer_range(ty: &Type) -> Option<(i128, i128)> {
    let values = || ty.number_bytes().map(|bytes| 1 << (8 * bytes));
    match ty {
        Type::U8 | Type::U16 | Type::U32 | Type::U64 | Type::Duration => Some((0, values()? - 1)),
        Type::I8 | Type::I16 | Type::I32 | Type::I64 | Type::Timestamp => {
            Some((-values()? / 2, values()? / 2 - 1))
        }
        _ => None,
    }
}

/// One with too many digits is beyond every column's range.
pub(crate) fn whole_number(text: &str) -> Option<i128> {
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let beyond = if text.starts_with('-') {
        i128::MIN
    } else {
        i128::MAX
    };
    (!digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit()))
        .then(|| text.parse().unwrap_or(beyond))
}

/// A number that its float cannot hold lies just to one side of what it is read as.
fn locate_datum(datum: Datum<'static>, literal: &Literal, ty: &Type) -> [Cut; 2] {
    let [before, after] = Cut::around(datum);
    match side_of_float(literal, ty) {
        Some(Ordering::Less) => [before.clone(), before],
        Some(Ordering::Greater) => [after.clone(), after],
        Some(Ordering::Equal) | None => [before, after],
    }
}

/// Fails as a query does if `field` cannot be compared with `literal`.
pub(crate) fn check_literal(literal: &Literal, field: &Field) -> Result<(), Error> {
    locate(literal, field, Identity::OWNER).map(drop)
}

/// A float that lies among a column's values where a query puts the literal, which has this text.
pub(crate) fn compared_float(literal: &Literal, text: &str, ty: &Type) -> Option<f64> {
    let side = side_of_float(literal, ty).unwrap_or(Ordering::Equal);
    if *ty == Type::F64 {
        return text.parse().ok().filter(|_| side.is_eq());
    }
    let read = f64::from(f32::from_str(text).ok()?);
    Some(match side {
        Ordering::Less => read.next_down(),
        Ordering::Equal => read,
        Ordering::Greater => read.next_up(),
    })
}

/// How a numeral compares with the float that it is read as.
fn side_of_float(literal: &Literal, ty: &Type) -> Option<Ordering> {
    let text = literal.text()?;
    let read: f64 = match ty {
        Type::F32 => f32::from_str(text).ok()?.into(),
        Type::F64 => text.parse().ok()?,
        _ => return None,
    };
    let wide: f64 = text.parse().ok()?;
    let significand = text.split(['e', 'E']).next()?;
    match literal {
        _ if !significand.contains(|it| ('1'..='9').contains(&it)) => None,
        _ if read.is_infinite() => 0.0.partial_cmp(&read),
        _ if read == 0.0 => read.signum().partial_cmp(&0.0),
        Literal::Number(_) if !stands_for(wide, read as f32) => wide.partial_cmp(&read),
        _ => None,
    }
}

/// Whether `number` is `float` to as many digits as it has. An `f32` is shown as 0.1, which it is not
/// quite, and what is shown must find it.
fn stands_for(number: f64, float: f32) -> bool {
    let shortest = format!("{number:e}");
    let significand = shortest.bytes().take_while(|&it| it != b'e');
    let decimals = significand.filter(u8::is_ascii_digit).count() - 1;
    shortest == format!("{float:e}") || shortest == format!("{:.decimals$e}", f64::from(float))
}

pub(super) fn locate_integer(number: i128, (least, most): (i128, i128)) -> [Cut; 2] {
    match number {
        _ if number < least => [Cut::FIRST; 2],
        _ if number > most => [Cut::LAST; 2],
        // Flipping the sign bit, as packing does, counts from the least value.
        _ => Cut::around(Datum::Number(number.abs_diff(least))),
    }
}

fn datum(literal: &Literal, ty: &Type, viewer: Identity) -> Option<Datum<'static>> {
    use Literal::{Caller, Given, Hex, Number, Text};
    let text = literal.text();
    Some(match (ty, literal) {
        (Type::Bool, _) => Datum::Number(literal.flag()?.into()),
        (Type::F32, Number(_) | Text(_) | Given(_)) => {
            Datum::float(f32::from_str(text?).ok()?.into())
        }
        (Type::F64, Number(_) | Text(_) | Given(_)) => Datum::float(text?.parse().ok()?),
        (Type::String, Text(_) | Given(_)) => Datum::Bytes(text?.as_bytes().to_vec().into()),
        (Type::Bytes, Hex(_) | Text(_) | Given(_)) => {
            Datum::Bytes(hex::decode(literal.hex_digits()?).ok()?.into())
        }
        (Type::Identity, Hex(_) | Text(_) | Given(_)) => {
            Datum::Number(Identity::parse(literal.hex_digits()?)?.0)
        }
        (Type::Identity, Caller) => Datum::Number(viewer.0),
        (Type::Enum(variants), Text(_) | Given(_)) => {
            Datum::Number(variants.iter().position(|it| Some(&*it.name) == text)? as u128)
        }
        _ => return None,
    })
}

fn advice(ty: &Type) -> &'static str {
    match ty {
        Type::Bool => "write TRUE or FALSE",
        Type::F32 | Type::F64 => "write a number",
        Type::String => "write text in single quotes",
        Type::Bytes => "write pairs of hexadecimal digits, as in 0x01ff",
        Type::Identity => "write :caller, or 0x and 32 hexadecimal digits",
        Type::Timestamp | Type::Duration => "write a whole number of microseconds",
        Type::Enum(_) => "write a variant's name in single quotes",
        Type::List(_) | Type::Struct(_) => "lists and structs cannot be compared",
        _ => "write a whole number",
    }
}
