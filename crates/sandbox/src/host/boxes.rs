//! The imports that go through an index's entries, and read only the rows that they give.
//!
//! A box is a range of an index, and bounds on the column that follows the ranged one. Entries
//! outside those are stepped over. If many in a row share the earlier columns, as on a map of tiles,
//! the rest are leapt over. Both follow from the keys alone, so every copy pays the same.

use std::ops::Bound;

use reprise_store::{Direction, Entries, IndexEntry, KeyRange};
use reprise_types::abi::{self, Scanned};
use reprise_types::limits::MAX_KEY_BYTES;
use reprise_types::{Failure, IndexId, TableId};

use super::Host;
use super::guest::{Guest, Span};
use super::tables::{Scan, row_lookup_price};
use crate::price;
use crate::verdict::misuse;

/// Stepping over this many entries costs about as much as a leap.
const STEPS_BEFORE_LEAP: u32 = (price::SCAN / price::ENTRY) as u32;

/// Where the bounded column starts in a key, and its two bounds, end to end.
pub(super) type Cross = (u32, Span);

struct Walk<'a> {
    entries: Entries<'a, 'a>,
    direction: Direction,
    offset: usize,
    /// The least value, and then the greatest. Empty if there are no bounds.
    bounds: Vec<u8>,
}

impl Host {
    pub(super) fn scan_box(
        &self,
        guest: &mut Guest<'_>,
        scan: Scan,
        cross: Cross,
    ) -> Result<u64, Failure> {
        let (index, range) = self.begin_scan(guest, &scan)?;
        let mut walk = self.walk(guest, &scan, (index, &range), cross)?;
        let mut written = 0;
        for count in 0.. {
            let Some(entry) = walk.next(guest)? else {
                break;
            };
            guest.pay(row_lookup_price(index.1))?;
            self.rows_read.update(|count| count.wrapping_add(1));
            if let Some(full) = scan.put(guest, walk.entries.row(entry), count, &mut written)? {
                return Ok(full.to_bits());
            }
        }
        Ok(Scanned { written, next: 0 }.to_bits())
    }

    pub(super) fn count_range(
        &self,
        guest: &mut Guest<'_>,
        scan: Scan,
        cross: Cross,
    ) -> Result<u64, Failure> {
        let (index, range) = self.begin_scan(guest, &scan)?;
        let mut walk = self.walk(guest, &scan, (index, &range), cross)?;
        let mut count = 0;
        while count < scan.max_rows && walk.next(guest)?.is_some() {
            count += 1;
        }
        Ok(count.into())
    }

    fn walk<'a>(
        &'a self,
        guest: &mut Guest<'_>,
        scan: &Scan,
        ((table, index), range): ((TableId, IndexId), &'a KeyRange),
        (offset, bounds): Cross,
    ) -> Result<Walk<'a>, Failure> {
        if bounds.1 % 2 != 0 || bounds.1 > abi::MAX_CROSS_BYTES || offset as usize > MAX_KEY_BYTES {
            return Err(misuse("gave a box bounds that no column could have"));
        }
        let direction = scan.direction();
        Ok(Walk {
            entries: self.store.tables().entries(table, index, range, direction),
            direction,
            offset: offset as usize,
            bounds: guest.read(bounds)?.to_vec(),
        })
    }
}

impl<'a> Walk<'a> {
    /// The next entry that is within the bounds.
    fn next(&mut self, guest: &mut Guest<'_>) -> Result<Option<IndexEntry<'a>>, Failure> {
        let (least, most) = self.bounds.split_at(self.bounds.len() / 2);
        let (mut run, mut steps) = (&[][..], 0);
        while let Some(entry) = self.entries.next() {
            guest.pay(price::ENTRY)?;
            let Some(value) = entry.key.get(self.offset..self.offset + least.len()) else {
                return Err(misuse("gave a box bounds on a column that its index lacks"));
            };
            if (least..=most).contains(&value) {
                return Ok(Some(entry));
            }

            let earlier = &entry.key[..self.offset];
            steps = if earlier == run { steps + 1 } else { 1 };
            run = earlier;
            if steps == STEPS_BEFORE_LEAP {
                guest.pay(price::SCAN)?;
                steps = 0;
                let ahead = match self.direction {
                    Direction::Forward => Some(least).filter(|&it| value < it),
                    Direction::Backward => Some(most).filter(|&it| value > it),
                };
                match ahead {
                    Some(bound) => self
                        .entries
                        .skip_to(Bound::Included(&[run, bound].concat())),
                    None => self.entries.skip_to(Bound::Excluded(run)),
                }
            }
        }
        Ok(None)
    }
}
