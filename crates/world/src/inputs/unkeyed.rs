//! HTTP calls that came without a key. Only its gateway can repeat such a call, and that gateway's own copy
//! runs the first attempt and tells it the outcome. So all that the world keeps is that it was settled.
//!
//! A gateway numbers these calls in order. One receipt of the world's own has a bit for each of many
//! numbers, and lasts for a lifetime after the latest. So they take no room worth counting, and none is refused.

use reprise_types::input::Action;
use reprise_types::{Answer, ErrorCode, Features, Identity, wire};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::World;
use crate::keys::KeyedReceipt;
use crate::limits::UNKEYED_CALLS_PER_RECEIPT;

/// The bits, and then a hash of the answers, so that copies whose answers differ are caught.
const BITS_BYTES: usize = UNKEYED_CALLS_PER_RECEIPT as usize / 8;
const BLOCK_BYTES: usize = BITS_BYTES + size_of::<u64>();

impl World {
    pub(super) fn keeps_only_a_bit_of(&self, action: &Action) -> bool {
        action.is_unkeyed_call() && Features::at(self.revision()).unkeyed_calls_keep_one_bit
    }

    /// What a repeat is told. Its gateway is still waiting only if its copy passed over the first attempt,
    /// by taking a snapshot of another.
    pub(super) fn recall_unkeyed(&self, number: u128) -> Option<Answer> {
        let (key, byte, bit) = place(number);
        let problem = "the call may have run, but this node missed its outcome";
        (self.block(key)[byte] & bit != 0)
            .then(|| Answer::Refused(ErrorCode::Unknown.because(problem)))
    }

    pub(super) fn settle_unkeyed(&mut self, number: u128, answer: &Answer) {
        let (key, byte, bit) = place(number);
        let mut block = self.block(key);
        block[byte] |= bit;
        let hash: &mut [u8; 8] = block.last_chunk_mut().expect("it ends with one");
        *hash = xxh3_64_with_seed(&wire::encode(answer), u64::from_le_bytes(*hash)).to_le_bytes();

        let (expires, receipt) = (self.clock.receipt_expiry(), KeyedReceipt::holding(&block));
        self.keys.keep(Identity::WORLD, key, expires, &receipt);
    }

    fn block(&self, key: u128) -> [u8; BLOCK_BYTES] {
        let kept = self.keys.bytes(Identity::WORLD, key);
        (kept.and_then(|it| it[..].try_into().ok())).unwrap_or([0; BLOCK_BYTES])
    }
}

/// A number's receipt, and its byte and bit there. The world's other receipts have positions for keys,
/// which are low.
fn place(number: u128) -> (u128, usize, u8) {
    let bit = (number % UNKEYED_CALLS_PER_RECEIPT) as usize;
    (
        !(number / UNKEYED_CALLS_PER_RECEIPT),
        bit / 8,
        1 << (bit % 8),
    )
}
