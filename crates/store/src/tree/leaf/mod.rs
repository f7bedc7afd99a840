//! A leaf: a sorted run of entries in one allocation that is barely larger than they are.
//!
//! ```text
//! header | a tag for each entry | a slot for each entry | spare | ... entry 2 | entry 1 | entry 0
//! ```
//!
//! A tag is a one-byte hash of the key, so a lookup reads the tags and then nearly always just the
//! entry that it wants. A slot holds the total size of the entries before its own, and a mark that
//! says the entry was written lately. Entries grow from the far end, so appending moves none.

mod search;

use std::cell::Cell;
use std::iter::repeat_n;
use std::ops::Range;

use triomphe::{Arc, HeaderSlice};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Generation;
use crate::limits::{LEAF_BYTES, LEAF_ENTRIES, LEAST_TRIM_BYTES};

/// The reference count, the header, and a word that is left to the allocator: mimalloc adds the
/// alignment to a request, which would push an exact fit into its next size.
const FIXED_BYTES: usize = 2 * size_of::<usize>() + size_of::<Header>();
/// An entry's tag and slot.
const BYTES_PER_ENTRY: usize = 3;
const MARK: u16 = 1 << 15;

type Block = HeaderSlice<Header, [u8]>;

#[derive(Clone)]
pub(crate) struct Leaf(Arc<Block>);

#[derive(Clone, Copy)]
struct Header {
    count: u32,
    entry_bytes: u32,
    age: Age,
}

/// When a leaf's entries were written, at the latest.
#[derive(Clone, Copy, Default)]
pub(super) struct Age {
    pub(super) marked: Generation,
    pub(super) unmarked: Generation,
}

/// An entry on its way into a leaf.
#[derive(Clone, Copy)]
pub(super) struct Item<'a> {
    pub(super) entry: &'a [u8],
    pub(super) tag: u8,
    pub(super) is_marked: bool,
}

impl Leaf {
    /// Holds `items`, which must [`fit`].
    pub(super) fn new(items: &[Item<'_>], age: Age) -> Self {
        Self::with_room(items, age, 0)
    }

    /// The leaf to follow this one, which is full of rising keys. It will fill up too.
    pub(super) fn successor(&self, first: Item<'_>) -> Self {
        Self::with_room(&[first], self.age(), self.allocated().min(LEAF_BYTES))
    }

    fn with_room(items: &[Item<'_>], age: Age, least_bytes: usize) -> Self {
        let entry_bytes = items.iter().map(|item| item.entry.len()).sum();
        let header = Header {
            count: items.len() as u32,
            entry_bytes: entry_bytes as u32,
            age,
        };
        let mut leaf = Self::allocate(header, size(items.len(), entry_bytes).max(least_bytes));

        let block = leaf.block_mut();
        let (end, mut offset) = (block.slice.len(), 0);
        for (place, item) in items.iter().enumerate() {
            block.slice[place] = item.tag;
            slots_mut(block)[place] = slot(offset, item.is_marked);
            offset += item.entry.len();
            block.slice[end - offset..][..item.entry.len()].copy_from_slice(item.entry);
        }
        leaf
    }

    #[inline]
    pub(super) fn len(&self) -> usize {
        self.0.header.count as usize
    }

    pub(super) fn entry_bytes(&self) -> usize {
        self.0.header.entry_bytes as usize
    }

    /// Of all that its entries are read by.
    pub(super) fn checksum(&self, seed: u32) -> u64 {
        let Header {
            count, entry_bytes, ..
        } = self.0.header;
        let sizes = u64::from(count) << 32 | u64::from(entry_bytes);
        let seed = xxh3_64_with_seed(&sizes.to_le_bytes(), seed.into());
        xxh3_64_with_seed(&self.0.slice, seed)
    }

    pub(super) fn age(&self) -> Age {
        self.0.header.age
    }

    /// When an entry was written, at the latest.
    pub(super) fn written(&self, place: usize) -> Generation {
        match self.slot(place) & MARK {
            0 => self.age().unmarked,
            _ => self.age().marked,
        }
    }

    /// Whether one more entry of this size would fit in what is already allocated.
    #[inline]
    pub(super) fn has_room(&self, length: usize) -> bool {
        let (count, entry_bytes) = (self.len() + 1, self.entry_bytes() + length);
        fit(count, entry_bytes) && size(count, entry_bytes) <= self.allocated()
    }

    /// Whether it is worth trying to join this leaf to a neighbour.
    pub(super) fn is_sparse(&self) -> bool {
        self.len() < LEAF_ENTRIES / 4 && self.entry_bytes() < LEAF_BYTES / 4
    }

    #[inline(always)]
    pub(super) fn entry(&self, place: usize) -> &[u8] {
        &self.0.slice[self.extent(place)]
    }

    pub(super) fn item(&self, place: usize) -> Item<'_> {
        Item {
            entry: self.entry(place),
            tag: self.0.slice[place],
            is_marked: self.slot(place) & MARK != 0,
        }
    }

    pub(super) fn items(&self) -> impl Iterator<Item = Item<'_>> {
        (0..self.len()).map(|place| self.item(place))
    }

