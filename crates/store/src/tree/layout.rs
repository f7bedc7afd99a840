//! How a key and a value share the one run of bytes that a tree stores for them: an entry.

use std::cmp::Ordering;

/// Where an entry's key and value are. All of a tree's entries have the same layout.
#[derive(Clone, Copy, Debug)]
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

    /// The key, if `entry` is long enough to have one.
    #[inline]
    pub(crate) fn checked_key(self, entry: &[u8]) -> Option<&[u8]> {
        match self {
            Self::Fixed { key_end, .. } => entry.get(..key_end.into()),
            Self::Framed => entry.get(2..frame_end(entry.get(..2)?)),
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
            Self::Fixed { value_start, .. } => scratch.extend(&key[..value_start.into()]),
            Self::Framed => {
                scratch.extend((key.len() as u16).to_be_bytes());
                scratch.extend(key);
            }
        }
        scratch.extend(value);
        scratch
    }
}

#[inline]
fn frame_end(entry: &[u8]) -> usize {
    2 + usize::from(u16::from_be_bytes([entry[0], entry[1]]))
}

/// A key's first eight bytes as a number, padded with zeros. Keys with different heads sort as
/// their heads do.
#[inline]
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

/// A one-byte hash of a key's two ends. Colliding tags cost at most a look at each entry of a leaf.
#[inline]
pub(super) fn tag(key: &[u8]) -> u8 {
    const MIX: u64 = 0x9e37_79b9_7f4a_7c15;
    let tail = head(&key[key.len().saturating_sub(8)..]);
    ((head(key).wrapping_mul(MIX).rotate_left(32) ^ tail).wrapping_mul(MIX) >> 56) as u8
}
