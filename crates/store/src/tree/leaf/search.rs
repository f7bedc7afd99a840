//! Finding a key in a leaf.

use wide::u8x16;

use super::{BYTES_PER_ENTRY, Leaf};
use crate::Trail;
use crate::limits::LEAF_ENTRIES;
use crate::tree::layout::{Layout, Probe};

impl Leaf {
    /// The entry with this key, and its place.
    #[inline(always)]
    pub(in crate::tree) fn find(&self, layout: Layout, probe: Probe<'_>) -> Option<(usize, &[u8])> {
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
        let mut middle = high.saturating_sub(1);
        while low < high {
            match probe.is_above(layout.key(self.entry(middle))) {
                true => low = middle + 1,
                false => high = middle,
            }
            middle = (low + high) / 2;
        }
        low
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