    /// Readies the leaf for the edits below: unshares it, and clears an earlier generation's marks.
    /// If that copies it, its size is added to `copied_bytes`.
    #[inline]
    pub(super) fn open(&mut self, now: Generation, copied_bytes: &Cell<u64>) {
        if !self.0.is_unique() || self.age().marked != now {
            self.renew(now, copied_bytes);
        }
    }

    #[inline(never)]
    fn renew(&mut self, now: Generation, copied_bytes: &Cell<u64>) {
        if !self.0.is_unique() {
            copied_bytes.update(|it| it + size_of_val(&*self.0) as u64);
            self.0 = Arc::from_header_and_slice(self.0.header, &self.0.slice);
        }
        let block = self.block_mut();
        if block.header.age.marked != now {
            block.header.age = Age {
                marked: now,
                unmarked: block.header.age.marked,
            };
            change_slots(slots_mut(block), |slot| slot & !MARK);
        }
    }

    #[inline]
    pub(super) fn mark(&mut self, place: usize) {
        let slots = &mut slots_mut(self.block_mut())[place..=place];
        change_slots(slots, |slot| slot | MARK);
    }

    /// An entry, to be replaced with one of the same key.
    #[inline(always)]
    pub(super) fn overwrite(&mut self, place: usize) -> &mut [u8] {
        let extent = self.extent(place);
        self.mark(place);
        &mut self.block_mut().slice[extent]
    }

    /// Adds an entry, which must [`fit`].
    pub(super) fn insert(&mut self, place: usize, item: Item<'_>) {
        let (count, entry_bytes, length) = (self.len(), self.entry_bytes(), item.entry.len());
        let needed = size(count + 1, entry_bytes + length);
        if needed > self.allocated() {
            self.reallocate(needed);
        }

        let offset = self.offset(place);
        let block = self.block_mut();
        let bytes = &mut block.slice;
        let (start, end) = (bytes.len() - entry_bytes, bytes.len() - offset);
        bytes.copy_within(start..end, start - length);
        bytes[end - length..end].copy_from_slice(item.entry);

        let own_slot = count + 2 * place;
        bytes.copy_within(
            own_slot..BYTES_PER_ENTRY * count,
            own_slot + BYTES_PER_ENTRY,
        );
        bytes.copy_within(place..own_slot, place + 1);
        bytes[place] = item.tag;

        block.header.count += 1;
        block.header.entry_bytes += length as u32;
        let slots = slots_mut(block);
        slots[place] = slot(offset, item.is_marked);
        change_slots(&mut slots[place + 1..], |slot| slot + length as u16);
    }

    pub(super) fn remove(&mut self, place: usize) {
        let (count, entry_bytes, extent) = (self.len(), self.entry_bytes(), self.extent(place));
        let length = extent.len();
        let block = self.block_mut();
        let bytes = &mut block.slice;
        let start = bytes.len() - entry_bytes;
        bytes.copy_within(start..extent.start, start + length);

        let own_slot = count + 2 * place;
        bytes.copy_within(place + 1..own_slot, place);
        bytes.copy_within(own_slot + 2..BYTES_PER_ENTRY * count, own_slot - 1);

        block.header.count -= 1;
        block.header.entry_bytes -= length as u32;
        change_slots(&mut slots_mut(block)[place..], |slot| slot - length as u16);
    }

