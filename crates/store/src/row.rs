//! An owned row or key. Most are small, and those cost no allocation.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

const INLINE_BYTES: usize = 38;

/// A packed row or a key, cheap to clone. It compares and hashes as its bytes do.
#[derive(Clone)]
pub struct Row(Holder);

#[derive(Clone)]
enum Holder {
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Arc<[u8]>),
}

impl Row {
    pub(crate) const EMPTY: Self = Self(Holder::Inline(0, [0; INLINE_BYTES]));

    /// A copy of `bytes`, as `edit` leaves it.
    #[inline]
    pub(crate) fn edited(bytes: &[u8], edit: impl FnOnce(&mut [u8])) -> Self {
        if bytes.len() > INLINE_BYTES {
            let mut shared = Arc::from(bytes);
            edit(Arc::get_mut(&mut shared).expect("it is new"));
            return Self(Holder::Shared(shared));
        }
        let mut inline = [0; INLINE_BYTES];
        inline[..bytes.len()].copy_from_slice(bytes);
        edit(&mut inline[..bytes.len()]);
        Self(Holder::Inline(bytes.len() as u8, inline))
    }

    /// Becomes a copy of `bytes`. A row that is made elsewhere and then moved here is read back
    /// while it is still being written, which stalls the processor for longer than the copy takes.
    #[inline(always)]
    pub(crate) fn set(&mut self, bytes: &[u8]) {
        match &mut self.0 {
            Holder::Inline(length, inline) if bytes.len() <= INLINE_BYTES => {
                *length = bytes.len() as u8;
                inline[..bytes.len()].copy_from_slice(bytes);
            }
            _ => *self = bytes.into(),
        }
    }
}

impl From<&[u8]> for Row {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        match bytes.len() {
            ..=INLINE_BYTES => Self::edited(bytes, |_| {}),
            _ => Self(Holder::Shared(bytes.into())),
        }
    }
}

impl From<Vec<u8>> for Row {
    fn from(bytes: Vec<u8>) -> Self {
        bytes.as_slice().into()
    }
}

impl Default for Row {
    #[inline]
    fn default() -> Self {
        Self::EMPTY
    }
}

impl Deref for Row {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Holder::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Holder::Shared(bytes) => bytes,
        }
    }
}

impl AsRef<[u8]> for Row {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Borrow<[u8]> for Row {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl PartialEq for Row {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Row {}

impl PartialOrd for Row {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Row {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for Row {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:02x?}", &**self)
    }
}
