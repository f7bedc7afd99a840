//! Finding a key in a leaf.

use wide::u8x16;

use super::{BYTES_PER_ENTRY, FIXED_BYTES, Leaf};
use crate::limits::{CACHE_LINE_BYTES, LEAF_ENTRIES};
use crate::prefetch::{prefetch, prefetch_lines};
use crate::tree::layout::{Layout, Probe};

/// The cache lines of a full leaf's header, tags and slots.
const FRONT_LINES: usize =
    (FIXED_BYTES + BYTES_PER_ENTRY * LEAF_ENTRIES).div_ceil(CACHE_LINE_BYTES);

impl Leaf {
    /// The entry with this key, and its place.
    #[inline(always)]
    pub(in crate::tree) fn find(&self, layout: Layout, probe: Probe<'_>) -> Option<(usize, &[u8])> {
        // The slots come from memory along with the tags, and not after them.
        prefetch_lines(self.0.slice.as_ptr().wrapping_add(2 * LEAF_ENTRIES), 2);
        let mut places = self.tagged(probe.tag());
        while places != 0 {
            let place = places.trailing_zeros() as usize;
            let entry = self.entry(place);
            if probe.is(layout.key(entry)) {
                return Some((place, entry));
            }
            places &= places - 1;
        }
        None
    }

    /// The entry at `place`, if there is one and it has this key.
    #[inline(always)]
    pub(in crate::tree) fn entry_with(
        &self,
        layout: Layout,
        place: usize,
        probe: Probe<'_>,
    ) -> Option<&[u8]> {
        if place >= self.len() {
            return None;
        }
        let entry = self.entry(place);
        probe.is(layout.key(entry)).then_some(entry)
    }

    /// A bit for each entry that has this tag.
    #[inline(always)]
    fn tagged(&self, tag: u8) -> u64 {
        let matches = |part: &[u8; 16]| u8x16::from_array(*part).simd_eq(u8x16::splat(tag));
        let (parts, _) = self.0.slice[..LEAF_ENTRIES].as_chunks();
        let masks = parts.iter().rev().map(|part| matches(part).to_bitmask());
        let all = masks.fold(0, |all, mask| all << 16 | u64::from(mask));
        all & !u64::MAX.unbounded_shl(self.0.header.count)
    }

    /// How many entries are below the key. Keys often only rise, so the last is tried first.
    pub(in crate::tree) fn rank(&self, layout: Layout, probe: Probe<'_>) -> usize {
        let (mut low, mut high) = (0, self.len());
        if high == 0 || probe.is_above(layout.key(self.entry(high - 1))) {
            return high;
        }
        // Otherwise each step of the search would wait for memory in turn.
        self.prefetch_all();
        high -= 1;
        while low < high {
            let middle = (low + high) / 2;
            match probe.is_above(layout.key(self.entry(middle))) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }

    /// Starts to fetch the header, the tags and the slots.
    #[inline]
    pub(in crate::tree) fn prefetch(&self) {
        prefetch_lines(&raw const self.0.header, FRONT_LINES);
    }

    /// The same and the first entry, which is at the far end.
    #[inline]
    pub(in crate::tree) fn prefetch_first(&self) {
        self.prefetch();
        prefetch_lines(self.0.slice.as_ptr_range().end.wrapping_sub(1), 1);
    }

    /// Starts to fetch the entries that may have the key with this tag.
    #[inline]
    pub(in crate::tree) fn prefetch_entry(&self, tag: u8) {
        self.entries_tagged(tag).for_each(prefetch);
    }

    /// The same, but only the one at `place` if that has the tag.
    #[inline(always)]
    pub(in crate::tree) fn prefetch_entry_near(&self, place: usize, tag: u8) {
        match place < self.len() && self.0.slice[place] == tag {
            true => prefetch(self.entry(place)),
            false => self.prefetch_entry(tag),
        }
    }

    /// Starts to fetch all of it, for a search that may look anywhere.
    pub(in crate::tree) fn prefetch_all(&self) {
        prefetch(&*self.0);
    }

    #[inline(always)]
    pub(in crate::tree) fn entries_tagged(&self, tag: u8) -> impl Iterator<Item = &[u8]> {
        let mut places = self.tagged(tag);
        std::iter::from_fn(move || {
            let place = (places != 0).then(|| places.trailing_zeros() as usize)?;
            places &= places - 1;
            Some(self.entry(place))
        })
    }
}
