//! The requests that reducers have made, in one queue for each destination, until their outcomes are in.

use std::sync::Arc;

use reprise_sandbox::Module;
use reprise_types::outside::{Address, Request, StreamId};
use reprise_types::{Bytes, Timestamp, WorldId, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::hashed_map::HashedMap;
use crate::limits::{MAX_QUEUE_BYTES, OUTGOING_OVERHEAD_BYTES};

/// See the [module](self).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outbox {
    /// The streams of new requests follow from it. It is drawn with the first.
    pub(crate) stream: Option<StreamId>,
    last_number: u64,
    /// What the entries and the failed outcomes weigh.
    bytes: u64,
    pub(super) entries: HashedMap<(String, u64), Outgoing>,
    queues: HashedMap<String, Queue>,
    pub(super) failed: HashedMap<u64, FailedOutcome>,
}

/// A request in the outbox.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    /// With the number, it names the request for ever.
    pub stream: StreamId,
    /// It rises with each request of the world.
    pub number: u64,
    /// The time of the transaction that made it.
    pub sent_at: Timestamp,
    /// The history that it is for. An HTTP call has the default. Until this is set, it has not left.
    pub bound_to: Option<Address>,
    /// What the reducer asked for.
    pub request: Arc<Request>,
    /// The world whose timer is known to have caused it, if any. This is neither stored nor hashed, and no reducer sees it.
    #[serde(skip)]
    pub timer_of: Option<WorldId>,
}

/// What waits for one destination.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Queue {
    /// How many requests.
    pub count: u64,
    /// What they weigh.
    pub bytes: u64,
    /// Those up to this number are bound, and no later one is.
    pub bound: u64,
    /// The number of the newest that it has had.
    pub last: u64,
}

/// An outcome whose reducer failed. It is kept, since it may stand for a player's property.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedOutcome {
    /// The request.
    pub outgoing: Outgoing,
    /// Packed.
    pub outcome: Bytes,
    /// Why the reducer failed.
    pub error: String,
}

impl Outgoing {
    pub(crate) fn is_bound_to(&self, nonce: u64) -> bool {
        self.bound_to.as_ref().is_some_and(|it| it.nonce == nonce)
    }

    fn key(&self) -> (String, u64) {
        (self.request.target.destination().to_owned(), self.number)
    }

    fn weight(&self) -> u64 {
        let bytes = wire::Size::of(&self.request).bytes + self.request.value.ty.footprint();
        OUTGOING_OVERHEAD_BYTES + bytes as u64
    }
}

impl FailedOutcome {
    fn weight(&self) -> u64 {
        self.outgoing.weight() + (self.outcome.len() + self.error.len()) as u64
    }
}

impl Outbox {
    pub(super) fn hash(&self) -> u128 {
        let maps = [self.entries.hash(), self.queues.hash(), self.failed.hash()];
        match (self.stream, self.last_number, self.bytes, maps) {
            (None, 0, 0, [0, 0, 0]) => 0,
            parts => xxh3_128(&wire::encode(&parts)),
        }
    }

    pub(super) fn is_sound(&self) -> bool {
        self.entries.is_sound() && self.queues.is_sound() && self.failed.is_sound()
    }

    /// Whether a request is still what was hashed. One that is not must not leave.
    pub fn is_intact(&self, outgoing: &Outgoing) -> bool {
        self.entries.is_intact(&outgoing.key())
    }

    /// The stream of the requests for a destination that are made in this life and era, once there has been a request.
    pub(crate) fn own_stream(&self, destination: &str) -> Option<StreamId> {
        self.stream.map(|root| stream_to(root, destination))
    }

    /// The number of the latest request.
    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    /// How many requests await their outcomes.
    pub fn waiting(&self) -> usize {
        self.entries.len()
    }

    /// Whether nothing would be lost with it: no request awaits its outcome, and no outcome its reducer.
    pub fn is_settled(&self) -> bool {
        self.waiting() + self.failed_count() == 0
    }

    /// What it all weighs.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The destinations that have anything waiting.
    pub fn queues(&self) -> impl Iterator<Item = (&String, &Queue)> {
        self.queues.iter()
    }

    /// Those that come after a name, in order.
    pub fn destinations_after(&self, name: &str) -> impl Iterator<Item = &String> {
        self.queues.keys_after(name.to_owned())
    }

    /// What waits for one.
    pub fn queue(&self, destination: &str) -> Option<&Queue> {
        self.queues.get(destination)
    }

