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
use reprise_actor::{Config, Effect, Report};
use reprise_types::membership::VoterId;
use reprise_types::probe::{planted, reached};
use reprise_types::{Error, ErrorCode, FoundingId, Moment, NodeId, WorldId};
use reprise_wal::RecordBody;

use super::context::{FleetContext, FleetEffect};
use crate::host::Host;
use crate::limits::FOUNDING_GRACE;
use crate::peers::reports::EarlierCluster;

#[derive(Clone, Copy)]
enum Bootstrap {
    /// With the moment since which every founder has been heard to have none, while that lasts.
    Unknown(Option<Moment>),
    /// That has lasted long enough for a node that has the cluster to call, and the operator has been told.
    AwaitingOrder,
    /// It is told to no one until this write is flushed, or a crash could leave two ids in one cluster.
    Writing(FoundingId, u64),
    Known,
}

#[derive(Default)]
pub(super) struct Founding {
    bootstrap: Bootstrap,
    /// The last life of the first founder that was seen to have no founding.
    unfounded_first: Option<VoterId>,
}

impl Default for Bootstrap {
    fn default() -> Self {
        Self::Unknown(None)
    }
}

impl Founding {
    /// When to ask for the operator's order, if no one has called by then.
    pub(super) fn deadline(&self) -> Option<Moment> {
        match self.bootstrap {
            Bootstrap::Unknown(since) => Some(since? + FOUNDING_GRACE),
            _ => None,
        }
    }

    pub(super) fn recover(
        &mut self,
        id: FoundingId,
        is_witness: bool,
        context: &mut FleetContext<'_>,
    ) {
        context.host.saw_founding = is_witness;
        self.know_founding(id, context);
    }

    /// Takes what a peer's present process says that its founding is.
    pub(super) fn hear(&mut self, id: FoundingId, context: &mut FleetContext<'_>) {
        if let Bootstrap::Unknown(_) | Bootstrap::AwaitingOrder = self.bootstrap {
            let is_witness =
                (self.unfounded_first).is_some_and(|it| it.nonce as u32 == id.0 as u32);
            self.adopt(id, is_witness, context);
        }
    }

    /// The pings of a node that has peers give this its turns.
    pub(super) fn review(&mut self, context: &mut FleetContext<'_>) {
        let now = context.now();
        if !self.is_known()
            && let Some(first) =
                first_founder(context.host).filter(|&it| context.host.peers.has_no_founding(it))
        {
            self.unfounded_first = context.host.peers.life(first);
        }
        match self.bootstrap {
            Bootstrap::Unknown(_) | Bootstrap::AwaitingOrder
                if unheard_founder(context.host).is_some() =>
            {
                self.bootstrap = Bootstrap::Unknown(None);
            }
            Bootstrap::Unknown(since) if !context.host.process.config.founders.is_empty() => {
                let since = since.unwrap_or(now);
                self.bootstrap = Bootstrap::Unknown(Some(since));
                if now >= since + FOUNDING_GRACE {
                    self.bootstrap = Bootstrap::AwaitingOrder;
                    let remembers = context.host.process.config.remembers_founding;
                    context
                        .effects
                        .push(Effect::Report(Report::Unfounded { remembers }));
                    if planted("found-without-an-order") {
                        _ = self.found(true, context);
                    }
                }
            }
            Bootstrap::Writing(id, write) if write <= context.writes.flushed() => {
                self.know_founding(id, context);
            }
            _ => {}
        }
    }

    /// Whether its log has a founding.
    pub(super) fn is_known(&self) -> bool {
        matches!(self.bootstrap, Bootstrap::Known)
    }

    /// The operator's order. Only the first founder takes it, so that two orders cannot draw two ids.
    pub(super) fn found(
        &mut self,
        replace: bool,
        context: &mut FleetContext<'_>,
    ) -> Result<(), Error> {
        let config = &context.host.process.config;
        let name = |node| context.host.directory.name(node, config);
        let first = first_founder(context.host);
        if let Bootstrap::Known = self.bootstrap {
            return Err(ErrorCode::Superseded.because("this node already has a cluster"));
        }
        if let Bootstrap::Writing(..) = self.bootstrap {
            return Err(ErrorCode::Unavailable.because("this node is writing a founding"));
        }
        if first != Some(config.node) {
            return Err(ErrorCode::Malformed.because("only the first --member takes this order"));
        }
        if let Some(founder) = unheard_founder(context.host) {
            let words = format!(
                "every founder is needed, and node {} is out of reach",
                name(founder)
            );
            return Err(ErrorCode::Unavailable.because(words));
        }
        if let Bootstrap::Unknown(_) = self.bootstrap {
            return Err(ErrorCode::Unavailable.because("the founders have only just met"));
        }
        check_for_earlier_cluster(replace, context)?;

        let random = u64::from(context.random.random_range(1..=u32::MAX));
        let id = FoundingId(random << 32 | u64::from(context.host.process.life.nonce as u32));
        self.adopt(id, true, context);
        Ok(())
    }

    fn adopt(&mut self, id: FoundingId, is_witness: bool, context: &mut FleetContext<'_>) {
        assert!(
            matches!(
                self.bootstrap,
                Bootstrap::Unknown(_) | Bootstrap::AwaitingOrder
            ),
            "a log has one founding"
        );
        if is_witness {
            context.host.saw_founding = true;
            (context.writes).push(WorldId::DIRECTORY, RecordBody::Nonce(id.0));
        }
        let write = (context.writes).push(WorldId::DIRECTORY, RecordBody::Founding(id));
        self.bootstrap = Bootstrap::Writing(id, write);
        // A lone founder has waited with its copy of the directory, in which it would have elected itself.
        context.ask(FleetEffect::StartDirectory);
    }

    fn know_founding(&mut self, id: FoundingId, context: &mut FleetContext<'_>) {
        context.effects.push(Effect::Report(Report::Founding(id)));
        self.bootstrap = Bootstrap::Known;
        context.host.peers.set_founding(id);
        context.host.process.founding.get_or_init(|| id);
        context.ask(FleetEffect::Wake(WorldId::DIRECTORY));
    }
}

pub(super) fn report_stranger(peer: NodeId, theirs: FoundingId, host: &Host) -> Option<Effect> {
    reached("node: a peer is of another founding");
    Some(Effect::Report(Report::OtherFounding {
        peer: host.directory.name(peer, &host.process.config),
        ours: host.peers.founding()?,
        theirs,
    }))
}

fn first_founder(host: &Host) -> Option<NodeId> {
    host.process.config.founders.iter().map(|it| it.id).min()
}

/// A fellow founder that is not known to be empty.
fn unheard_founder(host: &Host) -> Option<NodeId> {
    let Host { process, peers, .. } = host;
    (process.config.fellow_founders()).find(|&it| !peers.has_no_founding(it))
}

/// A confined reader cannot bring the cluster back, but would go on showing its worlds.
fn check_for_earlier_cluster(replace: bool, context: &FleetContext<'_>) -> Result<(), Error> {
    let Host {
        process,
        peers,
        directory,
        ..
    } = &*context.host;
    let config = &process.config;
    let own = earlier_cluster(context.confined_reader, config);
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

/// A sign that there has been a cluster with these secrets: a confined reader of it, or this node's own note.
pub(crate) fn earlier_cluster(reader: Option<NodeId>, config: &Config) -> Option<EarlierCluster> {
    let note = config.remembers_founding.then_some(EarlierCluster::Note);
    reader.map(EarlierCluster::Reader).or(note)
}
