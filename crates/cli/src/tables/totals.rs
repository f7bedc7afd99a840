//! Finds the row of totals that a spreadsheet often ends with. It may fit every column, and yet it is not data.

use std::collections::BTreeMap;

use reprise_types::{Field, Type};
use reprise_world::edit::STAMP_FIELD;
use serde_json::{Map, Value};

/// How spreadsheets and their users begin the label of such a row.
const LABELS: &str =
    "total,grand total,subtotal,sum,gesamt,ergebnis,totaal,итог,合计,汇总,合計,集計,합계,요약";

/// What each column of numbers has added up to so far.
#[derive(Default)]
pub(super) struct Totals(BTreeMap<usize, f64>);

impl Totals {
    /// Takes the next row, and returns whether it has both such a label and the sum of a column.
    /// A row with a stamp was exported from a world, and so is data.
    pub(super) fn are_in(&mut self, row: &Map<String, Value>, header: &[Option<Field>]) -> bool {
        let mut has_sum = false;
        for (place, column) in header.iter().flatten().enumerate() {
            if let Some(number) = number(&row[&column.name], &column.ty) {
                let sum = self.0.entry(place).or_default();
                has_sum |= (number - *sum).abs() < sum.abs() * 1e-9;
                *sum += number;
            }
        }
        has_sum
            && row.get(STAMP_FIELD).is_none_or(Value::is_null)
            && row.values().filter_map(Value::as_str).any(is_label)
    }
}

fn number(value: &Value, ty: &Type) -> Option<f64> {
    match ty {
        Type::Option(inner) => number(value, inner),
        Type::F32 | Type::F64 => value.as_str()?.parse().ok(),
        _ => value.as_f64(),
    }
}

/// A label may have an ending of two letters, as `Totals:` and `Summe` do.
fn is_label(text: &str) -> bool {
    let text = text.trim().to_lowercase();
    let mut endings = LABELS.split(',').filter_map(|it| text.strip_prefix(it));
    endings.any(|it| it.chars().count() <= 2)
}
