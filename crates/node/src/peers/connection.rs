//! What the connection beneath a link shows, between whole messages.

use reprise_types::{Moment, NodeId};

use super::Peers;

impl Peers {
    pub(crate) fn on_closed(&mut self, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            (link.heard_at, link.is_connection_known) = (None, false);
            link.assembly = Default::default();
        }
    }

    /// Bytes do not say whose they are, so they count only on a connection that has carried a whole message.
    /// They end a silence too, since the next ping may be a minute behind.
    pub(crate) fn on_sending(&mut self, peer: NodeId, now: Moment) {
        if let Some(link) = self.links.get_mut(&peer)
            && link.is_connection_known
            && link.boot.is_some()
        {
            link.heard_at = Some(now);
            link.sending_since.get_or_insert(now);
        }
    }

    /// Whether a peer could lead, and does not stutter.
    pub(crate) fn is_steady(&self, peer: NodeId) -> bool {
        self.is_willing_to_lead(peer) && self.links[&peer].health.is_steady
    }

    /// Whether that holds of half of the peers within reach. Otherwise the whole cluster is busy, and moving work
    /// about would only add to it.
    pub(crate) fn are_half_steady(&self) -> bool {
        let up = || self.linked().filter(|&it| self.is_up(it));
        let steady = up().filter(|&it| self.is_steady(it)).count();
        steady > 0 && steady * 2 >= up().count()
    }

    /// Whether a peer can flush a vote. One that only stutters would rather not lead, and is as good a voter as any.
    pub(crate) fn can_vote(&self, peer: NodeId) -> bool {
        self.is_willing_to_lead(peer) || self.is_outpaced(peer)
    }

    /// Whether a peer gives way because it stutters.
    pub(crate) fn is_outpaced(&self, peer: NodeId) -> bool {
        self.is_up(peer) && self.links[&peer].health.is_outpaced()
    }

    /// Whether a message is taking long to come, so that an answer may be that one or be waiting behind it.
    pub(crate) fn is_congested(&self, peer: NodeId, now: Moment) -> bool {
        let tuning = &self.process.config.tuning;
        let link = self.links.get(&peer).filter(|it| it.down_since.is_none());
        link.is_some_and(|link| {
            (link.sending_since).is_some_and(|since| now.since(since) > tuning.ping_interval)
                || link.assembly.is_growing(tuning.request_timeout, now)
        })
    }
}
