//! Finds the row of totals that a spreadsheet often ends with. It may fit every column, and yet it is not data.
//!
//! A sum alone proves nothing, since the ids 1, 2 and 3 have one. So the caller is asked only about a row that has a
//! second sign too, and never about one that an export wrote.

use std::collections::BTreeMap;

use anyhow::{Error, Result, anyhow};
use reprise_types::{Field, Type};
use serde_json::Value;

use super::cells::without_option;

/// What spreadsheets and their users call such a row.
const LABELS: &str = "total,totals,totale,totali,totales,totalt,totaux,totaal,grand total,grand totals,subtotal,\
                      subtotals,sum,sums,summe,summen,summa,suma,gesamt,ergebnis,итог,итого,合计,汇总,合計,集計,합계,요약";

/// The sum of fewer numbers than this is also the next of a series, as in 10, 20, 30.
const TELLING_TERMS: u64 = 3;
/// Shorter sums tell only if so many columns have one that is not.
const TELLING_SUMS: usize = 2;

#[derive(Default)]
pub(super) struct Totals {
    /// What each column of numbers has added up to so far.
    sums: BTreeMap<usize, Sum>,
    rows: u64,
    /// The latest row, if that has only sums and blanks.
    suspect: Option<Suspect>,
}

#[derive(Default)]
struct Sum {
    value: f64,
    /// How many numbers other than zero went into it.
    terms: u64,
    /// The first of those.
    first: f64,
}

impl Sum {
    /// For three numbers whose last is the sum of the others: whether they are as 1, 2 and 3 are.
    fn is_series_of_three(&self) -> bool {
        (self.value - 6.0 * self.first).abs() < self.value.abs() * 1e-9
    }
}

struct Suspect {
    line: u64,
    /// Whether data would hardly come out so by chance.
    is_likely: bool,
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
        let (mut most_terms, mut width, mut uneven_sums) = (None, 0, 0);
        for (place, (column, value, cell)) in cells.enumerate() {
            let terms = number(value, &column.ty).and_then(|it| self.add(place, it));
            (most_terms, width) = (most_terms.max(terms), place + 1);
            uneven_sums += usize::from(terms == Some(2) && !self.sums[&place].is_series_of_three());
            has_more_than_id |= terms.is_some() && *value != self.rows + 1;
            has_data |= terms.is_none() && !cell.is_empty();
            has_label |= *without_option(&column.ty) == Type::String && is_label(cell);
            lacks_text |= column.ty == Type::String && cell.is_empty();
        }
        let has_sum = most_terms.is_some() && !is_data;
        let is_likely =
            most_terms >= Some(TELLING_TERMS) && width > 1 || uneven_sums >= TELLING_SUMS;
        self.suspect = (has_sum && has_more_than_id && !has_data && self.rows > 1)
            .then_some(Suspect { line, is_likely });
        self.rows += 1;
        match has_sum && has_label || self.suspect.is_some() && lacks_text {
            true => Err(refusal(line)),
            false => Ok(()),
        }
    }

    pub(super) fn suspects_last_row(&self) -> bool {
        self.suspect.as_ref().is_some_and(|it| it.is_likely)
    }

    /// Follows the last row.
    pub(super) fn finish(&mut self) -> Result<()> {
        match self.suspect.take() {
            Some(Suspect {
                line,
                is_likely: true,
            }) => return Err(refusal(line)),
            Some(Suspect { line, .. }) => eprintln!(
                "note: line {line} has only the totals of the rows above it, and is taken as data"
            ),
            None => {}
        }
        Ok(())
    }

    /// If the number is the sum of those above it, returns how many terms that has.
    fn add(&mut self, place: usize, number: f64) -> Option<u64> {
        let sum = self.sums.entry(place).or_default();
        let terms = ((number - sum.value).abs() < sum.value.abs() * 1e-9).then_some(sum.terms);
        if sum.terms == 0 {
            sum.first = number;
        }
        sum.value += number;
        sum.terms += u64::from(number != 0.0);
        terms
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
