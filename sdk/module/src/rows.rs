//! Iterating over a range of an index.
//!
//! Rows cross from the host in batches. Each row is paid for, whether or not it is used, so the
//! batches start small and grow: taking the first row is cheap, and so is taking them all.

use std::marker::PhantomData;

use reprise_types::abi::{SCAN_LENGTH_BYTES, Scanned};

use crate::Row;
use crate::host::{self, Cross, Range};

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

/// Called through a pointer, so that a module that scans no box does not import the call.
type ScanBox = fn(&Range, &Cross, &[u8], &mut Vec<u8>, u32) -> Scanned;

struct Scan {
    range: Range,
    cross: Option<(Cross, ScanBox)>,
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
            cross: None,
            batch: Vec::new(),
            last: 0..0,
            batch_rows: FIRST_BATCH_ROWS,
            room_needed: BATCH_BYTES,
        };
        let row = PhantomData;
        Self { scan, row }
    }

    pub(crate) fn crossed(mut self, cross: Cross) -> Self {
        self.scan.cross = Some((cross, host::scan_box));
        self
    }

    /// How many rows are left. It reads none of them, and pays a little for each index entry.
    pub fn count_rows(self) -> usize {
        self.count_up_to(u32::MAX) as usize
    }

    /// The same, but it stops at `most`: enough to tell whether a bag is full.
    pub fn count_up_to(self, most: u32) -> u32 {
        let Scan {
            range,
            cross,
            batch,
            last,
            ..
        } = self.scan;
        let cross = cross.map(|(cross, _)| cross).unwrap_or_default();
        host::count_range(&range, &cross, &batch[last], most)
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
        let mut rows = Self::new(range);
        rows.scan.cross = self.scan.cross;
        rows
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
        let scanned = match &self.cross {
            Some((cross, scan)) => scan(&self.range, cross, after, &mut batch, self.batch_rows),
            None => host::scan(&self.range, after, &mut batch, self.batch_rows),
        };
        self.room_needed = scanned.next as usize;

        // If not even one row fitted, the old batch still holds the row to carry on from.
        if !batch.is_empty() {
            self.batch = batch;
            self.last = 0..0;
            self.batch_rows = LARGEST_BATCH_ROWS.min(self.batch_rows * 2);
        }
    }
}
