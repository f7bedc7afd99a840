//! Values as the cells of a spreadsheet have them.
//!
//! An empty cell is null, and a list or a struct is JSON. Whatever a spreadsheet would change is [marked](super::marks).

use reprise_query::read_time;
use reprise_types::{Type, json};
use serde_json::Value;

use super::decimals::{Decimal, with_point};
use super::long_numbers::Rounded;
use super::marks::{Apostrophes, is_formula_error, is_spoiled, text_of, unmarked};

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
    /// In CSV, what to do with an apostrophe that begins a text, as in '007. It is needed only if the file does not say
    #[arg(long)]
    pub(super) apostrophes: Option<Apostrophes>,
    /// In CSV, what to do with a number that has been rounded since a plain export. It is needed only if one has
    #[arg(long)]
    pub(super) rounded: Option<Rounded>,
    /// In CSV, take text as it is, even if a spreadsheet seems to have cut it or made a date of it
    #[arg(long)]
    pub(super) trust_text: bool,
    /// In CSV, take every row as data, even one that looks like the totals of those above it
    #[arg(long)]
    pub(super) no_totals: bool,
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
        // An earlier export left such text unmarked, and has no way to mark it.
        let marks_errors = self.apostrophes != Some(Apostrophes::RemoveListed);
        let value = match ty {
            Type::Option(inner) if cell.is_empty() || (word.is_empty() && **inner != Type::String) => return Ok(Value::Null),
            Type::Option(inner) => return self.read(cell, inner),
            Type::String if cell != word && self.spaces.is_none() && unmarked(cell) == cell => {
                return Err(format!("\"{cell:.40}\" has spaces around it; add `--spaces trim` or `--spaces keep`"));
            }
            Type::String if is_spoiled(cell) || marks_errors && is_formula_error(cell) => {
                return Err(format!(
                    "{cell:.40} is what a spreadsheet leaves of a long number or a formula; if it is the text itself, put an apostrophe before it and add `--apostrophes remove`"
                ));
            }
            Type::String => return text_of(cell, self.apostrophes).map(Value::from),
            Type::Bytes | Type::Identity => unmarked(word).into(),
            Type::Bool => match &*word.to_lowercase() {
                "true" | "t" | "yes" | "y" | "1" => true.into(),
                "false" | "f" | "no" | "n" | "0" => false.into(),
                _ => word.into(),
            },
            Type::F32 | Type::F64 => with_point(unmarked(word), self.decimal, self.has_semicolons)?.into(),
            Type::List(_) | Type::Struct(_) | Type::Enum(_) if word.starts_with(['[', '{']) => {
                json::parse(text_of(word, self.apostrophes)?)?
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
    let word = unmarked(word);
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
