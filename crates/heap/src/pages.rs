//! The process's mappings, and the sizes of their pages.

use std::ops::Range;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
pub(crate) const SMALLEST_PAGE_BYTES: usize = 4 << 10;
/// Nothing else that the process maps for writing is so large.
pub(crate) const LEAST_ARENA_BYTES: usize = 1 << 30;

/// Linux's `MADV_COLLAPSE`, which not every C library names.
const COLLAPSE: libc::c_int = 25;

/// Decides whether pages that the process touches from now on may be huge.
pub(crate) fn allow_huge_pages(is_allowed: bool) {
    let (is_disabled, unused): (libc::c_ulong, libc::c_ulong) = ((!is_allowed).into(), 0);
    // SAFETY: it takes no address, and changes no byte of any mapping.
    unsafe {
        libc::prctl(
            libc::PR_SET_THP_DISABLE,
            is_disabled,
            unused,
            unused,
            unused,
        )
    };
}

/// The addresses on a line of `/proc/self/maps`, and the rest of it.
fn mapping(line: &str) -> Option<(Range<usize>, &str)> {
    let (addresses, rest) = line.split_once(' ')?;
    let (start, end) = addresses.split_once('-')?;
    let parse = |hex| usize::from_str_radix(hex, 16).ok();
    Some((parse(start)?..parse(end)?, rest))
}

/// Those addresses, if they look like the allocator's.
pub(crate) fn arena(line: &str) -> Option<Range<usize>> {
    let (range, rest) = mapping(line)?;
    let is_plain_memory = rest.starts_with("rw-p 00000000 00:00 0");
    (is_plain_memory && range.len() >= LEAST_ARENA_BYTES).then_some(range)
}

/// Those addresses, if they hold this program's code.
pub(crate) fn code(line: &str) -> Option<Range<usize>> {
    let here = (code as fn(_) -> _) as usize;
    Some(mapping(line)?.0).filter(|it| it.contains(&here))
}

/// Those that lie wholly within a range.
pub(crate) fn huge_pages(range: Range<usize>) -> impl Iterator<Item = usize> {
    let first = range.start.next_multiple_of(HUGE_PAGE_BYTES);
    (first..range.end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES).step_by(HUGE_PAGE_BYTES)
}

/// How many of the small pages in the place of a huge one are resident.
pub(crate) fn resident_pages(page: usize) -> usize {
    let mut pages = [0; HUGE_PAGE_BYTES / SMALLEST_PAGE_BYTES];
    // SAFETY: there is a byte for each page, and an address that is not mapped is only an error.
    unsafe { libc::mincore(page as _, HUGE_PAGE_BYTES, pages.as_mut_ptr()) };
    pages.iter().filter(|&page| page & 1 == 1).count()
}

/// A page at a time, since no thread can map anything until the call returns.
pub(crate) fn fault_in(page: usize) {
    // SAFETY: it changes no byte of any mapping.
    unsafe { libc::madvise(page as _, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
}

/// Gathers small pages into a huge one. A kernel that cannot does so by itself, much later, or not at all.
pub(crate) fn collapse(page: usize) {
    // SAFETY: it changes no byte of any mapping.
    unsafe { libc::madvise(page as _, HUGE_PAGE_BYTES, COLLAPSE) };
}
