//! Reads CSV with a header, as spreadsheets save it. The header shows which separator the file has.

use std::io::{self, BufRead, Cursor, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ByteRecord, ReaderBuilder};
use reprise_types::{Field, Type};
use reprise_world::edit::STAMP_FIELD;
use serde_json::{Map, Value};

use super::cells::{CellReader, Spaces};
use super::reader::Rows;
use super::totals::Totals;

const SEPARATORS: [u8; 4] = *b"|\t;,";
/// How far into a file its header must have come.
const HEADER_BYTES: u64 = 64 << 10;
/// Follows the file. The library takes a quote that is never closed to run to the end, and so to swallow this.
const END: &[u8] = b"\n\xff\n";

pub(super) fn csv_rows(
    mut text: impl BufRead + 'static,
    columns: &[Field],
    reader: CellReader,
) -> Result<Rows> {
    let columns = [
        columns,
        &[Field::new(
            STAMP_FIELD,
            Type::Option(Box::new(Type::String)),
        )],
    ]
    .concat();
    let mut start = Vec::new();
    text.by_ref().take(HEADER_BYTES).read_to_end(&mut start)?;
    let merit = |separator: &u8| names_found(Records::new(&start[..], *separator), &columns);
    let separator = SEPARATORS
        .into_iter()
        .max_by_key(merit)
        .expect("there are some");

    let mut records = Records::new(Cursor::new(start).chain(text), separator);
    let names = loop {
        let cells = records
            .next()?
            .context("the file has no header that names the table's columns")?;
        let mut filled = cells.iter().filter(|it| !it.trim().is_empty());
        let is_title = filled.clone().count() == 1 && filled.all(|it| find(&columns, it).is_none());
        if !is_title {
            break cells;
        }
    };
    let header = read_header(&names, &columns)
        .with_context(|| format!("the header, on line {}", records.line))?;
    // Spaces around all of a header's names show that the file was laid out with them.
    let is_padded = names.len() > 1 && names[1..].iter().all(|it| it.trim() != it);
    let reader = CellReader {
        spaces: reader.spaces.or(is_padded.then_some(Spaces::Trim)),
        has_semicolons: separator == b';',
        ..reader
    };

    let mut totals = Totals::default();
    Ok(Box::new(std::iter::from_fn(move || {
        let cells = records.next().transpose()?;
        Some(cells.and_then(|cells| {
            ensure!(cells != names, "line {} repeats the header", records.line);
            // Otherwise a cell that should have had quotes could spill unnoticed into a column that is left out.
            ensure!(
                cells.len() <= names.len() || header.last().is_some_and(Option::is_some),
                "line {} has more cells than the header; a cell that has the separator needs quotes",
                records.line
            );
            let read = |spaces| read_row(&cells, &header, CellReader { spaces, ..reader }, records.line);
            // That a row has totals matters more than the spaces around its label.
            let (row, verdict) = match read(reader.spaces) {
                Ok(row) => (row, Ok(())),
                Err(error) if reader.spaces.is_none() => (read(Some(Spaces::Keep))?, Err(error)),
                Err(error) => return Err(error),
            };
            ensure!(
                !totals.are_in(&row, &header),
                "line {} has the totals of the rows above it; remove it, or put it first if it is data",
                records.line
            );
            verdict.map(|()| (records.line, row))
        }))
    })))
}

/// How many columns are named by the first record that names any.
fn names_found(mut records: Records<&[u8]>, columns: &[Field]) -> usize {
    let records = std::iter::from_fn(|| records.next().ok().flatten());
    let mut counts = records.map(|cells| cells.iter().filter_map(|it| find(columns, it)).count());
    counts.find(|&it| it > 0).unwrap_or(0)
}

/// `Item ID` names `item_id`, unless it would name another column too.
fn find<'a>(columns: &'a [Field], name: &str) -> Option<&'a Field> {
    let plain = |name: &str| name.trim().replace([' ', '_', '-'], "").to_lowercase();
    let mut alike = columns.iter().filter(|it| plain(&it.name) == plain(name));
    columns
        .iter()
        .find(|it| it.name == name.trim())
        .or_else(|| alike.next().filter(|_| alike.next().is_none()))
}

