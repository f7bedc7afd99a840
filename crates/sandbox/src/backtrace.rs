//! Where in its source a call was when it was stopped.
//!
//! A compiled module has a [`LineTable`], and notes in its panel the frame of each call that its author's
//! code makes, and of the loop that it stops in. An interpreter is asked for its script's frames.
//! Either way the answer follows from the module alone, so it may be part of an outcome.

use std::fmt;

use reprise_types::line_table::{self, LineTable};
use reprise_types::wire;
use wasmparser::{Parser, Payload};

use crate::limits::{MAX_BACKTRACE_FRAMES, MAX_SOURCE_NAME_BYTES};

/// A line of a module's source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub(crate) function: String,
    pub(crate) file: String,
    line: u32,
}

impl Place {
    fn new(function: &str, file: &str, line: u32) -> Self {
        let cut = |name: &str| name[..name.floor_char_boundary(MAX_SOURCE_NAME_BYTES)].to_owned();
        Self {
            function: cut(function),
            file: cut(file),
            line,
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}:{}", self.file, self.line)
    }
}

/// A module's table. One that is absent, unreadable or out of order is taken to be empty.
pub(crate) fn line_table_of(wasm: &[u8]) -> LineTable {
    let mut payloads = Parser::new(0).parse_all(wasm).map_while(Result::ok);
    let section = payloads.find_map(|payload| match payload {
        Payload::CustomSection(it) if it.name() == line_table::SECTION => Some(it.data()),
        _ => None,
    });
    let table = section.and_then(|mut bytes| wire::take::<LineTable>(&mut bytes).ok());
    let is_ordered = |it: &LineTable| it.sites.is_sorted_by(|one, next| one.offset < next.offset);
    table.filter(is_ordered).unwrap_or_default()
}

/// The place of a compiled module's frame, and then those that it was inlined into.
pub(crate) fn of_frame(lines: &LineTable, frame: u32) -> impl Iterator<Item = Place> {
    let frames = lines.outwards_from(frame).take(MAX_BACKTRACE_FRAMES);
    frames.map(|it| Place::new(lines.name(it.function), lines.name(it.file), it.line))
}

/// Reads an interpreter's answer to [`BACKTRACE`](reprise_types::abi::BACKTRACE).
pub(crate) fn of_script(answer: &[u8]) -> Vec<Place> {
    let read = |frame: &str| {
        let (rest, line) = frame.rsplit_once('\t')?;
        let (function, file) = rest.split_once('\t')?;
        Some(Place::new(function, file, line.parse().ok()?))
    };
    let text = String::from_utf8_lossy(answer);
    let frames = text.lines().take(MAX_BACKTRACE_FRAMES);
    frames.filter_map(read).collect()
}
