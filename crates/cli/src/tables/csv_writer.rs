//! Writes rows as CSV that a spreadsheet leaves alone, and that an import reads back with no options.

use anyhow::Result;
use reprise_types::{Field, Type};
use reprise_world::edit::STAMP_FIELD;
use serde_json::Value;

use super::cells::without_option;
use super::fragile_text::notes;
use super::long_numbers::{copies, is_long};
use super::marks::{ALL_MARKED, BREAKS, MARKED_FIELD, NULL_ROW, marked_inside};

/// Gives `emit` the header and then each record, without their endings. Every record says that it was exported, so
/// that an import has nothing to guess about it.
pub(super) fn write_csv(
    columns: &[Field],
    rows: impl Iterator<Item = Result<Value>>,
    mut emit: impl FnMut(String) -> Result<()>,
) -> Result<()> {
    let mut names = Vec::from_iter(columns.iter().map(|it| &*it.name));
    let is_stamped = names.contains(&STAMP_FIELD);
    names.extend((!is_stamped).then_some(MARKED_FIELD));
    emit(names.join(","))?;
    for row in rows {
        let row = row?;
        let mut cells = cells_of(&row, columns, is_stamped);
        if cells.iter().all(String::is_empty) {
            NULL_ROW.clone_into(&mut cells[0]);
        }
        if !is_stamped {
            let (copies, notes) = (copies(&row, columns), notes(&row, columns));
            cells.push(format!("'{ALL_MARKED}{copies}{notes}"));
        }
        emit(Vec::from_iter(cells.into_iter().map(quoted)).join(","))?;
    }
    Ok(())
}

/// A row that `is_stamped` is meant to be imported again, and not to be read by other programs, so its long numbers are
/// marked too.
pub(super) fn cells_of(row: &Value, columns: &[Field], is_stamped: bool) -> Vec<String> {
    let cell = |Field { name, ty }: &Field| match (&row[name], without_option(ty)) {
        (Value::Null, _) => String::new(),
        (Value::String(stamp), _) if name == STAMP_FIELD => {
            format!("'{ALL_MARKED}{stamp}{}", notes(row, columns))
        }
        (Value::String(text), Type::String | Type::Bytes | Type::Identity) => format!("'{text}"),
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
