//! Divides CSV into records. The library takes any text at all, so what it found is checked against what it read.

use std::io::{self, BufRead, Read};

use anyhow::{Result, anyhow};
use csv::{ByteRecord, ReaderBuilder};

pub(super) struct Records<R> {
    reader: csv::Reader<Lines<R>>,
    record: ByteRecord,
    pub(super) separator: u8,
    /// Where the latest one began.
    pub(super) line: u64,
}

impl<R: BufRead> Records<R> {
    pub(super) fn new(text: R, separator: u8) -> Self {
        let lines = Lines {
            text,
            given: Vec::new(),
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
            separator,
            line: 0,
        }
    }

    pub(super) fn next(&mut self) -> Result<Option<Vec<String>>> {
        if !self.reader.read_byte_record(&mut self.record)? {
            return Ok(None);
        }
        let lines = self.reader.get_mut();
        let line = lines.first_filled.take().unwrap_or(self.line);
        self.line = line;
        check_quotes(&lines.given, &self.record, self.separator)
            .map_err(|problem| anyhow!("line {line} has a quote {problem}"))?;
        lines.given.clear();
        let cells = self
            .record
            .iter()
            .map(|it| str::from_utf8(it).map(str::to_owned));
        (cells.collect::<Result<_, _>>().map(Some))
            .map_err(|_| anyhow!("line {line} is not UTF-8; save the file as \"CSV UTF-8\""))
    }
}

/// A cell that begins with a quote must end with one, and have any others doubled. The library would instead take
/// the quote that opens a later cell, or the end of the file, to close it.
fn check_quotes(text: &[u8], record: &ByteRecord, separator: u8) -> Result<(), &'static str> {
    const UNCLOSED: &str = "that is never closed, or has text after its closing quote; inside quotes, write a quote twice";

    let is_end = |byte: &u8| *byte == separator || is_break(byte);
    let mut rest = text.iter().copied().skip_while(is_break).peekable();
    for cell in record {
        if rest.next_if_eq(&b'"').is_some() {
            loop {
                rest.find(|&it| it == b'"').ok_or(UNCLOSED)?;
                if rest.next_if_eq(&b'"').is_none() {
                    break;
                }
            }
            if rest.find(|&it| it != b' ').is_some_and(|it| !is_end(&it)) {
                return Err(UNCLOSED);
            }
        } else if cell.trim_ascii_start().starts_with(b"\"") {
            return Err("after a space; put it straight after the separator");
        } else {
            rest.find(is_end);
        }
    }
    Ok(())
}

fn is_break(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

/// Gives a line at a time, and counts them. The library's own count is off after blank lines and carriage returns.
struct Lines<R> {
    text: R,
    /// All that it has given since this was last cleared, which is the text of one record.
    given: Vec<u8>,
    number: u64,
    /// The first line with anything on it, of those given since this was last taken.
    first_filled: Option<u64>,
    is_after_return: bool,
}

impl<R: BufRead> Read for Lines<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self
            .text
            .fill_buf()?
            .split_inclusive(is_break)
            .next()
            .unwrap_or_default()
            .read(buffer)?;
        self.text.consume(length);
        let given = &buffer[..length];
        self.given.extend_from_slice(given);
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
