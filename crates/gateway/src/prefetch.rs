//! Fetching connections into the cache before they are needed.
//!
//! A gateway has too many for the cache, and each is a chain of allocations. So a step along the chain is taken
//! for several at once, and they wait for memory together. Nothing that can be observed depends on this.

use reprise_actor::Ticket;
use reprise_store::prefetch;
use reprise_world::Notice;

use super::Gateway;
use super::connection::{Connection, Stage};
use crate::limits::UNHURRIED_WRITES_PER_POLL;

impl Connection {
    fn prefetch_parts(&self) {
        self.outbox.prefetch_contents();
        self.compression.as_deref().inspect(|it| it.prefetch());
        if let Stage::Playing(player) = &self.stage {
            prefetch(&**player);
        }
    }
}

impl Gateway {
    pub(super) fn prefetch_recipients(&self, notices: &[Notice]) {
        let tickets = notices.iter().map(|it| Ticket(it.to.ticket));
        let slots = tickets
            .filter(|it| it.gateway() == self.id)
            .map(Ticket::slot);
        // A pipeline's replies come in runs.
        let mut last = None;
        let slots = slots.filter(move |&it| last.replace(it) != Some(it));
        let connections = slots.filter_map(|it| self.connections.get(it));
        connections.clone().for_each(prefetch);
        connections.for_each(Connection::prefetch_parts);
    }

    /// Each write that is taken from the schedule prepares for two of those behind it.
    pub(super) fn prefetch_later_writes(&self) {
        let after_polls = |polls: usize| {
            let slot = self
                .schedule
                .waiting_at(polls * UNHURRIED_WRITES_PER_POLL)?;
            self.connections.get(slot)
        };
        after_polls(1).inspect(|it| it.prefetch_parts());
        after_polls(2).inspect(|&it| prefetch(it));
    }
}
