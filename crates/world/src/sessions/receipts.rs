//! One session's memory of its calls: how far they are settled, and the answers that its client may
//! still ask for.

use std::collections::VecDeque;

use reprise_store::prefetch;
use reprise_types::input::Call;
use reprise_types::limits::MAX_UNSETTLED_CALLS;
use reprise_types::{Answer, Error, Outcome, Sequence, probe};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::fingerprint::Fingerprint;
use crate::limits::{MAX_SESSION_RECEIPT_BYTES, SESSION_RECEIPT_BYTES};

/// A ring no larger than this is kept, however empty it is.
const SMALL_RING: usize = 128;

/// What one attempt at a call needs.
pub(crate) enum Turn<'a> {
    /// Nothing: it must wait for an earlier call.
    PassOver,
    /// To be refused. Its client has said that it would not ask again, but a gateway may not know that.
    Acknowledged,
    /// The answer that it got before, if one was kept.
    Settled(Option<&'a Answer>),
    /// To be settled now.
    Next,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Receipts {
    /// No call up to here will ever run, unless it already has.
    settled: Sequence,
    acknowledged: Sequence,
    /// In order of sequence, all above `acknowledged`.
    kept: VecDeque<Receipt>,
    #[serde(skip)]
    kept_bytes: usize,
    #[serde(skip)]
    kept_hash: u128,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Receipt {
    sequence: Sequence,
    answer: Answer,
    /// Kept so that dropping the receipt need not read its payload again. A `u128` would be padded.
    #[serde(skip)]
    hash: [u8; 16],
}

impl Receipts {
    /// Drops the receipts that the client has no more need of.
    #[inline]
    pub(crate) fn acknowledge(&mut self, up_to: Sequence) {
        self.acknowledged = self.acknowledged.max(up_to);
        // A client that gave up on a lost call must neither wait for it nor be surprised by it.
        self.settled = self.settled.max(up_to);

        while let Some(oldest) = self.kept.front().filter(|it| it.sequence <= up_to) {
            self.kept_bytes -= payload(&oldest.answer).len();
            self.kept_hash = (self.kept_hash).wrapping_sub(u128::from_ne_bytes(oldest.hash));
            self.kept.pop_front();
        }
        if self.kept.is_empty() {
            // Goes back to the start of the ring, so that one call at a time uses one cache line.
            self.kept.clear();
        }
        if self.kept.capacity() > SMALL_RING.max(8 * self.kept.len()) {
            self.kept.shrink_to(SMALL_RING.max(2 * self.kept.len()));
        }
    }

    /// Gives back the memory that its weight does not count.
    pub(super) fn trim(&mut self) {
        self.kept.shrink_to_fit();
    }

    /// About the memory that it takes, but the same on every copy.
    #[inline]
    pub(super) fn weight(&self) -> u64 {
        self.kept.len() as u64 * SESSION_RECEIPT_BYTES + self.kept_bytes as u64
    }

    /// Starts to fetch the receipt that the next call will probably drop.
    #[inline]
    pub(super) fn warm(&self) {
        self.kept.front().inspect(|oldest| prefetch(*oldest));
    }

    /// Applies the rule that [`Call`] states.
    pub(crate) fn turn(&self, call: &Call) -> Turn<'_> {
        if call.sequence <= self.acknowledged {
            probe::reached("world: a call came after its acknowledgement");
            Turn::Acknowledged
        } else if call.sequence <= self.settled {
            let place = (self.kept).binary_search_by_key(&call.sequence, |it| it.sequence);
            Turn::Settled(place.ok().map(|place| &self.kept[place].answer))
        } else if call.after <= self.settled || probe::planted("run-out-of-order") {
            Turn::Next
        } else {
            probe::reached("world: a call overtook a lost one");
            Turn::PassOver
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.kept.len() as u64 >= MAX_UNSETTLED_CALLS
            || self.kept_bytes >= MAX_SESSION_RECEIPT_BYTES
    }

    /// Settles a call, and with it every earlier one, as never to run.
    pub(crate) fn skip(&mut self, sequence: Sequence) {
        self.settled = sequence;
    }

    /// Settles a call with an answer for its retries.
    #[inline]
    pub(crate) fn keep(&mut self, sequence: Sequence, answer: Answer) {
        self.settled = sequence;
        if probe::planted("lose-receipt") && sequence.0.is_multiple_of(4) {
            return;
        }
        self.push(sequence, answer);
    }

    #[inline(always)]
    fn push(&mut self, sequence: Sequence, answer: Answer) {
        let hash = hash(sequence, &answer);
        self.kept_bytes += payload(&answer).len();
        self.kept_hash = self.kept_hash.wrapping_add(hash);
        let hash = hash.to_ne_bytes();
        self.kept.push_back(Receipt {
            sequence,
            answer,
            hash,
        });
    }

    /// Works out the totals afresh, which a snapshot does not hold.
    pub(crate) fn recount(&mut self) {
        (self.kept_bytes, self.kept_hash) = (0, 0);
        for receipt in std::mem::take(&mut self.kept) {
            self.push(receipt.sequence, receipt.answer);
        }
    }

    /// That of the latest call, for a bit to be flipped in.
    pub(crate) fn last_position_mut(&mut self) -> Option<&mut u64> {
        match &mut self.kept.back_mut()?.answer {
            Answer::Ran(outcome) => Some(&mut outcome.position.0),
            _ => None,
        }
    }

    pub(super) fn describe(&self, print: Fingerprint) -> Fingerprint {
        (print.word(self.settled.0).word(self.acknowledged.0)).wide(self.kept_hash)
    }
}

/// The part of an answer that varies in size.
fn payload(answer: &Answer) -> &[u8] {
    match answer {
        Answer::Ran(Outcome { result, .. }) => match result {
            Ok(value) => value,
            Err(failure) => failure.message.as_bytes(),
        },
        Answer::NeverRuns(Error { message, .. }) | Answer::Refused(Error { message, .. }) => {
            message.as_bytes()
        }
    }
}

fn hash(sequence: Sequence, answer: &Answer) -> u128 {
    let (position, kind) = match answer {
        Answer::Ran(Outcome { position, result }) => {
            let failure = result.as_ref().err();
            (position.0, failure.map_or(0, |it| 1 + it.kind as u64))
        }
        Answer::NeverRuns(error) | Answer::Refused(error) => (0, error.code as u64),
    };
    (Fingerprint::new().word(sequence.0).word(position))
        .wide(xxh3_128_with_seed(payload(answer), kind))
        .finish()
}
