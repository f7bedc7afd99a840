//! Finds the row of totals that a spreadsheet often ends with. It may fit every column, and yet it is not data.
//!
//! A sum alone proves nothing, since the ids 1, 2 and 3 have one. So the caller is asked only about a row that has a
//! second sign too: a label, or nothing but sums and blanks. The last of 10, 20 and 30 may well be data, but the
//! very same file may end in a total. A row that an export wrote is never asked about.

use std::collections::BTreeMap;

use anyhow::{Error, Result, anyhow};
use reprise_types::{Field, Type};
use serde_json::Value;

use super::cells::without_option;

/// What spreadsheets and their users call such a row.
const LABELS: &str = "total,totals,totale,totali,totales,totalt,totaux,totaal,grand total,grand totals,subtotal,\
                      subtotals,sum,sums,summe,summen,summa,suma,gesamt,ergebnis,итог,итого,合计,汇总,合計,集計,합계,요약";

#[derive(Default)]
pub(super) struct Totals {
    /// What each column of numbers has added up to so far.
    sums: BTreeMap<usize, f64>,
    rows: u64,
    /// The line of the latest row, if that has only sums and blanks.
    suspect: Option<u64>,
}

impl Totals {
    /// Takes the next row's columns, each with its value and its cell.
    pub(super) fn check<'a>(
        &mut self,
        cells: impl Iterator<Item = (&'a Field, &'a Value, &'a str)>,
        is_data: bool,
        line: u64,
    ) -> Result<()> {
        let [
            mut has_data,
            mut has_label,
            mut lacks_text,
            mut has_more_than_id,
        ] = [false; 4];
        let mut has_sum = false;
        for (place, (column, value, cell)) in cells.enumerate() {
            let is_sum = number(value, &column.ty).is_some_and(|it| self.add(place, it));
            has_sum |= is_sum && !is_data;
            has_more_than_id |= is_sum && *value != self.rows + 1;
            has_data |= !is_sum && !cell.is_empty();
            has_label |= *without_option(&column.ty) == Type::String && is_label(cell);
            lacks_text |= column.ty == Type::String && cell.is_empty();
        }
        self.suspect = (has_sum && has_more_than_id && !has_data && self.rows > 1).then_some(line);
        self.rows += 1;
        match has_sum && has_label || self.suspect.is_some() && lacks_text {
            true => Err(refusal(line)),
            false => Ok(()),
        }
    }

    /// Follows the last row.
    pub(super) fn finish(&mut self) -> Result<()> {
        self.suspect.take().map(refusal).map_or(Ok(()), Err)
    }

    /// Says whether the number is the sum of those above it.
    fn add(&mut self, place: usize, number: f64) -> bool {
        let sum = self.sums.entry(place).or_default();
        let is_sum = (number - *sum).abs() < sum.abs() * 1e-9;
        *sum += number;
        is_sum
    }
}

fn refusal(line: u64) -> Error {
    anyhow!(
        "line {line} has the totals of the rows above it; remove it, or if it is data, add `--no-totals`"
    )
}

fn number(value: &Value, ty: &Type) -> Option<f64> {
    match (value, without_option(ty)) {
        (Value::String(text), Type::F32 | Type::F64) => text.parse().ok(),
        _ => value.as_f64(),
    }
}

pub(super) fn is_label(text: &str) -> bool {
    let text = text.trim_end_matches([':', '：', '.', ' ']).to_lowercase();
    LABELS.split(',').any(|it| it == text)
}
