//! Iterating over a range of an index.
//!
//! Rows cross from the host in batches. Each row is paid for, whether or not it is used, so the
//! batches start small and grow: taking the first row is cheap, and so is taking them all. What is
//! left of a batch is dropped when any row of its table is changed, but for the one in hand.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use reprise_types::abi::{SCAN_LENGTH_BYTES, Scanned};

use crate::Row;
use crate::host::{self, Cross, Range};
use crate::writes::{Kind, Watch};

/// Resuming a scan costs about as much as this many rows.
const FIRST_BATCH_ROWS: u32 = 8;
/// A loop that has written to another row will probably do so again.
const BATCH_ROWS_AFTER_WRITE: u32 = 1;
const LARGEST_BATCH_ROWS: u32 = 64;
const BATCH_BYTES: usize = 4096;

/// Rows in an index's order.
///
/// The table may be written meanwhile. Each row is given as it is when the scan reaches it, so one
/// that has been deleted is not given. Nor is one that has been added with `insert`, and the row in
/// hand does not come up again if it is moved further along. Any other row that is moved comes up
/// where it then lies, if the scan has yet to pass there.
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
    /// `None` until the first row is asked for.
    watch: Option<Watch>,
    /// The keys of rows that may lie ahead, and are not to be given.
    passed: Option<BTreeSet<Vec<u8>>>,
    /// Whether `batch` was fetched after one of those had been written.
    may_hold_passed: bool,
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
            watch: None,
            passed: None,
            may_hold_passed: false,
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
    pub fn count_up_to(mut self, most: u32) -> u32 {
        self.catch_up();
        if self.scan.passed.is_some() {
            return self.take(most as usize).count() as u32;
        }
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
        match self.scan.watch {
            Some(_) => self.next(),
            None => self.scan.next().map(host::unpacked),
        }
    }

    /// The whole range again, from its other end.
    pub fn rev(self) -> Self {
        let mut range = self.scan.range;
        range.is_backward = !range.is_backward;
        let mut rows = Self::new(range);
        rows.scan.cross = self.scan.cross;
        rows
    }

    #[inline]
    fn catch_up(&mut self) {
        if self.scan.watch.as_ref().is_some_and(Watch::has_news) {
            self.scan.catch_up(|row| key_of(&host::unpacked::<R>(row)));
        }
    }
}

fn key_of(row: &impl Row) -> Vec<u8> {
    let mut key = Vec::with_capacity(32);
    row.pack_key(&mut key);
    key
}

impl<R: Row> Iterator for Rows<R> {
    type Item = R;

    fn next(&mut self) -> Option<R> {
        self.catch_up();
        (self.scan.watch).get_or_insert_with(|| Watch::new(R::declaration()));
        loop {
            let row = host::unpacked(self.scan.next()?);
            if !(self.scan.may_hold_passed && self.scan.has_passed(&key_of(&row))) {
                return Some(row);
            }
        }
    }
}

impl Scan {
    /// Takes account of what has been written since the last row was handed out.
    fn catch_up(&mut self, key_of: fn(&[u8]) -> Vec<u8>) {
        let Some(watch) = &mut self.watch else {
            return;
        };
        let (mut in_hand, mut is_stale) = (None, false);
        let row = Some(&self.batch[self.last.clone()]).filter(|it| !it.is_empty());
        watch.catch_up(|write| {
            let is_in_hand =
                row.is_some_and(|it| *in_hand.get_or_insert_with(|| key_of(it)) == write.key);
            // No update moves a row in the order of the primary key.
            let may_lie_ahead = match write.kind {
                Kind::Insert => true,
                Kind::Update => is_in_hand && self.range.index != 0,
                Kind::Delete => false,
            };
            if may_lie_ahead {
                self.passed
                    .get_or_insert_default()
                    .insert(write.key.clone());
            }
            is_stale |= !is_in_hand && write.kind != Kind::Insert;
        });
        if is_stale {
            self.batch.truncate(self.last.end);
            self.batch_rows = BATCH_ROWS_AFTER_WRITE;
            self.room_needed = BATCH_BYTES;
        }
    }

    fn has_passed(&self, key: &[u8]) -> bool {
        self.passed.as_ref().is_some_and(|it| it.contains(key))
    }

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
            self.may_hold_passed = self.passed.is_some();
            self.batch_rows = LARGEST_BATCH_ROWS.min(self.batch_rows * 2);
        }
    }
}
