//! What the connection beneath a link shows, between whole messages.

use reprise_types::{Moment, NodeId};

use super::Peers;

impl Peers {
    pub(in crate::replicator) fn on_closed(&mut self, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            (link.heard_at, link.is_connection_known) = (None, false);
        }
    }

    /// Bytes do not say whose they are, so they count only on a connection that has carried a whole message.
    /// They end a silence too, since the next ping may be a minute behind.
    pub(in crate::replicator) fn on_sending(&mut self, peer: NodeId, now: Moment) {
        if let Some(link) = self.links.get_mut(&peer)
            && link.is_connection_known
            && link.boot.is_some()
        {
            link.heard_at = Some(now);
            link.sending_since.get_or_insert(now);
        }
    }

    /// Whether a message is taking long to come, so that an answer may be that one or be waiting behind it.
    pub(in crate::replicator) fn is_congested(&self, peer: NodeId, now: Moment) -> bool {
        let since = self.links.get(&peer).and_then(|link| link.sending_since);
        let usual = self.process.config.tuning.ping_interval;
        self.is_up(peer) && since.is_some_and(|since| now.since(since) > usual)
    }
}
