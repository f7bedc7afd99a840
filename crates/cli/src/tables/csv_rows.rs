//! Reads CSV with a header, as spreadsheets save it. The header shows which separator the file has.

use std::cmp::Reverse;
use std::io::{BufRead, Cursor, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reprise_types::{Field, Type};
use reprise_world::edit::STAMP_FIELD;
use serde_json::{Map, Value};

use super::cells::{CellReader, Spaces, without_option};
use super::decimals::Evidence;
use super::fragile_text::{check_marks, check_text};
use super::long_numbers::settle_rounded;
use super::marks::{ALL_MARKED, Apostrophes, CURLED, MARKED_FIELD, NULL_ROW, SOME_MARKED};
use super::reader::Rows;
use super::records::Records;
use super::totals::Totals;

const SEPARATORS: [u8; 4] = *b"|\t;,";
/// How far into a file its header must have come.
const HEADER_BYTES: u64 = 64 << 10;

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
            .next()
            .context("the file is read as CSV, since it does not begin with `{` or `[`")?
            .context("the file has no header that names the table's columns")?;
        let mut filled = cells.iter().filter(|it| !it.trim().is_empty());
        let is_title = filled.clone().count() == 1 && filled.all(|it| find(&columns, it).is_none());
        if !is_title && !is_blank(&cells) {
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

    let mut body = Body {
        records,
        names,
        header,
        reader,
        latest_sign: None,
        totals: Totals::default(),
        evidence: Evidence::default(),
    };
    Ok(Box::new(std::iter::from_fn(move || {
        body.next_row().transpose()
    })))
}

/// What follows the header.
struct Body<R> {
    records: Records<R>,
    /// The header's cells, and the column that each names.
    names: Vec<String>,
    header: Vec<Option<Field>>,
    reader: CellReader,
    /// A line that was copied or added among exported ones has apostrophes as they do.
    latest_sign: Option<Apostrophes>,
    totals: Totals,
    evidence: Evidence,
}

impl<R: BufRead> Body<R> {
    fn next_row(&mut self) -> Result<Option<(u64, Map<String, Value>)>> {
        // Commas divide cells only where they do not mark fractions.
        let needs_proof = self.records.separator != b',';
        while let Some(mut cells) = self.records.next()? {
            let line = self.records.line;
            if is_blank(&cells) {
                ensure!(
                    cells.len() < self.header.len() || !self.may_be_all_null(),
                    "line {line} is empty; remove it, or for a row of nulls write {NULL_ROW} in its first cell"
                );
                continue;
            }
            let row = self.read(&mut cells, line)?;
            self.evidence
                .check(needs_proof && self.reader.is_piecemeal)?;
            return Ok(Some((line, row)));
        }
        self.totals.finish()?;
        self.evidence.check(needs_proof).map(|()| None)
    }

    fn may_be_all_null(&self) -> bool {
        let may_be_null = |it: &Field| matches!(it.ty, Type::Option(_)) || it.ty == Type::UNIT;
        (self.header.iter().flatten()).all(|it| may_be_null(it) && it.name != STAMP_FIELD)
    }

    /// What no export would have written there has spilled from the cell before it.
    fn take_marked_cell(&self, cells: &mut [String], line: u64) -> Result<String> {
        let place = self.names.iter().position(|it| says_marked(it));
        let cell = place.and_then(|it| cells.get_mut(it)).map(std::mem::take);
        let cell = cell.unwrap_or_default();
        let sign = cell.replace(CURLED, "").replace('\'', "");
        let is_sign =
            |word: &str| word.starts_with(ALL_MARKED) || word.eq_ignore_ascii_case(SOME_MARKED);
        ensure!(
            sign.split_whitespace().next().is_none_or(is_sign),
            "line {line} has `{cell:.40}` under `{MARKED_FIELD}`, which only an export fills; a cell that has the \
             separator needs quotes"
        );
        Ok(cell)
    }

    /// What a row that an export wrote says of its apostrophes. Takes that off its stamp, and moves the notes that
    /// follow the stamp to `marked_cell`.
    fn take_export_sign(
        &self,
        cells: &mut [String],
        marked_cell: &mut String,
    ) -> Option<Apostrophes> {
        let is_stamp = |it: &Option<Field>| it.as_ref().is_some_and(|it| it.name == STAMP_FIELD);
        let Some(place) = self.header.iter().position(is_stamp) else {
            // Earlier releases wrote a word with no apostrophe there.
            let is_earlier = !marked_cell.contains(ALL_MARKED);
            let sign = take_sign(marked_cell)?;
            return Some(if is_earlier {
                Apostrophes::RemoveListed
            } else {
                sign
            });
        };
        let stamp = cells.get_mut(place)?;
        let sign = take_sign(stamp)?;
        let notes = stamp
            .trim_start()
            .split_once(' ')
            .map_or(0, |it| it.1.len() + 1);
        marked_cell.extend(stamp.drain(stamp.len() - notes..));
        Some(sign)
    }

    fn read(&mut self, cells: &mut [String], line: u64) -> Result<Map<String, Value>> {
        ensure!(
            cells != self.names,
            "line {line} repeats the header; remove it, or if it is data, put an apostrophe before its text and add \
             `--apostrophes remove`"
        );
        let mut marked_cell = self.take_marked_cell(cells, line)?;
        let sign = self.take_export_sign(cells, &mut marked_cell);
        self.latest_sign = sign.or(self.latest_sign);
        if cells[0] == NULL_ROW && is_blank(&cells[1..]) && self.may_be_all_null() {
            cells[0].clear();
        }
        let apostrophes = match (self.reader.apostrophes, self.latest_sign) {
            (Some(Apostrophes::Remove), listed @ Some(Apostrophes::RemoveListed)) => listed,
            (chosen, sign) => chosen.or(sign),
        };
        let (header, cells) = (&self.header, &*cells);
        let reader = CellReader {
            apostrophes,
            ..self.reader
        };
        // Otherwise a cell that should have had quotes could spill unnoticed into a column that is left out.
        ensure!(
            cells.len() <= self.names.len() || header.last().is_some_and(Option::is_some),
            "line {line} has more cells than the header; a cell that has the separator needs quotes"
        );
        let read = |spaces| read_row(cells, header, CellReader { spaces, ..reader }, line);
        // That a row has totals matters more than the spaces around its label.
        let (mut row, verdict) = match read(reader.spaces) {
            Ok(row) => (row, Ok(())),
            Err(error) if reader.spaces.is_none() => (read(Some(Spaces::Keep))?, Err(error)),
            Err(error) => return Err(error),
        };
        let named = header
            .iter()
            .zip(cells)
            .filter_map(|(column, cell)| Some((column.as_ref()?, cell.trim())));
        let valued = named.clone().map(|(it, cell)| (it, &row[&it.name], cell));
        self.totals
            .check(valued, sign.is_some() || reader.no_totals, line)?;
        if sign.is_some_and(|it| it != Apostrophes::Keep) && !reader.trust_text {
            let cells = named.clone().filter(|it| it.0.name != STAMP_FIELD);
            check_text(&row, cells.clone(), &marked_cell, line)?;
            check_marks(cells.filter(|_| sign == Some(Apostrophes::Remove)), line)?;
        }
        for (column, word) in named.filter(|_| reader.decimal.is_none()) {
            if matches!(without_option(&column.ty), Type::F32 | Type::F64) {
                self.evidence.note(word, line);
            }
        }
        let columns = header.iter().flatten();
        settle_rounded(&mut row, columns, &marked_cell, reader.rounded, line)?;
        verdict.map(|()| row)
    }
}

/// What a cell that an export wrote says of its row's apostrophes. If its own has gone, so have theirs.
fn take_sign(cell: &mut String) -> Option<Apostrophes> {
    *cell = cell.replace(CURLED, "'");
    let sign = match (cell.contains('\''), cell.contains(ALL_MARKED)) {
        _ if cell.trim().is_empty() => return None,
        (true, true) => Apostrophes::Remove,
        (true, false) => Apostrophes::RemoveListed,
        (false, _) => Apostrophes::Keep,
    };
    *cell = cell.replace('\'', "").replacen(ALL_MARKED, "", 1);
    Some(sign)
}

fn says_marked(name: &str) -> bool {
    name.trim().eq_ignore_ascii_case(MARKED_FIELD)
}

fn is_blank(cells: &[String]) -> bool {
    cells.iter().all(|it| it.trim().is_empty())
}

/// The line of the first record that names any columns, and how many it names. The earliest is the best, since a
/// row's text may have any separator, and the names of the columns too.
fn names_found(mut records: Records<&[u8]>, columns: &[Field]) -> Option<(Reverse<u64>, usize)> {
    loop {
        let cells = records.next().ok()??;
        let count = cells.iter().filter_map(|it| find(columns, it)).count();
        if count > 0 {
            return Some((Reverse(records.line), count));
        }
    }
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
            None if says_marked(name) => header.push(None),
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
            .rposition(|it| !it.trim().is_empty() && !says_marked(it))
            .map_or(0, |it| it + 1),
    );
    let unnamed = names[..header.len()]
        .iter()
        .position(|it| it.trim().is_empty())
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
