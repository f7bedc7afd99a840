//! Making huge pages of the stretches of the heap that are nearly full of small ones.
//!
//! In a virtual machine, a cache miss on a small page takes twice as long, since finding the page misses too.
//! The stretches that are sparse stay as they are, so this costs little memory.

use std::collections::BTreeSet;
use std::io;

use crate::pages::{self, HUGE_PAGE_BYTES, SMALLEST_PAGE_BYTES};

/// A stretch is made huge once no more than one part in this many of it is absent.
const ABSENT_DIVISOR: usize = 6;
/// How many are made huge at one look. Each holds up, for a moment, any thread that touches it.
const PAGES_PER_LOOK: usize = 8;
/// The heap is searched for more at one look in this many.
const LOOKS_PER_SEARCH: u32 = 10;

#[derive(Default)]
pub(crate) struct Dense {
    /// The stretches that have been tried, and have lost no page since.
    tried: BTreeSet<usize>,
    due: Vec<usize>,
    looks_until_search: u32,
}

impl Dense {
    pub(crate) fn keep(&mut self) -> io::Result<()> {
        match self.looks_until_search.checked_sub(1) {
            Some(looks) => self.looks_until_search = looks,
            None => self.search()?,
        }
        for page in self
            .due
            .drain(self.due.len().saturating_sub(PAGES_PER_LOOK)..)
        {
            pages::allow_huge_pages(true);
            pages::touch_spare_huge_page();
            pages::collapse(page);
            pages::allow_huge_pages(false);
            self.tried.insert(page);
        }
        Ok(())
    }

    /// Giving part of a huge page back splits it. So this must follow at once, before the hole is filled again.
    pub(crate) fn search(&mut self) -> io::Result<()> {
        self.looks_until_search = LOOKS_PER_SEARCH;
        self.due.clear();
        for page in pages::arenas()?.into_iter().flat_map(pages::huge_pages) {
            let absent = pages::absent_bytes(page);
            if absent >= SMALLEST_PAGE_BYTES {
                self.tried.remove(&page);
            }
            if absent <= HUGE_PAGE_BYTES / ABSENT_DIVISOR && !self.tried.contains(&page) {
                self.due.push(page);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_that_is_nearly_full_is_made_whole_and_a_sparse_one_is_left() {
        pages::allow_huge_pages(false);
        let mut memory = vec![0_u8; pages::LEAST_ARENA_BYTES];
        let start = memory.as_ptr().addr();
        let full = (start + HUGE_PAGE_BYTES).next_multiple_of(HUGE_PAGE_BYTES);
        let sparse = full + HUGE_PAGE_BYTES;
        memory[full - start..][..HUGE_PAGE_BYTES / 8 * 7].fill(7);
        memory[sparse - start..][..HUGE_PAGE_BYTES / 2].fill(8);

        let mut dense = Dense::default();
        dense.keep().unwrap();
        dense.search().unwrap();

        let absent = [full, sparse].map(pages::absent_bytes);
        assert_eq!(absent, [0, HUGE_PAGE_BYTES / 2]);
        assert!(!dense.due.contains(&full));
        assert_eq!([full, sparse - 1].map(|it| memory[it - start]), [7, 0]);
    }
}
