//! What an [`Audit`](crate::Audit) found in each leaf, kept for the next.
//!
//! Checking and hashing a leaf's entries takes many times as long as a checksum of its bytes, and few leaves change
//! between two audits. A leaf with a known checksum has the same entries, so it adds the same sums. Every byte is
//! still read, and a bit that has flipped makes its leaf unknown.

use std::sync::Arc;

use reprise_types::Schema;
use rustc_hash::FxHashMap;

/// It takes about a hundredth of the memory that the rows do.
#[derive(Default)]
pub struct KnownLeaves {
    /// The sums mean nothing under another.
    schema: Option<Arc<Schema>>,
    /// By a leaf's checksum, where its sums begin.
    places: FxHashMap<u64, usize>,
    sums: Vec<u64>,
}

impl KnownLeaves {
    pub(crate) fn new(schema: Arc<Schema>) -> Self {
        let schema = Some(schema);
        Self {
            schema,
            ..Self::default()
        }
    }

    /// Says whether the earlier ones still hold, and if so makes room for as many.
    pub(crate) fn follow(&mut self, earlier: &Self) -> bool {
        let schemas = self.schema.as_ref().zip(earlier.schema.as_ref());
        let is_same = schemas.is_some_and(|(own, other)| Arc::ptr_eq(own, other));
        if is_same {
            self.places.reserve(earlier.places.len());
            self.sums.reserve(earlier.sums.len() / 8 * 9);
        }
        is_same
    }

    pub(crate) fn len(&self) -> usize {
        self.places.len()
    }

    pub(crate) fn get(&self, checksum: u64, length: usize) -> Option<&[u64]> {
        self.sums[*self.places.get(&checksum)?..].get(..length)
    }

    pub(crate) fn insert(&mut self, checksum: u64, sums: &[u64]) {
        self.places.insert(checksum, self.sums.len());
        self.sums.extend_from_slice(sums);
    }
}
