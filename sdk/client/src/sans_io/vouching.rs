//! Vouching for rows by their hashes, so that a node need not send them again.

use reprise_types::limits::MAX_CLIENT_FRAME_BYTES;
use reprise_types::protocol::{ClientMessage, HeldRows, Kept, Subscribe};
use reprise_types::wire;

use crate::Cache;

#[derive(Debug, Default)]
pub(super) struct Vouching {
    /// Whether the link's node has said that it takes hashes.
    pub(super) is_offered: bool,
    /// What that node has said of the swap that comes next.
    pub(super) kept: Kept,
    seed: u32,
}

impl Vouching {
    pub(super) fn new(seed: u32) -> Self {
        Self {
            seed,
            ..Self::default()
        }
    }

    pub(super) fn link_lost(&mut self) {
        *self = Self::new(self.seed);
    }

    /// The cache must hold every query that is added. A view that nearly fills a frame goes without hashes.
    pub(super) fn vouch(&mut self, subscribe: Subscribe, cache: &Cache) -> ClientMessage {
        if !self.is_offered || wire::encode(&subscribe).len() > MAX_CLIENT_FRAME_BYTES / 2 {
            return ClientMessage::Subscribe(subscribe);
        }
        self.seed = self.seed.wrapping_add(0x9e37_79b9);
        let queries = Vec::from_iter(subscribe.add.iter().map(|(id, _)| *id));
        let (seed, hashes) = (self.seed, cache.hashes(&queries, self.seed));
        ClientMessage::Resubscribe(subscribe, HeldRows { seed, hashes })
    }
}
