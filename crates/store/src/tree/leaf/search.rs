//! Finding a key in a leaf.

use wide::u8x16;

use super::{BYTES_PER_ENTRY, Leaf};
use crate::limits::LEAF_ENTRIES;
use crate::trail::prefetch_lines;
use crate::tree::layout::{Layout, Probe};
use crate::{Trail, prefetch};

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
        let entry = (place < self.len()).then(|| self.entry(place));
        entry.filter(|entry| probe.is(layout.key(entry)))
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
        prefetch(&*self.0);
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
        let front = &self.0.slice[..self.0.slice.len().min(BYTES_PER_ENTRY * LEAF_ENTRIES)];
        prefetch(&self.0.header);
        prefetch(front);
    }

    /// Starts to fetch the entry that probably has this key.
    #[inline]
    pub(in crate::tree) fn prefetch_entry(&self, probe: Probe<'_>) {
        let places = self.tagged(probe.tag());
        if places != 0 {
            prefetch(self.entry(places.trailing_zeros() as usize));
        }
    }

    /// Notes what finding one of its entries read.
    #[inline]
    pub(in crate::tree) fn note(&self, entry: &[u8], trail: &Trail) {
        let front_bytes = size_of_val(&self.0.header) + BYTES_PER_ENTRY * self.len();
        trail.note_from(&self.0.header, front_bytes);
        trail.note(entry);
    }

    /// Notes the whole leaf, for a search that may look anywhere in it.
    pub(in crate::tree) fn note_all(&self, trail: &Trail) {
        trail.note(&*self.0);
    }
}
