//! Remembering where in memory a transaction read, so that the next one like it need not wait.
//!
//! A lookup in a large table is a chain of cache misses, each of which must end before the next can
//! begin. But a player's next move reads much the same rows as their last, so all of those lines can
//! be asked for at once, ahead of time. An address is only ever a hint to the processor: one that has
//! gone stale fetches something useless, and nothing that can be observed depends on any.

use std::cell::Cell;
use std::ops::Range;

use crate::limits::{CACHE_LINE_BYTES, MAX_STOP_BYTES, TRAIL_STOPS};

/// The memory that a transaction's first lookups read.
#[repr(C)] // Keeps the length beside the stops that are always used.
pub struct Trail {
    length: Cell<usize>,
    stops: [Cell<Stop>; TRAIL_STOPS],
}

/// Some bytes of memory: their address, and under it how many.
#[derive(Clone, Copy)]
struct Stop(usize);

impl Default for Trail {
    fn default() -> Self {
        Self {
            length: Cell::new(0),
            stops: [const { Cell::new(Stop(0)) }; TRAIL_STOPS],
        }
    }
}

impl Trail {
    /// Starts to bring all that was read into the cache.
    #[inline]
    pub fn follow(&self) {
        for stop in &self.stops[..self.length.get()] {
            stop.get().prefetch();
        }
    }

    /// Starts to fetch as much of the trail itself as most transactions use.
    #[inline]
    pub fn prefetch(&self) {
        Stop::new(self, 4 * CACHE_LINE_BYTES).prefetch();
    }

    /// Makes room for the next transaction's reads.
    #[inline]
    pub fn clear(&mut self) {
        self.length.set(0);
    }

    #[inline]
    pub(crate) fn note<T: ?Sized>(&self, read: &T) {
        self.note_from(read, size_of_val(read));
    }

    /// Notes some bytes from the start of a value.
    #[inline]
    pub(crate) fn note_from<T: ?Sized>(&self, first: &T, bytes: usize) {
        if let Some(place) = self.stops.get(self.length.get()) {
            place.set(Stop::new(first, bytes));
            self.length.update(|length| length + 1);
        }
    }
}

/// Starts to bring a value into the cache, without waiting for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    Stop::new(value, size_of_val(value)).prefetch();
}

/// Starts to bring some cache lines in, from any address.
#[inline(always)]
pub fn prefetch_lines<T>(first: *const T, count: usize) {
    (0..count).for_each(|line| prefetch_line(first.addr() + line * CACHE_LINE_BYTES));
}

impl Stop {
    const LENGTH_BITS: u32 = MAX_STOP_BYTES.ilog2() + 1;

    #[inline]
    fn new<T: ?Sized>(first: &T, bytes: usize) -> Self {
        let address = std::ptr::from_ref(first).addr();
        Self(address << Self::LENGTH_BITS | bytes.min(MAX_STOP_BYTES))
    }

    #[inline]
    fn addresses(self) -> Range<usize> {
        let start = self.0 >> Self::LENGTH_BITS;
        start..start + self.0 % (1 << Self::LENGTH_BITS)
    }

    #[inline]
    fn prefetch(self) {
        let Range { start, end } = self.addresses();
        let mut line = start - start % CACHE_LINE_BYTES;
        while line < end {
            prefetch_line(line);
            line += CACHE_LINE_BYTES;
        }
    }
}

#[inline]
fn prefetch_line(address: usize) {
    // SAFETY: a prefetch reads nothing that the program can see, and faults at no address.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("prefetcht0 [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::TableId;

    use super::*;
    use crate::tree::{Aids, Builder, Generation, Hints, Layout};

    #[test]
    fn a_trail_leads_to_the_first_rows_that_were_read_and_forgets_the_rest() {
        let mut builder = Builder::new(
            Layout::Fixed {
                key_end: 4,
                value_start: 0,
            },
            Generation::RESTORED,
        );
        (0..100_000_u32).for_each(|key| builder.push(&key.to_be_bytes()));
        let (tree, trail) = (builder.finish(), Trail::default());

        let aids = Aids {
            hints: &Hints::default(),
            table: TableId(0),
            trail: Some(&trail),
        };
        let read = |key: u32| tree.get(&(key * 1000).to_be_bytes(), Some(aids)).unwrap();
        let rows: Vec<_> = (0..100).map(read).collect();
        let leads_to = |row: &[u8]| {
            let mut stops = trail.stops.iter().map(|stop| stop.get().addresses());
            stops.any(|addresses| addresses.contains(&row.as_ptr().addr()))
        };
        assert!(rows[..10].iter().all(|row| leads_to(row)));
        assert!(!leads_to(rows[99]));
        trail.follow();
    }
}
