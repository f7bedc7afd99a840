//! Iterating over a range of an index.
//!
//! Rows cross from the host in batches. Each row is paid for, whether or not it is used, so the
//! batches start small and grow: taking the first row is cheap, and so is taking them all.

use std::marker::PhantomData;

use reprise_types::abi::SCAN_LENGTH_BYTES;

use crate::Row;
use crate::host::{self, Range};

/// Resuming a scan costs about as much as this many rows.
const FIRST_BATCH_ROWS: u32 = 8;
const LARGEST_BATCH_ROWS: u32 = 64;
const BATCH_BYTES: usize = 4096;

/// Rows in an index's order.
///
/// The table may be written meanwhile, and changing the row in hand is safe unless that moves it
/// further along the range, where it could come up again. A write to a row not yet reached may or
/// may not be seen, though alike on every copy; `collect` first if it matters.
#[must_use]
pub struct Rows<R> {
    scan: Scan,
    row: PhantomData<R>,
}

struct Scan {
    range: Range,
    batch: Vec<u8>,
    /// Where in `batch` the row that was last handed out lies. The next one follows it.
    last: std::ops::Range<usize>,
    batch_rows: u32,
    /// The room that the host needs for its next row, or 0 if it has no more.
    room_needed: usize,
}

impl<R: Row> Rows<R> {
    pub(crate) fn new(range: Range) -> Self {
        let scan = Scan {
            range,
            batch: Vec::new(),
            last: 0..0,
            batch_rows: FIRST_BATCH_ROWS,
            room_needed: BATCH_BYTES,
        };
        let row = PhantomData;
        Self { scan, row }
    }

    /// The next row, paying for no other.
    pub fn first(mut self) -> Option<R> {
        self.scan.batch_rows = 1;
        self.next()
    }

    /// The whole range again, from its other end.
    pub fn rev(self) -> Self {
        let mut range = self.scan.range;
        range.is_backward = !range.is_backward;
        Self::new(range)
    }
}

impl<R: Row> Iterator for Rows<R> {
    type Item = R;

    fn next(&mut self) -> Option<R> {
        self.scan.next().map(host::unpacked)
    }
}

impl Scan {
    fn next(&mut self) -> Option<&[u8]> {
        while self.last.end == self.batch.len() {
            if self.room_needed == 0 {
                return None;
            }
            self.fetch();
        }
        let length = self.batch[self.last.end..].first_chunk()?;
        let start = self.last.end + SCAN_LENGTH_BYTES;
        self.last = start..start + u32::from_le_bytes(*length) as usize;
        Some(&self.batch[self.last.clone()])
    }

    fn fetch(&mut self) {
        let mut batch = Vec::with_capacity(self.room_needed.max(BATCH_BYTES));
        let after = &self.batch[self.last.clone()];
        let scanned = host::scan(&self.range, after, &mut batch, self.batch_rows);
        self.room_needed = scanned.next as usize;

        // If not even one row fitted, the old batch still holds the row to carry on from.
        if !batch.is_empty() {
            self.batch = batch;
            self.last = 0..0;
            self.batch_rows = LARGEST_BATCH_ROWS.min(self.batch_rows * 2);
        }
    }
}
