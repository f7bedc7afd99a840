//! Which founding of the cluster this node belongs to.
//!
//! A cluster can be founded again with the same secrets, and then uses the same ids, epochs and indexes
//! for another history. So the first founder draws an id, every log records it before it takes anything from a peer,
//! and only nodes that have flushed the same id have a link. An empty node takes the first that it hears.
//!
//! Founders that are all empty may be new, or their disks may be lost or not yet mounted, and nothing that they can
//! see tells which. So an id is drawn only on an operator's order. The order is carried out at once or refused, and
//! is never kept, so it cannot take effect later.
//!
//! Only a founder that was there when the order was given may stand with an empty log. One that has merely heard the
//! id waits to be sent the log. The id names the life that drew it, so that the other founders can tell.

use rand::Rng;
use reprise_actor::{Effect, Report};
use reprise_types::probe::{planted, reached};
use reprise_types::{Error, ErrorCode, FoundingId, Moment, NodeId, WorldId};
use reprise_wal::{RecordBody, Recovered};

use crate::host::Host;
use crate::limits::FOUNDING_GRACE;
use crate::peers::reports::EarlierCluster;
use crate::replicator::Replicator;

#[derive(Clone, Copy)]
pub(crate) enum Bootstrap {
    /// With the moment since which every founder has been heard to have none, while that lasts.
    Unknown(Option<Moment>),
    /// That has lasted long enough for a node that has the cluster to call, and the operator has been told.
    AwaitingOrder,
    /// It is told to no one until this write is flushed, or a crash could leave two ids in one cluster.
    Writing(FoundingId, u64),
    Known,
}

impl Bootstrap {
    /// When to ask for the operator's order, if no one has called by then.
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
            let directory = recovered.worlds.get(&WorldId::DIRECTORY);
            self.host.saw_founding = directory.is_some_and(|it| it.nonce == Some(id.0));
            self.know_founding(id, effects);
        }
    }

    /// Takes what a peer's present process says that its founding is.
    pub(crate) fn hear_founding(&mut self, id: FoundingId) {
        if let Bootstrap::Unknown(_) | Bootstrap::AwaitingOrder = self.founding {
            let is_witness =
                (self.unfounded_first).is_some_and(|it| it.nonce as u32 == id.0 as u32);
            self.adopt(id, is_witness);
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
        if !self.is_founded()
            && let Some(first) = self
                .first_founder()
                .filter(|&it| self.host.peers.has_no_founding(it))
        {
            self.unfounded_first = self.host.peers.life(first);
        }
        match self.founding {
            Bootstrap::Unknown(_) | Bootstrap::AwaitingOrder
                if self.unheard_founder().is_some() =>
            {
                self.founding = Bootstrap::Unknown(None);
            }
            Bootstrap::Unknown(since) if !self.host.process.config.founders.is_empty() => {
                let since = since.unwrap_or(now);
                self.founding = Bootstrap::Unknown(Some(since));
                if now >= since + FOUNDING_GRACE {
                    self.founding = Bootstrap::AwaitingOrder;
                    let remembers = self.host.process.config.remembers_founding;
                    effects.push(Effect::Report(Report::Unfounded { remembers }));
                    if planted("found-without-an-order") {
                        _ = self.found(true);
                    }
                }
            }
            Bootstrap::Writing(id, write) if write <= self.shard.writes.flushed() => {
                self.know_founding(id, effects);
            }
            _ => {}
        }
    }

    fn first_founder(&self) -> Option<NodeId> {
        self.host
            .process
            .config
            .founders
            .iter()
            .map(|it| it.id)
            .min()
    }

    /// A fellow founder that is not known to be empty.
    fn unheard_founder(&self) -> Option<NodeId> {
        let Host { process, peers, .. } = &self.host;
        (process.config.fellow_founders()).find(|&it| !peers.has_no_founding(it))
    }

    /// Whether its log has a founding.
    pub(crate) fn is_founded(&self) -> bool {
        matches!(self.founding, Bootstrap::Known)
    }

    /// The operator's order. Only the first founder takes it, so that two orders cannot draw two ids.
    pub(crate) fn found(&mut self, replace: bool) -> Result<(), Error> {
        let config = &self.host.process.config;
        let name = |node| self.host.directory.name(node, config);
        let first = self.first_founder();
        if let Bootstrap::Known = self.founding {
            return Err(ErrorCode::Superseded.because("this node already has a cluster"));
        }
        if let Bootstrap::Writing(..) = self.founding {
            return Err(ErrorCode::Unavailable.because("this node is writing a founding"));
        }
        if first != Some(config.node) {
            return Err(ErrorCode::Malformed.because("only the first --member takes this order"));
        }
        if let Some(founder) = self.unheard_founder() {
            let words = format!(
                "every founder is needed, and node {} is out of reach",
                name(founder)
            );
            return Err(ErrorCode::Unavailable.because(words));
        }
        if let Bootstrap::Unknown(_) = self.founding {
            return Err(ErrorCode::Unavailable.because("the founders have only just met"));
        }
        self.check_for_earlier_cluster(replace)?;

        let random = u64::from(self.shard.random.random_range(1..=u32::MAX));
        let id = FoundingId(random << 32 | u64::from(self.host.process.life.nonce as u32));
        self.adopt(id, true);
        Ok(())
    }

    /// A confined reader cannot bring the cluster back, but would go on showing its worlds.
    fn check_for_earlier_cluster(&self, replace: bool) -> Result<(), Error> {
        let Host {
            process,
            peers,
            directory,
            ..
        } = &self.host;
        let config = &process.config;
        let own = self.earlier_cluster();
        let fellows = config
            .fellow_founders()
            .map(|it| (it, peers.earlier_cluster(it)));
        for (founder, sign) in fellows.chain([(config.node, own)]) {
            let name = directory.name(founder, config);
            let words = match sign {
                Some(EarlierCluster::Reader(reader)) => format!(
                    "node {reader}, a confined reader, is of an earlier founding; keep its folder, stop it, \
                     and start the founders again"
                ),
                Some(EarlierCluster::Note) if !replace => format!(
                    "node {name} has been part of a cluster with these secrets. Bring back its disks or \
                     its other nodes. If they are gone for good, `reprise cluster init --replace` founds \
                     one with no worlds"
                ),
                _ => continue,
            };
            return Err(ErrorCode::Superseded.because(words));
        }
        Ok(())
    }

    pub(crate) fn earlier_cluster(&self) -> Option<EarlierCluster> {
        let reader = self.readers.keys().next().copied();
        let note = self.host.process.config.remembers_founding;
        (reader.map(EarlierCluster::Reader)).or(note.then_some(EarlierCluster::Note))
    }

    fn adopt(&mut self, id: FoundingId, is_witness: bool) {
        if is_witness {
            self.host.saw_founding = true;
            (self.shard.writes).push(WorldId::DIRECTORY, RecordBody::Nonce(id.0));
        }
        let write = (self.shard.writes).push(WorldId::DIRECTORY, RecordBody::Founding(id));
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
        self.host.process.founding.get_or_init(|| id);
        self.woken.insert(WorldId::DIRECTORY);
    }
}
