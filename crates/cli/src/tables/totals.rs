//! Finds the row of totals that a spreadsheet often ends with. It may fit every column, and yet it is not data.
//!
//! A sum alone proves nothing, since the ids 1, 2 and 3 have one. So a row is refused only if it also has a cell that
//! no export has: a label, or a blank for text that cannot be null, without an apostrophe.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use reprise_types::{Field, Type};
use reprise_world::edit::STAMP_FIELD;
use serde_json::{Map, Value};

use super::cells::without_option;

/// What spreadsheets and their users call such a row.
const LABELS: &str = "total,totals,totale,totali,totales,totalt,totaux,totaal,grand total,grand totals,subtotal,\
                      subtotals,sum,sums,summe,summen,summa,suma,gesamt,ergebnis,итог,итого,合计,汇总,合計,集計,합계,요약";

#[derive(Default)]
pub(super) struct Totals {
    /// What each column of numbers has added up to so far.
    sums: BTreeMap<usize, f64>,
    rows: u64,
    /// The line of the latest row, if that has only sums and nulls.
    suspect: Option<u64>,
}

impl Totals {
    /// Takes the next row, and its cells after their columns. A row with a stamp was exported from a world, and so is data.
    pub(super) fn check<'a>(
        &mut self,
        row: &Map<String, Value>,
        cells: impl Iterator<Item = (&'a Field, &'a str)>,
        line: u64,
    ) -> Result<()> {
        let [mut has_sum, mut has_data, mut has_label, mut lacks_text] = [false; 4];
        let mut has_more_than_id = false;
        for (place, (column, cell)) in cells.enumerate() {
            let is_sum =
                number(&row[&column.name], &column.ty).is_some_and(|it| self.add(place, it));
            has_sum |= is_sum;
            has_more_than_id |= is_sum && row[&column.name] != self.rows + 1;
            has_data |= !is_sum && !cell.is_empty();
            has_label |= *without_option(&column.ty) == Type::String && is_label(cell);
            lacks_text |= column.ty == Type::String && cell.is_empty();
        }
        has_sum &= row.get(STAMP_FIELD).is_none_or(Value::is_null);
        self.suspect = (has_sum && has_more_than_id && !has_data && self.rows > 1).then_some(line);
        self.rows += 1;
        ensure!(
            !(has_sum && has_label || self.suspect.is_some() && lacks_text),
            "line {line} has the totals of the rows above it; remove it, or if it is data, put an apostrophe before its text"
        );
        Ok(())
    }

    /// Follows the last row.
    pub(super) fn finish(&mut self) {
        if let Some(line) = self.suspect.take() {
            eprintln!(
                "note: line {line} has only the totals of the rows above it, and is taken as data"
            );
        }
    }

    /// Returns whether the number is the sum of those above it.
    fn add(&mut self, place: usize, number: f64) -> bool {
        let sum = self.sums.entry(place).or_default();
        let is_sum = (number - *sum).abs() < sum.abs() * 1e-9;
        *sum += number;
        is_sum
    }
}

fn number(value: &Value, ty: &Type) -> Option<f64> {
    match without_option(ty) {
        Type::F32 | Type::F64 => value.as_str()?.parse().ok(),
        _ => value.as_f64(),
    }
}

pub(super) fn is_label(text: &str) -> bool {
    let text = text.trim_end_matches([':', '：', '.', ' ']).to_lowercase();
    LABELS.split(',').any(|it| it == text)
}
