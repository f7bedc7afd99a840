//! Faulting memory in ahead of the allocator.
//!
//! It takes the chunks of an arena in order, and fills each from the front. So the chunks that are in
//! use, and the next few after them, are all that it will touch soon.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

const CHUNK_BYTES: usize = 32 << 20;
const SPARE_CHUNKS: usize = 2;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const SMALLEST_PAGE_BYTES: usize = 4 << 10;
/// Nothing else that the process maps for writing is so large.
const LEAST_ARENA_BYTES: usize = 1 << 30;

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

/// Switches huge pages on and off, and keeps some ready while they are on.
#[derive(Default)]
pub(crate) struct HugePages {
    are_on: bool,
    ahead: Option<Ahead>,
}

impl HugePages {
    pub(crate) fn keep(&mut self, are_wanted: bool) {
        if std::mem::replace(&mut self.are_on, are_wanted) != are_wanted {
            allow_huge_pages(are_wanted);
            self.ahead = are_wanted.then(Ahead::new).and_then(Result::ok);
        }
        // Where this fails, as without `/proc`, each thread takes its own faults.
        self.ahead.iter_mut().for_each(|ahead| _ = ahead.keep());
    }
}

struct Ahead {
    /// The process's memory, to be read without racing the threads that own it.
    memory: File,
    /// Each is filled once. What the allocator later gives back stays given.
    used: BTreeSet<usize>,
    /// Filled, and still all zeros.
    spare: BTreeSet<usize>,
    /// Those that were in use before this began, and so have small pages. A few are made huge at each look.
    small: Vec<usize>,
    /// The process's sizes when its arenas were last searched.
    sizes: String,
}

impl Ahead {
    fn new() -> io::Result<Self> {
        Ok(Self {
            memory: File::open("/proc/self/mem")?,
            used: BTreeSet::new(),
            spare: BTreeSet::new(),
            small: Vec::new(),
            sizes: String::new(),
        })
    }

    fn keep(&mut self) -> io::Result<()> {
        let sizes = fs::read_to_string("/proc/self/statm")?;
        if sizes != self.sizes || self.spare.iter().any(|&chunk| self.is_written(chunk)) {
            let maps = fs::read_to_string("/proc/self/maps")?;
            maps.lines().filter_map(arena).for_each(|it| self.fill(it));
            self.sizes = sizes;
        }
        let left = self.small.len().saturating_sub(SPARE_CHUNKS);
        self.small
            .drain(left..)
            .flat_map(huge_pages)
            .for_each(collapse);
        Ok(())
    }

    fn fill(&mut self, arena: Range<usize>) {
        let first = arena.start.next_multiple_of(CHUNK_BYTES);
        let mut spares_wanted = 0;
        for chunk in (first..=arena.end - CHUNK_BYTES).step_by(CHUNK_BYTES) {
            if self.used.contains(&chunk) {
                spares_wanted = SPARE_CHUNKS;
                continue;
            }
            let was_spare = self.spare.remove(&chunk);
            let is_used = match was_spare {
                true => self.is_written(chunk),
                false => resident_pages(chunk) > 0,
            };
            if is_used {
                self.used.insert(chunk);
                spares_wanted = SPARE_CHUNKS;
            } else if spares_wanted > 0 {
                self.spare.insert(chunk);
                spares_wanted -= 1;
            } else {
                continue;
            }
            if is_used && self.sizes.is_empty() {
                self.small.push(chunk);
            } else if !was_spare {
                huge_pages(chunk).for_each(fault_in);
            }
        }
    }

    fn is_written(&self, chunk: usize) -> bool {
        huge_pages(chunk).any(|page| {
            let mut sample = [0; SMALLEST_PAGE_BYTES];
            let read = self.memory.read_exact_at(&mut sample, page as u64);
            read.is_err() || sample != [0; SMALLEST_PAGE_BYTES]
        })
    }
}

fn huge_pages(chunk: usize) -> impl Iterator<Item = usize> {
    (chunk..chunk + CHUNK_BYTES).step_by(HUGE_PAGE_BYTES)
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

fn resident_pages(chunk: usize) -> usize {
    let mut pages = [0; CHUNK_BYTES / SMALLEST_PAGE_BYTES];
    // SAFETY: there is a byte for each page, and an address that is not mapped is only an error.
    unsafe { libc::mincore(chunk as _, CHUNK_BYTES, pages.as_mut_ptr()) };
    pages.iter().filter(|&page| page & 1 == 1).count()
}

/// A page at a time, since no thread can map anything until the call returns.
fn fault_in(page: usize) {
    // SAFETY: it changes no byte of any mapping.
    unsafe { libc::madvise(page as _, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
}

/// Gathers small pages into a huge one. A kernel that cannot does so by itself, much later.
fn collapse(page: usize) {
    fault_in(page);
    // SAFETY: it changes no byte of any mapping.
    unsafe { libc::madvise(page as _, HUGE_PAGE_BYTES, COLLAPSE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_chunks_are_kept_ready_beyond_the_last_that_was_written() {
        let mut memory = vec![0_u8; LEAST_ARENA_BYTES];
        let start = memory.as_ptr().addr();
        let first = (start + LEAST_ARENA_BYTES / 2).next_multiple_of(CHUNK_BYTES);
        let chunks = [0, 1, 2, 3, 4].map(|place| first + place * CHUNK_BYTES);
        let are_resident = || chunks.map(|chunk| resident_pages(chunk) > 0);
        let mut ahead = Ahead::new().unwrap();

        memory[chunks[0] - start] = 7;
        ahead.keep().unwrap();
        ahead.keep().unwrap();
        assert_eq!(are_resident(), [true, true, true, false, false]);

        memory[chunks[1] - start] = 8;
        ahead.keep().unwrap();
        assert_eq!(are_resident(), [true, true, true, true, false]);
        assert_eq!(memory[chunks[0] - start..][..2], [7, 0]);
    }
}
