//! Text that a spreadsheet may change although nobody edits it, and that no mark protects.
//!
//! A spreadsheet drops control characters and cuts long text. So an export notes how much of those a cell has, after its
//! stamp or in [`MARKED_FIELD`](super::marks::MARKED_FIELD): `name:controls=2`. An import refuses a cell that has less.
//!
//! It also makes dates of text that has lost its mark in an edit, and saves them in digits. Every export has marked
//! text of that form. So an import refuses such a date if it has no mark, in a row that was exported.

use anyhow::{Result, bail, ensure};
use reprise_types::{Field, Type};
use serde_json::{Map, Value};

use super::cells::without_option;
use super::marks::{CURLED, is_converted};

/// Excel cuts a cell soon after this many UTF-16 units.
const LONGEST: usize = 32_000;
const ADVICE: &str = "if it is meant so, add `--trust-text`";

/// Something that a spreadsheet may leave less of.
struct Measure {
    /// What a note calls it.
    key: &'static str,
    unit: &'static str,
    /// It is noted above this.
    safe: usize,
    of: fn(&str) -> usize,
}

const MEASURES: [Measure; 2] = [
    Measure {
        key: "controls",
        unit: "carriage returns, tabs or other control characters",
        safe: 0,
        of: |text| {
            text.matches(|it: char| it.is_control() && it != '\n')
                .count()
        },
    },
    Measure {
        key: "length",
        unit: "characters",
        safe: LONGEST,
        of: |text| text.encode_utf16().count(),
    },
];

/// What an export notes of a row's text. A space comes before each note.
pub(super) fn notes(row: &Value, columns: &[Field]) -> String {
    let mut notes = String::new();
    for Field { name, .. } in columns {
        for Measure { key, safe, of, .. } in &MEASURES {
            let amount = row[name].as_str().map(of).filter(|it| it > safe);
            notes.extend(amount.map(|it| format!(" {name}:{key}={it}")));
        }
    }
    notes
}

/// Checks the cells of a row that was exported with these [`notes`]. `row` is what they were read as.
pub(super) fn check_text<'a>(
    row: &Map<String, Value>,
    cells: impl Iterator<Item = (&'a Field, &'a str)>,
    notes: &str,
    line: u64,
) -> Result<()> {
    for (column @ Field { name, .. }, cell) in cells {
        ensure!(
            !(is_text(column) && is_saved_date(cell)),
            "line {line}, column `{name}`: {cell:.40} may be a date that a spreadsheet has made of text; \
             open the original with that column as text, or {ADVICE}"
        );
        for note in notes.split_whitespace() {
            let Some((Measure { unit, of, .. }, exported)) = read_note(note, name) else {
                continue;
            };
            let found = row[name].as_str().map_or(0, of);
            ensure!(
                found >= exported,
                "line {line}, column `{name}`: it was exported with {exported} {unit} and has {found}, as when a \
                 spreadsheet has saved it; edit such text as JSON, or {ADVICE}"
            );
        }
    }
    Ok(())
}

/// Checks the cells of a row that was exported with all its text marked.
pub(super) fn check_marks<'a>(
    mut cells: impl Iterator<Item = (&'a Field, &'a str)>,
    line: u64,
) -> Result<()> {
    match cells.find(|it| is_text(it.0) && it.1.starts_with(CURLED)) {
        Some((Field { name, .. }, cell)) => bail!(
            "line {line}, column `{name}`: {cell:.40} may begin with a mark that an editor has curled; \
             make that a plain apostrophe, or {ADVICE}"
        ),
        None => Ok(()),
    }
}

fn read_note(note: &str, column: &str) -> Option<(&'static Measure, usize)> {
    let (key, amount) = (note.strip_prefix(column)?.strip_prefix(':')?).split_once('=')?;
    Some((
        MEASURES.iter().find(|it| it.key == key)?,
        amount.parse().ok()?,
    ))
}

fn is_text(column: &Field) -> bool {
    *without_option(&column.ty) == Type::String
}

/// A date or a time has three numbers or more.
fn is_saved_date(cell: &str) -> bool {
    let numbers = cell.split(|it: char| !it.is_numeric());
    cell.starts_with(char::is_numeric)
        && !cell.contains(',')
        && numbers.filter(|it| !it.is_empty()).count() >= 3
        && is_converted(&cell.to_lowercase())
}