    /// A destination's requests that come after a number, in order.
    pub fn after<'a>(
        &'a self,
        destination: &str,
        number: u64,
    ) -> impl Iterator<Item = &'a Outgoing> + use<'a> {
        let key = |number| (destination.to_owned(), number);
        self.entries
            .range(key(number.saturating_add(1))..=key(u64::MAX))
    }

    /// One request.
    pub fn get(&self, destination: &str, number: u64) -> Option<&Outgoing> {
        self.entries.get(&(destination.to_owned(), number))
    }

    /// The outcomes whose reducers failed, in the order of their requests.
    pub fn failed(&self) -> impl Iterator<Item = &FailedOutcome> {
        self.failed.iter().map(|it| it.1)
    }

    /// How many of those there are.
    pub fn failed_count(&self) -> usize {
        self.failed.len()
    }

    /// A queue may take only as much as it leaves free, so stalled ones always leave room for another.
    pub(super) fn check_room(
        &self,
        destination: &str,
        count: u64,
        bytes: u64,
        capacity: u64,
    ) -> Result<(), String> {
        let more = bytes + count * OUTGOING_OVERHEAD_BYTES;
        let queue = self.queue(destination).copied().unwrap_or_default();
        let free = capacity.saturating_sub(self.bytes + more);
        match queue.bytes + more <= MAX_QUEUE_BYTES.min(free) {
            true => Ok(()),
            false => Err(format!(
                "the outbox has no more room for `{destination}`, which has yet to answer {}",
                queue.count
            )),
        }
    }

    /// Whether every request that waits for a destination is bound.
    pub(crate) fn is_all_bound(&self, destination: &str) -> bool {
        self.queue(destination).is_none_or(|it| it.bound == it.last)
    }

    /// Its number must be beyond all that its destination has.
    pub(crate) fn push(&mut self, outgoing: Outgoing) {
        let (key, weight) = (outgoing.key(), outgoing.weight());
        let mut queue = self.queue(&key.0).copied().unwrap_or_default();
        (queue.count, queue.bytes, queue.last) = (queue.count + 1, queue.bytes + weight, key.1);
        if outgoing.bound_to.is_some() {
            queue.bound = key.1;
        }
        self.bytes += weight;
        self.last_number = self.last_number.max(key.1);
        self.queues.insert(key.0.clone(), queue);
        self.entries.insert(key, outgoing);
    }

    /// The requests for a destination, up to a number, that are not bound.
    pub fn unbound<'a>(
        &'a self,
        destination: &str,
        through: u64,
    ) -> impl Iterator<Item = &'a Outgoing> + use<'a> {
        let bound = self.queue(destination).map_or(0, |it| it.bound);
        self.after(destination, bound)
            .take_while(move |it| it.number <= through)
    }

    /// Returns whether there were any to bind.
    pub(crate) fn bind(&mut self, destination: &str, through: u64, to: &Address) -> bool {
        let Some(mut queue) = self.queue(destination).copied() else {
            return false;
        };
        let before = queue.bound;
        for mut outgoing in Vec::from_iter(self.unbound(destination, through).cloned()) {
            queue.bound = outgoing.number;
            outgoing.bound_to = Some(to.clone());
            self.entries.insert(outgoing.key(), outgoing);
        }
        self.queues.insert(destination.to_owned(), queue);
        queue.bound != before
    }

    /// Binds to another history a destination's requests for the one with this nonce. Returns whether there were any.
    pub(crate) fn rebind(&mut self, destination: &str, nonce: u64, to: &Address) -> bool {
        let is_bound = |it: &&Outgoing| it.is_bound_to(nonce);
        let bound = Vec::from_iter(self.after(destination, 0).filter(is_bound).cloned());
        let has_any = !bound.is_empty();
        for mut outgoing in bound {
            outgoing.bound_to = Some(to.clone());
            self.entries.insert(outgoing.key(), outgoing);
        }
        has_any
    }

    /// The same for all of a destination's requests, whatever they were bound to.
    pub(super) fn bind_all(&mut self, destination: &str, to: &Address) {
        let queue = self.queue(destination).map(|&it| Queue { bound: 0, ..it });
        self.queues.set(destination.to_owned(), queue);
        self.bind(destination, u64::MAX, to);
    }

    pub(crate) fn remove(&mut self, outgoing: &Outgoing) {
        let (key, weight) = (outgoing.key(), outgoing.weight());
        self.entries.remove(&key);
        let mut queue = *self.queue(&key.0).expect("every entry is in a queue");
        (queue.count, queue.bytes) = (queue.count - 1, queue.bytes - weight);
        self.bytes -= weight;
        self.queues.set(key.0, (queue.count > 0).then_some(queue));
    }

    pub(crate) fn keep_failed(&mut self, failed: FailedOutcome) {
        let number = failed.outgoing.number;
        self.take_failed(number);
        self.bytes += failed.weight();
        self.last_number = self.last_number.max(number);
        self.failed.insert(number, failed);
    }

    pub(crate) fn take_failed(&mut self, number: u64) -> Option<FailedOutcome> {
        let failed = self.failed.remove(&number)?;
        self.bytes -= failed.weight();
        Some(failed)
    }
}

pub(crate) fn draw_stream(from: &impl Serialize) -> StreamId {
    let hash = Module::hash_of(&wire::encode(from));
    StreamId(*hash.first_chunk().expect("a hash is 32 bytes"))
}

/// Whoever knows a stream can speak for it. So each destination has its own, which tells nothing of another's.
pub(crate) fn stream_to(root: StreamId, destination: &str) -> StreamId {
    draw_stream(&(root, destination))
}
