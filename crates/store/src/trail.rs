//! Remembering where in memory a transaction read, so that the next one like it need not wait.
//!
//! A lookup in a large table is a chain of cache misses, each of which must end before the next can
//! begin. But a player's next move reads much the same rows as their last, so all of those lines can
//! be asked for at once, ahead of time. An address is only ever a hint to the processor: one that has
//! gone stale fetches something useless, and nothing that can be observed depends on any.

use std::cell::Cell;

use crate::limits::{CACHE_LINE_BYTES, MAX_STOP_LINES, TRAIL_STOPS};

/// The memory that a transaction's first lookups read.
#[repr(C)] // Keeps the length beside the stops that are always used.
pub struct Trail {
    length: Cell<usize>,
    stops: [Cell<Stop>; TRAIL_STOPS],
}

/// A run of cache lines: the number of the first, and under it a byte that says how many.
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

    /// Makes room for the next transaction's reads.
    #[inline]
    pub fn clear(&mut self) {
        self.length.set(0);
    }

    #[inline]
    pub(crate) fn note<T: ?Sized>(&self, read: &T) {
        self.push(Stop::over(read));
    }

    /// Notes everything from one part of an allocation to a later one.
    #[inline]
    pub(crate) fn note_from<T>(&self, first: &T, last: &u8) {
        self.push(Stop::between(address(first), address(last) + 1));
    }

    #[inline]
    fn push(&self, stop: Stop) {
        if let Some(place) = self.stops.get(self.length.get()) {
            place.set(stop);
            self.length.update(|length| length + 1);
        }
    }
}

/// Starts to bring a value into the cache, without waiting for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    Stop::over(value).prefetch();
}

impl Stop {
    #[inline]
    fn over<T: ?Sized>(value: &T) -> Self {
        Self::between(address(value), address(value) + size_of_val(value))
    }

    #[inline]
    fn between(start: usize, end: usize) -> Self {
        let first = start / CACHE_LINE_BYTES;
        let lines = end.div_ceil(CACHE_LINE_BYTES) - first;
        Self(first << 8 | lines.min(MAX_STOP_LINES))
    }

    #[inline]
    fn prefetch(self) {
        let first = self.0 >> 8;
        (first..first + (self.0 & 0xff)).for_each(|line| prefetch_line(line * CACHE_LINE_BYTES));
    }
}

#[inline]
fn address<T: ?Sized>(value: &T) -> usize {
    std::ptr::from_ref(value).addr()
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
