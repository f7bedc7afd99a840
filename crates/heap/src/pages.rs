//! What Linux knows of the allocator's pages, and can be asked to do with them.

use std::ops::Range;
use std::{fs, io, ptr};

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

/// The stretches of addresses that the allocator has taken.
pub(crate) fn arenas() -> io::Result<Vec<Range<usize>>> {
    let maps = fs::read_to_string("/proc/self/maps")?;
    Ok(maps.lines().filter_map(arena).collect())
}

/// The addresses on a line of `/proc/self/maps`, if they look like the allocator's.
fn arena(line: &str) -> Option<Range<usize>> {
    let (addresses, rest) = line.split_once(' ')?;
    let (start, end) = addresses.split_once('-')?;
    let parse = |hex| usize::from_str_radix(hex, 16).ok();
    let range = parse(start)?..parse(end)?;
    let is_plain_memory = rest.starts_with("rw-p 00000000 00:00 0");
    (is_plain_memory && range.len() >= LEAST_ARENA_BYTES).then_some(range)
}

/// Where the huge pages that fit within these addresses would begin.
pub(crate) fn huge_pages(within: Range<usize>) -> impl Iterator<Item = usize> {
    let numbers = within.start.div_ceil(HUGE_PAGE_BYTES)..within.end / HUGE_PAGE_BYTES;
    numbers.map(|it| it * HUGE_PAGE_BYTES)
}

/// How much of a huge page's stretch has no memory behind it.
pub(crate) fn absent_bytes(page: usize) -> usize {
    let mut pages = [0; HUGE_PAGE_BYTES / SMALLEST_PAGE_BYTES];
    // SAFETY: there is a byte for each page, and an address that is not mapped is only an error.
    unsafe { libc::mincore(page as _, HUGE_PAGE_BYTES, pages.as_mut_ptr()) };
    pages.iter().filter(|&page| page & 1 == 0).count() * SMALLEST_PAGE_BYTES
}

/// A page at a time, since no thread can map anything until the call returns.
pub(crate) fn fault_in(page: usize) {
    // SAFETY: it changes no byte of any mapping.
    unsafe { libc::madvise(page as _, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
}

/// Gathers small pages into a huge one. A kernel that cannot does so by itself, much later.
pub(crate) fn collapse(page: usize) {
    fault_in(page);
    // SAFETY: it changes no byte of any mapping.
    unsafe { libc::madvise(page as _, HUGE_PAGE_BYTES, COLLAPSE) };
}

/// Takes a huge page and frees it, so that the next one that this thread takes has been touched. In a virtual
/// machine the first touch can take 5 ms, and a [`collapse`] would hold up other threads for all of that.
pub(crate) fn touch_spare_huge_page() {
    let (bytes, access) = (2 * HUGE_PAGE_BYTES, libc::PROT_READ | libc::PROT_WRITE);
    let kind = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: the mapping is new, and nothing else comes to know of it.
    unsafe {
        let spare = libc::mmap(ptr::null_mut(), bytes, access, kind, -1, 0);
        if spare != libc::MAP_FAILED {
            libc::madvise(spare, bytes, libc::MADV_HUGEPAGE);
            fault_in(spare.addr().next_multiple_of(HUGE_PAGE_BYTES));
            libc::munmap(spare, bytes);
        }
    }
}
