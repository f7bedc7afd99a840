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

pub(crate) struct Ahead {
    /// The process's memory, to be read without racing the threads that own it.
    memory: File,
    /// Each is filled once. What the allocator later gives back stays given.
    used: BTreeSet<usize>,
    /// Filled, and still all zeros.
    spare: BTreeSet<usize>,
    /// The process's sizes when its arenas were last searched.
    sizes: String,
}

impl Ahead {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self {
            memory: File::open("/proc/self/mem")?,
            used: BTreeSet::new(),
            spare: BTreeSet::new(),
            sizes: String::new(),
        })
    }

    pub(crate) fn keep(&mut self) -> io::Result<()> {
        let sizes = fs::read_to_string("/proc/self/statm")?;
        if sizes != self.sizes || self.spare.iter().any(|&chunk| self.is_written(chunk)) {
            self.sizes = sizes;
            let maps = fs::read_to_string("/proc/self/maps")?;
            maps.lines().filter_map(arena).for_each(|it| self.fill(it));
        }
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
            if !was_spare {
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
