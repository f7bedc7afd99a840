//! Faulting memory in ahead of the allocator.
//!
//! It takes the chunks of an arena in order, and fills each from the front. So the chunks that are in
//! use, and the next few after them, are all that it will touch soon.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crate::pages::{self, SMALLEST_PAGE_BYTES, arena, collapse, fault_in, resident_pages};

const CHUNK_BYTES: usize = 32 << 20;
const SPARE_CHUNKS: usize = 2;

pub(crate) struct Ahead {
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
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self {
            memory: File::open("/proc/self/mem")?,
            used: BTreeSet::new(),
            spare: BTreeSet::new(),
            small: Vec::new(),
            sizes: String::new(),
        })
    }

    pub(crate) fn keep(&mut self) -> io::Result<()> {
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
            .inspect(|&page| fault_in(page))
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
                false => is_resident(chunk),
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
    pages::huge_pages(chunk..chunk + CHUNK_BYTES)
}

fn is_resident(chunk: usize) -> bool {
    huge_pages(chunk).any(|page| resident_pages(page) > 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pages::LEAST_ARENA_BYTES;

    #[test]
    fn two_chunks_are_kept_ready_beyond_the_last_that_was_written() {
        let mut memory = vec![0_u8; LEAST_ARENA_BYTES];
        let start = memory.as_ptr().addr();
        let first = (start + LEAST_ARENA_BYTES / 2).next_multiple_of(CHUNK_BYTES);
        let chunks = [0, 1, 2, 3, 4].map(|place| first + place * CHUNK_BYTES);
        let are_resident = || chunks.map(is_resident);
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