/// A cell that is blank names no column. Nor does an unknown name, unless it could be a missing column's, misspelt.
fn read_header(names: &[String], columns: &[Field]) -> Result<Vec<Option<Field>>> {
    let is_named = |column: &Field| {
        column.name == STAMP_FIELD || names.iter().any(|it| find(columns, it) == Some(column))
    };
    let (is_complete, mut header) = (columns.iter().all(is_named), Vec::new());
    for name in names {
        let column = find(columns, name).cloned();
        match &column {
            Some(found) if header.contains(&column) => bail!("it names `{}` twice", found.name),
            None if !name.trim().is_empty() && is_complete => {
                eprintln!(
                    "note: the table has no column {:.66}, so that is left out",
                    format!("{name:?}")
                );
                header.push(None);
            }
            None if !name.trim().is_empty() => {
                let known = Vec::from_iter(
                    columns
                        .iter()
                        .map(|it| &*it.name)
                        .filter(|it| *it != STAMP_FIELD),
                );
                bail!(
                    "the table has no column `{name:.64}`; it has {}",
                    known.join(", ")
                )
            }
            _ => header.push(column),
        }
    }
    header.truncate(
        names
            .iter()
            .rposition(|it| !it.trim().is_empty())
            .map_or(0, |it| it + 1),
    );
    let unnamed = header
        .iter()
        .position(Option::is_none)
        .filter(|_| !is_complete);
    ensure!(
        unnamed.is_none(),
        "column {} has no name",
        unnamed.unwrap_or(0) + 1
    );
    Ok(header)
}

fn read_row(
    cells: &[String],
    header: &[Option<Field>],
    reader: CellReader,
    line: u64,
) -> Result<Map<String, Value>> {
    ensure!(
        cells.len() >= header.len(),
        "line {line} has {} of the header's {} columns",
        cells.len(),
        header.len()
    );
    let mut row = Map::with_capacity(header.len());
    for (place, cell) in cells.iter().enumerate() {
        let Some(Some(Field { name, ty })) = header.get(place) else {
            ensure!(
                place < header.len() || cell.trim().is_empty(),
                "line {line}: `{cell:.40}` is under no column; a cell that has the separator needs quotes"
            );
            continue;
        };
        let value = reader
            .read(cell, ty)
            .map_err(|problem| anyhow!("line {line}, column `{name}`: {problem}"))?;
        row.insert(name.clone(), value);
    }
    Ok(row)
}

/// The records that are not blank.
struct Records<R> {
    reader: csv::Reader<Lines<io::Chain<R, &'static [u8]>>>,
    record: ByteRecord,
    /// Where the latest one began.
    line: u64,
}

impl<R: BufRead> Records<R> {
    fn new(text: R, separator: u8) -> Self {
        let lines = Lines {
            text: text.chain(END),
            number: 1,
            first_filled: None,
            is_after_return: false,
        };
        let reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(separator)
            .from_reader(lines);
        Self {
            reader,
            record: ByteRecord::new(),
            line: 0,
        }
    }

    fn next(&mut self) -> Result<Option<Vec<String>>> {
        while self.reader.read_byte_record(&mut self.record)?
            && self.record.as_slice() != END.trim_ascii()
        {
            let line = self
                .reader
                .get_mut()
                .first_filled
                .take()
                .unwrap_or(self.line);
            self.line = line;
            ensure!(
                !self.record.as_slice().ends_with(END),
                "line {line} has a quote that is never closed"
            );
            let cells = self
                .record
                .iter()
                .map(|it| str::from_utf8(it).map(str::to_owned));
            let cells: Vec<_> = cells
                .collect::<Result<_, _>>()
                .map_err(|_| anyhow!("line {line} is not UTF-8; save the file as \"CSV UTF-8\""))?;
            if cells.iter().any(|it| !it.trim().is_empty()) {
                return Ok(Some(cells));
            }
        }
        ensure!(
            !self.reader.read_byte_record(&mut self.record)?,
            "the file is not UTF-8"
        );
        Ok(None)
    }
}

/// Gives a line at a time, and counts them. The library's own count is off after blank lines and carriage returns.
struct Lines<R> {
    text: R,
    number: u64,
    /// The first line with anything on it, of those given since this was last taken.
    first_filled: Option<u64>,
    is_after_return: bool,
}

impl<R: BufRead> Read for Lines<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let is_break = |byte: &u8| matches!(byte, b'\r' | b'\n');
        let length = self
            .text
            .fill_buf()?
            .split_inclusive(is_break)
            .next()
            .unwrap_or_default()
            .read(buffer)?;
        self.text.consume(length);
        let given = &buffer[..length];
        if !given.iter().all(is_break) {
            self.first_filled.get_or_insert(self.number);
        }
        let ends_line =
            given.last().is_some_and(is_break) && !(self.is_after_return && given == b"\n");
        self.number += u64::from(ends_line);
        self.is_after_return = given.ends_with(b"\r");
        Ok(length)
    }
}
