//! Reads a file's rows, and gathers them into requests.
//!
//! A format needs only to give [`Rows`]. Counting them and dividing them into [`Parts`] is the same for all.

use std::io::BufRead;
use std::iter::Peekable;

use anyhow::{Result, anyhow};
use serde_json::{Map, Value};

/// The most that a part has, unless one row is larger. It is nginx's default limit on a body.
const PART_BYTES: usize = 1 << 20;

/// Each row's values, by the names of their columns.
pub(super) type Rows = Box<dyn Iterator<Item = Result<Map<String, Value>>>>;

/// Objects with any spacing within and between them.
pub(super) fn json_rows(text: impl BufRead + 'static) -> Rows {
    let objects = serde_json::Deserializer::from_reader(text).into_iter();
    Box::new((1_u64..).zip(objects).map(|(number, object)| {
        object.map_err(|error| match error.is_io() {
            true => anyhow!("cannot read row {number}: {error}"),
            false => anyhow!(
                "row {number} is not a JSON object in UTF-8, such as {{\"id\": 1}}: {error}"
            ),
        })
    }))
}

/// The body of one request.
#[derive(Default)]
pub(super) struct Part {
    /// JSON lines.
    pub(super) text: Vec<u8>,
    pub(super) rows: u64,
}

pub(super) struct Parts {
    /// Each row as a part of its own.
    rows: Peekable<Box<dyn Iterator<Item = Result<Part>>>>,
}

impl Parts {
    pub(super) fn new(rows: Rows) -> Self {
        let rows: Box<dyn Iterator<Item = _>> = Box::new(rows.map(|row| {
            let mut text = serde_json::to_vec(&row?)?;
            text.push(b'\n');
            Ok(Part { text, rows: 1 })
        }));
        let rows = rows.peekable();
        Self { rows }
    }

    pub(super) fn has_more(&mut self) -> bool {
        self.rows.peek().is_some()
    }

    /// It is empty only if there are no more rows.
    pub(super) fn next_part(&mut self) -> Result<Part> {
        let mut part = Part::default();
        while let Some(row) = self.rows.next_if(|row| {
            part.rows == 0
                || row.as_ref().map_or(0, |it| it.text.len()) + part.text.len() <= PART_BYTES
        }) {
            let row = row?;
            part.text.extend(row.text);
            part.rows += row.rows;
        }
        Ok(part)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;
    use crate::text::decoded;

    fn parts(file: Vec<u8>) -> Parts {
        Parts::new(json_rows(decoded(Cursor::new(file))))
    }

    #[test]
    fn a_file_gives_the_same_rows_however_it_was_saved() {
        let clean = "{\"name\":\"Zoë\"}\n{\"name\":\"b\"}\n";
        let utf_16 = format!("\u{feff}{clean}");
        for file in [
            format!("\u{feff}{clean}").into_bytes(),
            clean.replace('\n', "\r").into_bytes(),
            clean.replace('\n', "\r\n\r\n").into_bytes(),
            clean.replace('\n', "").replace(':', "\n  :\n").into_bytes(),
            utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        ] {
            let part = parts(file).next_part().unwrap();
            assert_eq!((str::from_utf8(&part.text), part.rows), (Ok(clean), 2));
        }
    }

    #[test]
    fn text_in_another_encoding_is_refused_and_not_changed() {
        let refusal = parts(b"{}\n{\"name\": \"Zo\xeb\"}".into())
            .next_part()
            .err()
            .unwrap();
        assert!(
            refusal
                .to_string()
                .starts_with("row 2 is not a JSON object in UTF-8")
        );
    }

    #[test]
    fn a_part_ends_between_rows_and_within_a_proxys_limit() {
        let row = format!("{{\n\"a\":\n\"{}\"\n}}\n", "b".repeat(1000));
        let mut parts = parts(row.repeat(1500).into_bytes());

        let [first, second] = [(); 2].map(|()| parts.next_part().unwrap());

        assert!(first.text.len() <= PART_BYTES && first.text.ends_with(b"}\n"));
        assert_eq!((first.rows + second.rows, parts.has_more()), (1500, false));
    }
}
