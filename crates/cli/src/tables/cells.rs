//! Values as the cells of a spreadsheet have them.
//!
//! An empty cell is null, and a list or a struct is JSON. Whatever a spreadsheet would change is [marked](super::marks).

use reprise_query::read_time;
use reprise_types::{Type, json};
use serde_json::Value;

use super::decimals::{Decimal, with_point};
use super::marks::{BREAKS, NULL_ROW, is_spoiled, marked, marked_inside, unmarked};

/// A spreadsheet keeps this many digits of a number.
const SPREADSHEET_DIGITS: usize = 15;

/// What becomes of spaces around a text.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Spaces {
    Trim,
    Keep,
}

/// Settles what a CSV file can leave in doubt.
#[derive(Clone, Copy, Default, clap::Args)]
pub(super) struct CellReader {
    /// In CSV, what comes before a number's fraction. It is needed only for one such as 1,250
    #[arg(long)]
    pub(super) decimal: Option<Decimal>,
    /// In CSV, what to do with spaces around a text. It is needed only if a text has some
    #[arg(long)]
    pub(super) spaces: Option<Spaces>,
    /// Whether the file comes from where a point may mark thousands.
    #[arg(skip)]
    pub(super) has_semicolons: bool,
    /// Whether rows are written before the rest of the file has been read.
    #[arg(skip)]
    pub(super) is_piecemeal: bool,
}

impl CellReader {
    /// The cell as JSON, if it is a value of this type.
    pub(super) fn read(self, cell: &str, ty: &Type) -> Result<Value, String> {
        let word = cell.trim();
        let cell = if self.spaces == Some(Spaces::Trim) {
            word
        } else {
            cell
        };
        let value = match ty {
            Type::Option(inner) if cell.is_empty() || (word.is_empty() && **inner != Type::String) => return Ok(Value::Null),
            Type::Option(inner) => return self.read(cell, inner),
            Type::String if cell != word && self.spaces.is_none() && unmarked(cell) == cell => {
                return Err(format!("\"{cell:.40}\" has spaces around it; add `--spaces trim` or `--spaces keep`"));
            }
            Type::String if is_spoiled(cell) => {
                return Err(format!(
                    "{cell:.40} is what a spreadsheet leaves of a long number or a formula; if it is the text itself, put an apostrophe before it"
                ));
            }
            Type::String => return Ok(unmarked(cell).into()),
            Type::Bytes | Type::Identity => unmarked(word).into(),
            Type::Bool => match &*word.to_lowercase() {
                "true" | "t" | "yes" | "y" | "1" => true.into(),
                "false" | "f" | "no" | "n" | "0" => false.into(),
                _ => word.into(),
            },
            Type::F32 | Type::F64 => with_point(unmarked(word), self.decimal, self.has_semicolons)?.into(),
            Type::List(_) | Type::Struct(_) | Type::Enum(_) if word.starts_with(['[', '{']) => {
                serde_json::from_str(word).map_err(|problem| format!("it is not JSON: {problem}"))?
            }
            _ if *ty == Type::UNIT && word.is_empty() => Value::Null,
            Type::List(_) | Type::Struct(_) | Type::Enum(_) => word.into(),
            Type::Timestamp => integer(word).or_else(|| Some(read_time(word).filter(|_| has_zone(word))?.0.into())).ok_or_else(|| {
                format!("expected microseconds, or a time in UTC such as 2027-01-31T09:00:00Z, but found {word:.40}")
            })?,
            _ => integer(word).ok_or_else(|| match word.contains(['e', 'E']) && word.replace(',', ".").parse::<f64>().is_ok() {
                true => format!("{word:.40} may have been rounded; open the original file with that column as text, and save it again"),
                false => format!("expected {ty}, in plain digits, but found \"{word:.40}\""),
            })?,
        };
        json::to_value(ty, &value).map(|_| value)
    }
}

/// `5.0` is whole, as pandas writes it in a column with nulls. `5.000` may be five thousand.
fn integer(word: &str) -> Option<Value> {
    if let Some((significand, exponent)) = word.split_once(['e', 'E']) {
        return serde_json::Number::from_i128(scientific(significand, exponent.parse().ok()?)?)
            .map(Value::from);
    }
    let digits = word
        .strip_suffix(".0")
        .or(word.strip_suffix(".00"))
        .unwrap_or(word);
    serde_json::Number::from_i128(digits.parse().ok()?).map(Value::from)
}

/// A number with an exponent is taken if it shows all its digits, as `1.25E+02` does, or is as round as `1e+05`.
/// A spreadsheet writes any number of twelve digits so, having rounded it, and `7.65612E+16` is then someone else's id.
fn scientific(significand: &str, exponent: u32) -> Option<i128> {
    let (whole, fraction) = significand
        .split_once(['.', ','])
        .unwrap_or((significand, ""));
    let (digits, places) = (
        format!("{whole}{fraction}").parse::<i128>().ok()?,
        fraction.len() as u32,
    );
    match places.checked_sub(exponent) {
        Some(spare) => 10_i128
            .checked_pow(spare)
            .filter(|it| digits % it == 0)
            .map(|it| digits / it)
            .filter(|it| it.abs() < 1 << 53),
        None if places == 0 && exponent < 11 => digits.checked_mul(10_i128.pow(exponent)),
        None => None,
    }
}

/// A spreadsheet shows a time without one in its owner's zone, which the file does not name.
fn has_zone(time: &str) -> bool {
    time.split_once(':')
        .is_some_and(|it| it.1.contains(['Z', '+', '-']))
}

pub(super) fn without_option(ty: &Type) -> &Type {
    match ty {
        Type::Option(inner) => inner,
        _ => ty,
    }
}

/// A line of CSV, without its ending. One that `is_stamped` is meant to be imported again, and not to be read by
/// other programs, so its long floats are marked too.
pub(super) fn write_record<'a>(
    values: impl Iterator<Item = (&'a Value, &'a Type)>,
    is_stamped: bool,
) -> String {
    let mut cells = Vec::from_iter(
        values.map(|(value, ty)| quoted(marked_inside(&write_cell(value, ty, is_stamped)))),
    );
    if cells.iter().all(String::is_empty) {
        NULL_ROW.clone_into(&mut cells[0]);
    }
    cells.join(",")
}

fn write_cell(value: &Value, ty: &Type, is_stamped: bool) -> String {
    let is_long = |float: f64| format!("{float:.*e}", SPREADSHEET_DIGITS - 1).parse() != Ok(float);
    match (value, without_option(ty)) {
        (Value::Null, _) => String::new(),
        (Value::String(text), Type::String | Type::Bytes | Type::Identity) => marked(text),
        (Value::String(text), _) => text.clone(),
        (_, Type::F64) if is_stamped && value.as_f64().is_some_and(is_long) => format!("'{value}"),
        _ => value.to_string(),
    }
}

/// The library's writer looks out for only one separator, and a spreadsheet may split at several.
fn quoted(cell: String) -> String {
    match cell.contains(BREAKS) || cell.contains([',', '"']) {
        true => format!("\"{}\"", cell.replace('"', "\"\"")),
        false => cell,
    }
}