    /// Gives back spare room, but not so eagerly that one row coming and going copies the leaf.
    pub(super) fn trim(&mut self) {
        let needed = size(self.len(), self.entry_bytes());
        if size_class(needed + LEAST_TRIM_BYTES) < self.allocated() {
            self.reallocate(needed);
        }
    }

    fn allocate(header: Header, needed: usize) -> Self {
        let zeros = repeat_n(0, size_class(needed) - FIXED_BYTES);
        Self(Arc::from_header_and_iter(header, zeros))
    }

    fn allocated(&self) -> usize {
        FIXED_BYTES + self.0.slice.len()
    }

    fn reallocate(&mut self, needed: usize) {
        let (front, back) = (BYTES_PER_ENTRY * self.len(), self.entry_bytes());
        let mut moved = Self::allocate(self.0.header, needed);
        let (old, new) = (&self.0.slice, &mut moved.block_mut().slice);
        let entries_start = new.len() - back;
        new[..front].copy_from_slice(&old[..front]);
        new[entries_start..].copy_from_slice(&old[old.len() - back..]);
        *self = moved;
    }

    #[inline]
    fn block_mut(&mut self) -> &mut Block {
        Arc::get_mut(&mut self.0).expect("the leaf was opened")
    }

    #[inline]
    fn slots(&self) -> &[[u8; 2]] {
        self.0.slice[self.len()..BYTES_PER_ENTRY * self.len()]
            .as_chunks()
            .0
    }

    #[inline]
    fn slot(&self, place: usize) -> u16 {
        u16::from_le_bytes(self.slots()[place])
    }

    /// The total size of the entries before `place`.
    #[inline]
    fn offset(&self, place: usize) -> usize {
        let offset = |&slot| usize::from(u16::from_le_bytes(slot) & !MARK);
        self.slots().get(place).map_or(self.entry_bytes(), offset)
    }

    #[inline(always)]
    fn extent(&self, place: usize) -> Range<usize> {
        let end = self.0.slice.len();
        end - self.offset(place + 1)..end - usize::from(self.slot(place) & !MARK)
    }
}

/// The bytes that a leaf needs.
pub(super) fn size(count: usize, entry_bytes: usize) -> usize {
    FIXED_BYTES + BYTES_PER_ENTRY * count + entry_bytes
}

/// Whether one leaf may hold this much. A lone entry's slot is 0, so it can be of any size.
pub(super) fn fit(count: usize, entry_bytes: usize) -> bool {
    count <= 1 || (count <= LEAF_ENTRIES && size(count, entry_bytes) <= LEAF_BYTES)
}

/// The gap between the sizes that allocators offer near `bytes`: four to each doubling.
pub(super) fn size_step(bytes: usize) -> usize {
    (1 << bytes.ilog2()) / 4
}

/// Rounds up to what the allocator would take anyway, so that the leaf can use it. Even the
/// smallest has room for a full set of tags, which a search reads whether or not they are there.
fn size_class(bytes: usize) -> usize {
    let bytes = bytes.max(FIXED_BYTES + LEAF_ENTRIES);
    match bytes <= LEAF_BYTES {
        true => bytes.next_multiple_of(size_step(bytes)),
        false => bytes,
    }
}

fn slot(offset: usize, is_marked: bool) -> [u8; 2] {
    (offset as u16 | if is_marked { MARK } else { 0 }).to_le_bytes()
}

#[inline]
fn slots_mut(block: &mut Block) -> &mut [[u8; 2]] {
    let count = block.header.count as usize;
    block.slice[count..BYTES_PER_ENTRY * count]
        .as_chunks_mut()
        .0
}

#[inline]
fn change_slots(slots: &mut [[u8; 2]], change: impl Fn(u16) -> u16) {
    for slot in slots {
        *slot = change(u16::from_le_bytes(*slot)).to_le_bytes();
    }
}
