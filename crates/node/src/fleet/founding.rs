//! Which founding of the cluster this node belongs to.
//!
//! A cluster can be founded again with the same secrets, and then uses the same ids, epochs and indexes
//! for another history. So the first founder draws an id, every log records it before it takes anything from a peer,
//! and only nodes that have flushed the same id have a link. An empty node takes the first that it hears.
//! No id is drawn while any founder objects, as one does that knows of an earlier founding.

use rand::Rng;
use reprise_actor::{Effect, Report};
use reprise_types::probe::reached;
use reprise_types::{FoundingId, Moment, NodeId, WorldId};
use reprise_wal::{RecordBody, Recovered};

use crate::limits::FOUNDING_GRACE;
use crate::replicator::Replicator;
use crate::replicator::context::Host;

#[derive(Clone, Copy)]
pub(crate) enum Bootstrap {
    /// With the moment since which every founder has been heard to have none, while that lasts.
    Unknown(Option<Moment>),
    /// It has said why it will not found the cluster, and waits to hear of a founding.
    Objecting,
    /// It is told to no one until this write is flushed, or a crash could leave two ids in one cluster.
    Writing(FoundingId, u64),
    Known,
}

impl Bootstrap {
    /// When to found the cluster, if no one has called by then.
    pub(crate) fn deadline(self) -> Option<Moment> {
        match self {
            Self::Unknown(since) => Some(since? + FOUNDING_GRACE),
            _ => None,
        }
    }
}

impl Replicator {
    pub(crate) fn recover_founding(&mut self, recovered: &Recovered, effects: &mut Vec<Effect>) {
        if let Some(id) = recovered.founding {
            self.know_founding(id, effects);
        }
    }

    /// Takes what a peer's present process says that its founding is.
    pub(crate) fn hear_founding(&mut self, id: FoundingId) {
        if let Bootstrap::Unknown(_) | Bootstrap::Objecting = self.founding {
            self.adopt(id);
        }
    }

    pub(crate) fn report_stranger(&self, peer: NodeId, theirs: FoundingId) -> Option<Effect> {
        reached("node: a peer is of another founding");
        Some(Effect::Report(Report::OtherFounding {
            peer: self.host.directory.name(peer, &self.host.process.config),
            ours: self.host.peers.founding()?,
            theirs,
        }))
    }

    /// The pings of a node that has peers give this its turns.
    pub(crate) fn review_founding(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        match self.founding {
            Bootstrap::Unknown(since) if !self.host.process.config.founders.is_empty() => {
                let Host { process, peers, .. } = &self.host;
                let are_all_empty =
                    (process.config.fellow_founders()).all(|it| peers.has_no_founding(it));
                let since = are_all_empty.then(|| since.unwrap_or(now));
                self.founding = Bootstrap::Unknown(since);
                if since.is_some_and(|since| now >= since + FOUNDING_GRACE) {
                    self.found_or_object(effects);
                }
            }
            Bootstrap::Writing(id, write) if write <= self.host.writes.flushed() => {
                self.know_founding(id, effects);
            }
            _ => {}
        }
    }

    fn found_or_object(&mut self, effects: &mut Vec<Effect>) {
        let Host { process, peers, .. } = &self.host;
        let is_agreed = !(process.config.fellow_founders()).any(|it| peers.objects_to_founding(it));
        let reader = self.readers.keys().next().map(|reader| {
            format!("node {reader}, a confined reader, is of an earlier founding; keep its folder, stop it, and start the founders again")
        });
        if let Some(objection) = process.config.objection_to_founding.clone().or(reader) {
            effects.push(Effect::Report(Report::NotFounding(objection)));
            self.founding = Bootstrap::Objecting;
        } else if is_agreed && self.is_first_founder() {
            self.draw_founding();
        }
    }

    fn is_first_founder(&self) -> bool {
        let config = &self.host.process.config;
        config.founders.iter().map(|it| it.id).min() == Some(config.node)
    }

    fn draw_founding(&mut self) {
        let id = FoundingId(self.host.random.random_range(1..=u64::MAX));
        self.adopt(id);
    }

    fn adopt(&mut self, id: FoundingId) {
        let write = (self.host.writes).push(WorldId::DIRECTORY, RecordBody::Founding(id));
        self.founding = Bootstrap::Writing(id, write);
        // A lone founder has waited with its copy of the directory, in which it would have elected itself.
        if let Some(directory) = self.copies.get_mut(&WorldId::DIRECTORY) {
            directory.on_listed(None, Some(true));
            self.woken.insert(WorldId::DIRECTORY);
        }
    }

    fn know_founding(&mut self, id: FoundingId, effects: &mut Vec<Effect>) {
        effects.push(Effect::Report(Report::Founding(id)));
        self.founding = Bootstrap::Known;
        self.host.peers.set_founding(id);
    }
}
