//! A running hash of all that a world's transactions have written, sent and returned.
//!
//! The other hashes are of states. An event leaves nothing in those, and nor does a row that has been
//! overwritten or a receipt that has been acknowledged, but clients have been told of each.

use reprise_sandbox::Event;
use reprise_store::Change;
use reprise_types::{Bytes, Failure, Features, Revision};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// It stays zero under the revisions whose hashes had no such part.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trace(u64);

#[derive(Clone, Copy)]
enum Item {
    Write = 1,
    Deletion,
    Event,
    Value,
    Failure,
}

/// Two traces' hashes differ by a small multiple of this. Flags and counters that are in the same sum do not.
const STRIDE: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
const INVERSE: u128 = 0x2896_9101_c228_2353_2f07_eb1a_988d_4a1d;
const _: () = assert!(STRIDE.wrapping_mul(INVERSE) == 1);

impl Trace {
    pub(crate) fn hash(self) -> u128 {
        u128::from(self.0).wrapping_mul(STRIDE)
    }

    /// Whether two sums could differ by this much for no reason but their traces.
    pub(crate) fn explains(difference: u128) -> bool {
        let strides = difference.wrapping_mul(INVERSE);
        u64::try_from(strides.min(strides.wrapping_neg())).is_ok()
    }

    #[inline]
    pub(super) fn note_changes(&mut self, changes: &[Change], revision: Revision) {
        if !Features::at(revision).hash_covers_history {
            return;
        }
        for change in changes {
            match &change.after {
                Some(row) => self.note(Item::Write, change.table.0, row),
                None => self.note(Item::Deletion, change.table.0, &change.key),
            }
        }
    }

    #[inline]
    pub(super) fn note_end(
        &mut self,
        events: &[Event],
        result: &Result<Bytes, Failure>,
        revision: Revision,
    ) {
        if !Features::at(revision).hash_covers_history {
            return;
        }
        (events.iter()).for_each(|event| self.note(Item::Event, event.table.0, &event.row));
        match result {
            Ok(value) => self.note(Item::Value, 0, value),
            Err(it) => self.note(Item::Failure, it.kind as u16, it.message.as_bytes()),
        }
    }

    #[inline]
    fn note(&mut self, item: Item, detail: u16, bytes: &[u8]) {
        self.mix((item as u64) << 16 | u64::from(detail));
        self.mix(xxh3_64(bytes));
    }

    /// It can be undone, so two traces that differ still do after any run of the same words.
    #[inline]
    fn mix(&mut self, word: u64) {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        self.0 = (self.0 ^ word).wrapping_mul(ODD).rotate_left(29);
    }
}
