//! Asking the processor for memory ahead of time. Nothing that can be observed depends on it.

use crate::limits::{CACHE_LINE_BYTES, MAX_PREFETCH_BYTES};

/// Starts to bring a value into the cache, without waiting for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    let end = start + size_of_val(value).min(MAX_PREFETCH_BYTES);
    let mut line = start - start % CACHE_LINE_BYTES;
    while line < end {
        prefetch_line(line);
        line += CACHE_LINE_BYTES;
    }
}

/// The same for all of a struct, however large.
#[inline(always)]
pub fn prefetch_whole<T>(value: &T) {
    prefetch_lines(value, size_of::<T>().div_ceil(CACHE_LINE_BYTES) + 1);
}

/// The same for the places where a list's next few items will go.
#[inline]
pub fn prefetch_room<T>(list: &[T], items: usize) {
    let lines = (items * size_of::<T>()).div_ceil(CACHE_LINE_BYTES);
    prefetch_lines(list.as_ptr_range().end, lines);
}

/// Starts to bring some cache lines in, from any address.
#[inline(always)]
pub fn prefetch_lines<T>(first: *const T, count: usize) {
    (0..count).for_each(|line| prefetch_line(first.addr() + line * CACHE_LINE_BYTES));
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
