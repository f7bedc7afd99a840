//! Raising a world's revision, once every node that holds it has said that it can run the next.
//!
//! Each says so in its pings, so the word is that of a process which is running now. Every node
//! holds the directory, and no world goes beyond it: until the last node is ready any can be rolled
//! back, and afterwards any can take any world.
//!
//! The directory's voters pass on what they hear, so a cut link to the primary holds nothing back.
//!
//! One node's copy of the directory may be wrong, so its revision counts only once a majority has borne it out.
//!
//! A machine that has been declared lost will run nothing again, so the primary pledges in its place.
//!
//! None of this bears on safety. A copy that meets a revision beyond its node's refuses the world.

use reprise_directory as directory;
use reprise_types::input::Input;
use reprise_types::probe::planted;
use reprise_types::{Moment, NodeId, Pledge, Revision, WorldId};

use crate::peers::message::FleetRevision;
use crate::replicator::context::{Context, Host};

/// A primary's part in that.
#[derive(Default)]
pub(crate) struct Reviser {
    look_at: Moment,
}

impl Reviser {
    /// The input that takes the world beyond its `live` revision, if it is time for one.
    pub(crate) fn advance(&mut self, live: Revision, context: &mut Context<'_>) -> Option<Input> {
        let ceiling = ceiling(context);
        if ceiling <= live {
            return None;
        }
        let pledge = |node| {
            let is_lost = context.host.is_known_lost(node)
                || planted("pledge-for-a-replacement") && !context.host.peers.lost().is_empty();
            let of_the_lost = || is_lost.then_some(ceiling);
            let peers = &context.host.peers;
            let relayed = || {
                peers
                    .relayed_revision(node)
                    .filter(|_| !planted("relay-no-pledge"))
            };
            let revision = peers.revision(node).or_else(of_the_lost).or_else(relayed);
            let revision = revision?.min(ceiling);
            (revision > live).then_some(Pledge { node, revision })
        };
        if context.world == WorldId::DIRECTORY {
            return gather(every_node(context)?, pledge);
        }

        // A busy world has many turns, and an idle one gets none when a read copy is removed.
        let is_due = context.now() >= self.look_at;
        let input = is_due.then(|| gather(context.holders().into_iter(), pledge));
        if is_due {
            self.look_at = context.now() + context.tuning().input_retry;
        }
        context.has_come(self.look_at);
        input.flatten()
    }
}

/// What every listed node can run, if this one hears that from each of them.
pub(crate) fn fleet_revision(host: &Host) -> Option<FleetRevision> {
    let mut revision = host.process.config.machine.revision;
    let mut last_node = None;
    for row in directory::nodes(host.directory.tables()) {
        revision = revision.min(host.peers.revision(row.id)?);
        last_node = last_node.max(Some(row.id));
    }
    last_node.map(|last_node| FleetRevision {
        revision,
        last_node,
    })
}

fn ceiling(context: &Context<'_>) -> Revision {
    let own = context.config().machine.revision;
    match context.world == WorldId::DIRECTORY || planted("revise-ahead-of-directory") {
        true => own,
        false => own.min(context.host.directory.revision()),
    }
}

fn every_node<'a>(context: &'a Context<'_>) -> Option<impl Iterator<Item = NodeId> + 'a> {
    let tables = context.host.directory.tables();
    directory::is_founded(tables).then(|| directory::nodes(tables).map(|row| row.id))
}

fn gather(
    nodes: impl Iterator<Item = NodeId>,
    pledge: impl Fn(NodeId) -> Option<Pledge>,
) -> Option<Input> {
    let pledges = match planted("revise-without-the-absent") {
        true => Some(nodes.filter_map(pledge).collect()),
        false => nodes.map(pledge).collect(),
    };
    pledges.map(Input::Revise)
}
