//! Values as the cells of a spreadsheet have them.
//!
//! An empty cell is null, and a list or a struct is JSON. Text that a spreadsheet would run as a formula has
//! an apostrophe put before it, and so has empty text that might be taken for null.

use std::time::SystemTime;

use reprise_types::{Type, json};
use serde_json::Value;

/// What separates a number from its fraction.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Decimal {
    Point,
    Comma,
}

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
            Type::String if cell != word && self.spaces.is_none() && unescaped(cell) == cell => {
                return Err(format!("\"{cell:.40}\" has spaces around it; add `--spaces trim` or `--spaces keep`"));
            }
            Type::String => return Ok(unescaped(cell).into()),
            Type::Bytes => unescaped(word).into(),
            Type::Bool => match &*word.to_lowercase() {
                "true" | "t" | "yes" | "y" | "1" => true.into(),
                "false" | "f" | "no" | "n" | "0" => false.into(),
                _ => word.into(),
            },
            Type::F32 | Type::F64 => self.float(word)?.into(),
            Type::List(_) | Type::Struct(_) | Type::Enum(_) if word.starts_with(['[', '{']) => {
                serde_json::from_str(word).map_err(|problem| format!("it is not JSON: {problem}"))?
            }
            _ if *ty == Type::UNIT && word.is_empty() => Value::Null,
            Type::Identity | Type::List(_) | Type::Struct(_) | Type::Enum(_) => word.into(),
            Type::Timestamp => integer(word).or_else(|| time(word)).ok_or_else(|| {
                format!("expected microseconds, or a time in UTC such as 2027-01-31T09:00:00Z, but found {word:.40}")
            })?,
            _ => integer(word).ok_or_else(|| match word.contains(['e', 'E']) && word.replace(',', ".").parse::<f64>().is_ok() {
                true => format!("{word:.40} may have been rounded; format the column as a number with no exponent, and save it again"),
                false => format!("expected {ty}, in plain digits, but found \"{word:.40}\""),
            })?,
        };
        json::to_value(ty, &value).map(|_| value)
    }

    fn float(self, word: &str) -> Result<String, String> {
        let may_be_thousands = |mark| {
            word.trim_start_matches(['-', '+'])
                .split_once(mark)
                .is_some_and(|(whole, rest): (&str, &str)| {
                    (1..=3).contains(&whole.len()) && !whole.starts_with('0') && rest.len() == 3
                })
        };
        match self.decimal {
            None if may_be_thousands(',') || (self.has_semicolons && may_be_thousands('.')) => {
                Err(format!(
                    "{word} may have a fraction or thousands; if a fraction, add `--decimal comma` or `--decimal point`"
                ))
            }
            Some(Decimal::Comma) if word.contains('.') => {
                Err(format!("write {word:.40} without a mark for thousands"))
            }
            Some(Decimal::Point) => Ok(word.to_owned()),
            None | Some(Decimal::Comma) => Ok(word.replacen(',', ".", 1)),
        }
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

fn time(word: &str) -> Option<Value> {
    let since = humantime::parse_rfc3339(word)
        .ok()?
        .duration_since(SystemTime::UNIX_EPOCH)
        .ok()?;
    u64::try_from(since.as_micros()).ok().map(Value::from)
}

pub(super) fn write_cell(value: &Value, ty: &Type) -> String {
    let is_text =
        *ty == Type::String || matches!(ty, Type::Option(inner) if **inner == Type::String);
    match value {
        Value::Null => String::new(),
        Value::String(text) if (is_text || text.is_empty()) && needs_apostrophe(text) => {
            format!("'{text}")
        }
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

fn unescaped(cell: &str) -> &str {
    cell.strip_prefix('\'')
        .filter(|it| needs_apostrophe(it))
        .unwrap_or(cell)
}

fn needs_apostrophe(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.trim() != text || text.chars().next().is_none_or(|it| "=+-@".contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_never_a_formula_and_comes_back_as_it_was() {
        let (reader, ty) = (CellReader::default(), Type::Option(Box::new(Type::String)));
        for text in [
            None,
            Some(""),
            Some(" "),
            Some("'"),
            Some("=1+1"),
            Some("'=1"),
            Some("'tis"),
            Some("@x"),
        ] {
            let cell = write_cell(&text.into(), &ty);

            assert!(!cell.starts_with(['=', '@']));
            assert_eq!(reader.read(&cell, &ty), Ok(text.into()));
        }
    }
}
