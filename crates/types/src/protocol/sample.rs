//! How the result of a query with `EVERY` is written: as pieces, which in order are all of its rows.

use crate::{Malformed, Reader, write_length};

/// Some of the rows of a sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece<'a> {
    /// One, packed.
    Row(&'a [u8]),
    /// Rows that the query had before this sample.
    Run {
        /// The place of the first, from zero.
        start: usize,
        /// How many there are.
        count: usize,
    },
}

impl<'a> Piece<'a> {
    /// Appends this. The kind shares a number with the row's length, or the run's.
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Row(row) => {
                write_length(out, (row.len() as u64) << 1);
                out.extend_from_slice(row);
            }
            Self::Run { start, count } => {
                write_length(out, (count as u64) << 1 | 1);
                write_length(out, start as u64);
            }
        }
    }

    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let size = |number| usize::try_from(number).unwrap_or(usize::MAX);
        let head = reader.length()?;
        Ok(match head & 1 {
            0 => Self::Row(reader.take(size(head >> 1))?),
            _ => Self::Run {
                start: size(reader.length()?),
                count: size(head >> 1),
            },
        })
    }
}

/// The rows that these pieces make of the earlier ones.
pub fn assemble<'a>(pieces: &'a [u8], earlier: &[&'a [u8]]) -> Result<Vec<&'a [u8]>, Malformed> {
    let (mut reader, mut rows) = (Reader::new(pieces), Vec::new());
    while !reader.rest().is_empty() {
        match Piece::read(&mut reader)? {
            Piece::Row(row) => rows.push(row),
            Piece::Run { start, count } => {
                let run = earlier.get(start..).and_then(|it| it.get(..count));
                rows.extend(run.ok_or(Malformed(
                    "a sample names rows that its query does not have",
                ))?);
            }
        }
    }
    Ok(rows)
}
