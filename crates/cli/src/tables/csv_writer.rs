//! Writes rows as CSV that a spreadsheet leaves alone, and that an import reads back with no options.

use anyhow::Result;
use reprise_types::{Field, Type};
use reprise_world::edit::STAMP_FIELD;
use serde_json::Value;

use super::cells::without_option;
use super::fragile_text::{may_become_date, notes};
use super::long_numbers::{has_long, is_long, marked_cell};
use super::marks::{BREAKS, MARKED_FIELD, NULL_ROW, marked, marked_inside, text_of};
use super::totals::Totals;

/// Gives `emit` the header and then each record, without their endings. Rows that have no stamps are read twice.
pub(super) fn write_csv<Rows: Iterator<Item = Result<Value>>>(
    columns: &[Field],
    rows: impl Fn() -> Rows,
    mut emit: impl FnMut(String) -> Result<()>,
) -> Result<()> {
    let mut names = Vec::from_iter(columns.iter().map(|it| &*it.name));
    let is_stamped = names.contains(&STAMP_FIELD);
    let says_marked = !is_stamped && would_be_in_doubt(columns, rows())?;
    names.extend(says_marked.then_some(MARKED_FIELD));
    emit(names.join(","))?;
    for row in rows() {
        let row = row?;
        let mut cells = cells_of(&row, columns, is_stamped);
        if cells.iter().all(String::is_empty) {
            NULL_ROW.clone_into(&mut cells[0]);
        }
        cells.extend(says_marked.then(|| marked_cell(&row, columns) + &notes(&row, columns)));
        emit(Vec::from_iter(cells.into_iter().map(quoted)).join(","))?;
    }
    Ok(())
}

/// Whether an import would ask about an apostrophe, take a row for totals, or miss that a spreadsheet has changed a value.
fn would_be_in_doubt(columns: &[Field], rows: impl Iterator<Item = Result<Value>>) -> Result<bool> {
    let mut totals = Totals::default();
    for row in rows {
        let row = row?;
        let cells = cells_of(&row, columns, false);
        let named = (columns.iter().zip(&cells)).map(|(it, cell)| (it, &row[&it.name], &**cell));
        if totals.check(named, false, 0).is_err()
            || has_long(&row, columns)
            || !notes(&row, columns).is_empty()
            || may_become_date(&row, columns)
            || cells.iter().any(|it| text_of(it, None).is_err())
        {
            return Ok(true);
        }
    }
    Ok(totals.suspects_last_row())
}

/// A row that `is_stamped` is meant to be imported again, and not to be read by other programs, so its long numbers are
/// marked too.
pub(super) fn cells_of(row: &Value, columns: &[Field], is_stamped: bool) -> Vec<String> {
    let cell = |Field { name, ty }: &Field| match (&row[name], without_option(ty)) {
        (Value::Null, _) => String::new(),
        (Value::String(stamp), _) if name == STAMP_FIELD => {
            format!("'{stamp}{}", notes(row, columns))
        }
        (Value::String(text), Type::String | Type::Bytes | Type::Identity) => marked(text),
        (Value::String(text), _) => text.clone(),
        (value, _) if is_stamped && is_long(value, ty) => {
            format!("'{value}")
        }
        (Value::Number(float), Type::F32 | Type::F64) => unlike_thousands(float.to_string()),
        (value, _) => value.to_string(),
    };
    columns.iter().map(|it| marked_inside(&cell(it))).collect()
}

/// Where a point marks thousands, a spreadsheet reads `0.125` as 125. It leaves `0.1250` alone.
fn unlike_thousands(mut float: String) -> String {
    let end = float.find('e').unwrap_or(float.len());
    if float.find('.').is_some_and(|point| end - point == 4) {
        float.insert(end, '0');
    }
    float
}

/// The library's writer looks out for only one separator, and a spreadsheet may split at several.
fn quoted(cell: String) -> String {
    match cell.contains(BREAKS) || cell.contains([',', '"']) {
        true => format!("\"{}\"", cell.replace('"', "\"\"")),
        false => cell,
    }
}
