//! Numbers with more digits than a spreadsheet keeps.
//!
//! An export without stamps leaves them as numbers, for other programs, and repeats them as text in [`MARKED_FIELD`]:
//! `'all: x=0.30000000000000004`. So an import can tell that a cell has been rounded. It cannot tell by whom, and asks.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use reprise_types::{Field, Type};
use serde_json::{Map, Value};

use super::cells::without_option;
use super::marks::MARKED_FIELD;

/// A spreadsheet keeps this many digits of a number.
const MOST_DIGITS: usize = 15;
/// It may save only those that it shows, as in `1.2346E+100`.
const FEWEST_DIGITS: usize = 5;
/// It shows only this many of a number that came with an exponent, as in `1.26E-06`.
const DIGITS_WITH_EXPONENT: usize = 3;
/// Cutting a number off after [`MOST_DIGITS`] changes it by less than this part of it.
const CUT_OFF: f64 = 2e-14;

/// What becomes of a number that has been rounded since its export.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Rounded {
    Restore,
    Keep,
}

pub(super) fn is_long(value: &Value, ty: &Type) -> bool {
    let Some(float) = value.as_f64().filter(|_| is_float(ty)) else {
        return integer(value).is_some_and(|it| last_place_kept(it) > 1);
    };
    !rounded(float, digits_kept(float, MOST_DIGITS)).is_some_and(|it| are_alike(it, float, ty))
}

/// The copies of a row's long numbers, for its cell under [`MARKED_FIELD`]. A space comes before each.
pub(super) fn copies(row: &Value, columns: &[Field]) -> String {
    let long = columns.iter().filter(|it| is_long(&row[&it.name], &it.ty));
    long.map(|it| format!(" {}={}", it.name, row[&it.name]))
        .collect()
}

/// Compares the numbers that were read from a line with its [`copies`].
pub(super) fn settle_rounded<'a>(
    row: &mut Map<String, Value>,
    columns: impl Iterator<Item = &'a Field>,
    marked_cell: &str,
    choice: Option<Rounded>,
    line: u64,
) -> Result<()> {
    let words = marked_cell.split_whitespace();
    let copies = BTreeMap::from_iter(words.filter_map(|it| it.split_once('=')));
    for Field { name, ty } in columns {
        let (Some(&exact), Some(value)) = (copies.get(&**name), row.get_mut(name)) else {
            continue;
        };
        let Some(restored) = before_rounding(value, exact, ty) else {
            continue;
        };
        let cell = value.as_str().map_or(value.to_string(), str::to_owned);
        match choice {
            Some(Rounded::Restore) => *value = restored,
            Some(Rounded::Keep) => {}
            None => bail!(
                "line {line}, column `{name}`: {cell:.40} was exported as {exact:.40}, and a spreadsheet may have rounded it; \
                 add `--rounded restore` or `--rounded keep`, or to keep only this one, remove `{name}={exact:.40}` from `{MARKED_FIELD}`"
            ),
        }
    }
    Ok(())
}

/// The copy as a value, if what was read is a rounding of it. A float is still text.
fn before_rounding(value: &Value, copy: &str, ty: &Type) -> Option<Value> {
    if is_float(ty) {
        let (found, exact) = (value.as_str()?.parse().ok()?, copy.parse().ok()?);
        return (!are_alike(found, exact, ty) && is_rounding(found, exact)).then(|| copy.into());
    }
    let restored = copy.parse().ok()?;
    let (found, exact) = (integer(value)?, integer(&restored)?);
    let place = last_place_kept(exact);
    (found != exact && found % place == 0 && (found - exact).abs() < place).then_some(restored)
}

fn integer(value: &Value) -> Option<i128> {
    value.as_number()?.as_i128()
}

/// What the last digit that a spreadsheet keeps of an integer is worth.
fn last_place_kept(integer: i128) -> i128 {
    let digits = integer
        .unsigned_abs()
        .checked_ilog10()
        .map_or(0, |it| it + 1);
    10_i128.pow(digits.saturating_sub(MOST_DIGITS as u32))
}

fn is_float(ty: &Type) -> bool {
    matches!(without_option(ty), Type::F32 | Type::F64)
}

/// Whether a column of that type stores the same for both.
fn are_alike(one: f64, other: f64, ty: &Type) -> bool {
    one == other || (*without_option(ty) == Type::F32 && one as f32 == other as f32)
}

/// A spreadsheet keeps fewer than usual if the export has written an exponent.
fn digits_kept(float: f64, usual: usize) -> usize {
    match Value::from(float).to_string().contains('e') {
        true => DIGITS_WITH_EXPONENT,
        false => usual,
    }
}

fn is_rounding(found: f64, exact: f64) -> bool {
    let is_cut_off = fits(found, MOST_DIGITS) && ((found - exact) / exact).abs() < CUT_OFF;
    let fewest = digits_kept(exact, FEWEST_DIGITS);
    let rounds_to_it = |float| (fewest..=MOST_DIGITS).any(|it| rounded(float, it) == Some(found));
    // A spreadsheet rounds a last 5 up, even if the float lies just below it.
    let above = exact * (1.0 + CUT_OFF);
    is_cut_off || rounds_to_it(exact) || rounds_to_it(above)
}

fn fits(float: f64, digits: usize) -> bool {
    rounded(float, digits) == Some(float)
}

fn rounded(float: f64, digits: usize) -> Option<f64> {
    format!("{float:.*e}", digits - 1).parse().ok()
}
