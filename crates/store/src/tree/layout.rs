//! How a key and a value share the one run of bytes that a tree stores for them: an entry.

use std::cmp::Ordering;

/// Multiplying by this spreads a number over the high bits.
pub(super) const MIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// Where an entry's key and value are. All of a tree's entries have the same layout.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Layout {
    /// The key is a prefix of fixed size and the value is a suffix. They may overlap: a row that
    /// starts with its key is an entry as it stands.
    Fixed { key_end: u16, value_start: u16 },
    /// The key's size in two bytes, the key, and the value.
    Framed,
}

impl Layout {
    #[inline]
    pub(crate) fn key(self, entry: &[u8]) -> &[u8] {
        match self {
            Self::Fixed { key_end, .. } => &entry[..key_end.into()],
            Self::Framed => &entry[2..frame_end(entry)],
        }
    }

    #[inline]
    pub(crate) fn value(self, entry: &[u8]) -> &[u8] {
        match self {
            Self::Fixed { value_start, .. } => &entry[value_start.into()..],
            Self::Framed => &entry[frame_end(entry)..],
        }
    }

    #[inline]
    pub(crate) fn value_mut(self, entry: &mut [u8]) -> &mut [u8] {
        let start = entry.len() - self.value(entry).len();
        &mut entry[start..]
    }

    /// The key, if `entry` is long enough to have one.
    #[inline]
    pub(crate) fn checked_key(self, entry: &[u8]) -> Option<&[u8]> {
        match self {
            Self::Fixed { key_end, .. } => entry.get(..key_end.into()),
            Self::Framed => entry.get(2..frame_end(entry.get(..2)?)),
        }
    }

    /// The size of the [entry](Self::entry) for these.
    #[inline]
    pub(crate) fn entry_bytes(self, key: &[u8], value: &[u8]) -> usize {
        match self {
            Self::Fixed { value_start, .. } => usize::from(value_start) + value.len(),
            Self::Framed => 2 + key.len() + value.len(),
        }
    }

    /// Makes an entry, in `scratch` if it has to be put together.
    #[inline]
    pub(crate) fn entry<'a>(
        self,
        key: &[u8],
        value: &'a [u8],
        scratch: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        scratch.clear();
        match self {
            Self::Fixed { value_start: 0, .. } => return value,
            Self::Fixed { value_start, .. } => {
                scratch.extend_from_slice(&key[..value_start.into()])
            }
            Self::Framed => {
                scratch.extend((key.len() as u16).to_be_bytes());
                scratch.extend_from_slice(key);
            }
        }
        scratch.extend_from_slice(value);
        scratch
    }
}

#[inline]
fn frame_end(entry: &[u8]) -> usize {
    2 + usize::from(u16::from_be_bytes([entry[0], entry[1]]))
}

/// A key's first eight bytes as a number, padded with zeros. Keys with different heads sort as
/// their heads do.
#[inline(always)]
pub(super) fn head(key: &[u8]) -> u64 {
    if let Some(first) = key.first_chunk() {
        return u64::from_be_bytes(*first);
    }
    // The two ends of a shorter key overlap, and agree where they do.
    match (key.first_chunk(), key.last_chunk()) {
        (Some(&first), Some(&last)) => {
            let [first, last] = [first, last].map(|half| u64::from(u32::from_be_bytes(half)));
            first << 32 | last << (64 - 8 * key.len())
        }
        _ => (key.iter().zip([56, 48, 40]))
            .fold(0, |head, (&byte, shift)| head | u64::from(byte) << shift),
    }
}

/// Compares keys a word at a time. They are too short to repay a call to `memcmp`.
#[inline]
pub(crate) fn compare(mut left: &[u8], mut right: &[u8]) -> Ordering {
    loop {
        let order = head(left).cmp(&head(right));
        if order.is_ne() || left.len() <= 8 || right.len() <= 8 {
            return order.then(left.len().cmp(&right.len()));
        }
        (left, right) = (&left[8..], &right[8..]);
    }
}

/// A key that is being looked for, with what every comparison would work out again.
#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    pub(super) key: &'a [u8],
    pub(super) head: u64,
    /// The last eight bytes, or the head of a shorter key.
    tail: u64,
}

impl<'a> Probe<'a> {
    #[inline(always)]
    pub(super) fn new(key: &'a [u8]) -> Self {
        let head = head(key);
        let tail = key
            .last_chunk()
            .map_or(head, |last| u64::from_be_bytes(*last));
        Self { key, head, tail }
    }

    /// A hash of the key's two ends. Its high bits are the best.
    #[inline(always)]
    pub(super) fn hash(self) -> u64 {
        (self.head.wrapping_mul(MIX).rotate_left(32) ^ self.tail).wrapping_mul(MIX)
    }

    /// One byte of the hash. A collision costs a look at one more entry of a leaf.
    #[inline]
    pub(super) fn tag(self) -> u8 {
        (self.hash() >> 56) as u8
    }

    #[inline(always)]
    pub(super) fn is(self, other: &[u8]) -> bool {
        let other = Probe::new(other);
        let ends = |it: Probe<'_>| (it.head, it.tail, it.key.len());
        ends(self) == ends(other) && (self.key.len() <= 16 || self.key == other.key)
    }

    #[inline(always)]
    pub(super) fn is_above(self, other: &[u8]) -> bool {
        let order = self.head.cmp(&head(other));
        order.then_with(|| compare(self.key, other)).is_gt()
    }
}
