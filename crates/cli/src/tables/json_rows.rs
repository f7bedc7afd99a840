//! Reads JSON objects, in an array or one after another, with any spacing. Only one is in memory at a time.

use std::io::{self, BufRead, Read};

use anyhow::{Result, anyhow, bail};
use reprise_types::{Field, json};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::reader::Rows;

struct Objects<R> {
    text: R,
    line: u64,
    rows: u64,
    is_in_array: bool,
    /// What has been read since this was last cleared.
    taken: Vec<u8>,
}

pub(super) fn json_rows(text: impl BufRead + 'static, columns: Vec<Field>) -> Rows {
    let mut objects = Objects {
        text,
        line: 1,
        rows: 0,
        is_in_array: false,
        taken: Vec::new(),
    };
    Box::new(std::iter::from_fn(move || {
        objects.next_row(&columns).transpose()
    }))
}

impl<R: BufRead> Objects<R> {
    fn next_row(&mut self, columns: &[Field]) -> Result<Option<(u64, Map<String, Value>)>> {
        if !self.skip_to_row()? {
            return Ok(None);
        }
        self.rows += 1;
        let (line, number) = (self.line, self.rows);
        let row = Map::deserialize(&mut serde_json::Deserializer::from_reader(&mut *self)).map_err(|error| match error.is_io() {
            true => anyhow!("cannot read row {number}: {error}"),
            false => anyhow!("line {line}, row {number} is not a JSON object in UTF-8, such as {{\"id\": 1}}: {error} of the row"),
        })?;
        json::parse(&self.taken)
            .map_err(|problem| anyhow!("line {line}, row {number}: {problem} of the row"))?;
        for Field { name, ty } in columns {
            if let Some(Err(problem)) = row.get(name).map(|it| json::to_value(ty, it)) {
                bail!("line {line}, row {number}: `{name}`: {problem}");
            }
        }
        Ok(Some((line, row)))
    }

    /// Returns whether there is another.
    fn skip_to_row(&mut self) -> Result<bool> {
        loop {
            self.taken.clear();
            match (self.text.fill_buf()?.first(), self.is_in_array) {
                (None, true) => bail!("the file has been cut short: its array has no `]`"),
                (None, false) => return Ok(false),
                (Some(b'['), false) | (Some(b']'), true) => self.is_in_array ^= true,
                (Some(b','), true) | (Some(b' ' | b'\t' | b'\r' | b'\n'), _) => {}
                (Some(_), _) => return Ok(true),
            }
            self.read_exact(&mut [0])?;
        }
    }
}

impl<R: BufRead> Read for Objects<R> {
    /// The parser asks for one byte at a time.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (Some(&byte), Some(place)) = (self.text.fill_buf()?.first(), buffer.first_mut()) else {
            return Ok(0);
        };
        *place = byte;
        self.taken.push(byte);
        self.text.consume(1);
        self.line += u64::from(byte == b'\n');
        Ok(1)
    }
}
