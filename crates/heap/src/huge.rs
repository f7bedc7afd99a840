//! Switching huge pages on and off.

use std::fs;

use crate::Mode;
use crate::ahead::Ahead;
use crate::pages::{self, HUGE_PAGE_BYTES, SMALLEST_PAGE_BYTES};

/// How many pages are made huge at each look. Each is a copy, for which any thread that needs it waits.
const GATHERED_PER_LOOK: usize = 16;

#[derive(Default)]
pub(crate) struct HugePages {
    mode: Mode,
    ahead: Option<Ahead>,
    /// The places that were filled with small pages before this mode began, and have yet to be gathered.
    small: Vec<usize>,
}

impl HugePages {
    pub(crate) fn keep(&mut self, mode: Mode) {
        if std::mem::replace(&mut self.mode, mode) != mode {
            pages::allow_huge_pages(mode != Mode::Lean);
            self.ahead = (mode == Mode::Fast).then(Ahead::new).and_then(Result::ok);
            self.small = worth_gathering(mode);
        }
        let left = self.small.len().saturating_sub(GATHERED_PER_LOOK);
        self.small.drain(left..).for_each(pages::collapse);
        // Where this fails, as without `/proc`, each thread takes its own faults.
        self.ahead.iter_mut().for_each(|ahead| _ = ahead.keep());
    }
}

/// The most valuable come last. A fast heap gathers its own pages, all of them.
fn worth_gathering(mode: Mode) -> Vec<usize> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let arenas = maps.lines().filter_map(pages::arena);
    let arenas = arenas.filter(|_| mode == Mode::Dense);
    let is_half_full =
        |&page: &usize| pages::resident_pages(page) * SMALLEST_PAGE_BYTES >= HUGE_PAGE_BYTES / 2;
    let code = maps.lines().filter_map(pages::code);
    let code = code.filter(|_| mode != Mode::Lean);
    (arenas.flat_map(pages::huge_pages).filter(is_half_full))
        .chain(code.flat_map(pages::huge_pages))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dense_heap_gathers_only_the_places_that_are_mostly_in_use() {
        pages::allow_huge_pages(false);
        let mut memory = vec![0_u8; pages::LEAST_ARENA_BYTES];
        let start = memory.as_ptr().addr();
        let full = (start + HUGE_PAGE_BYTES).next_multiple_of(HUGE_PAGE_BYTES);
        let sparse = full + HUGE_PAGE_BYTES;
        memory[full - start..][..HUGE_PAGE_BYTES + 1].fill(7);
        std::hint::black_box(&mut memory);

        let gathered = worth_gathering(Mode::Dense);
        assert!(gathered.contains(&full) && !gathered.contains(&sparse));
        assert!(worth_gathering(Mode::Lean).is_empty());
    }

    #[test]
    fn the_programs_code_is_found_among_its_mappings() {
        let maps = fs::read_to_string("/proc/self/maps").unwrap();
        let lines = Vec::from_iter(maps.lines().filter(|it| pages::code(it).is_some()));
        assert!(matches!(lines[..], [line] if line.contains(" r-xp ")));
    }
}
