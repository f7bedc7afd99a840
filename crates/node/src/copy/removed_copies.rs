//! Vouching for the copies that have been taken from a world, which a rewind can no longer ask.
//!
//! The directory notes each departure, and a rewind counts that as a risk. The primary clears it once
//! no such copy follows it any more, and it has itself run an entry that it logged after that. One
//! that was away at the time, and comes back without having heard, is sent no more of the log.

use std::collections::BTreeMap;

use reprise_directory::{self as directory, Departure, calls};
use reprise_replication::Group;
use reprise_types::probe::{planted, reached};
use reprise_types::{Epoch, Features, LogIndex, Moment, NodeId, Position, WorldId};

use crate::commit::delivery::Delivery;
use crate::commit::intake::stamp;
use crate::host::context::Context;
use crate::host::directory_news::Subject;
use crate::peers::message::Message;

#[derive(Default)]
pub(crate) struct RemovedCopies {
    /// As this node's directory has it.
    uncleared: Option<Departure>,
    /// An entry that was logged when they had all gone.
    witness: Option<(Epoch, LogIndex)>,
    next_step_at: Moment,
    /// The nodes that have been found to have a copy which is not listed, and where the directory was then.
    unlisted: BTreeMap<NodeId, (u64, Position)>,
}

impl RemovedCopies {
    /// Returns whether that is news.
    pub(crate) fn on_listed(&mut self, uncleared: Option<Departure>) -> bool {
        let is_news = uncleared != self.uncleared;
        if is_news {
            *self = Self {
                uncleared,
                ..Self::default()
            };
        }
        is_news
    }

    pub(crate) fn has_uncleared(&self) -> bool {
        self.uncleared.is_some()
    }

    /// Whether this is the primary, and the node may not know that its copy has been removed and vouched
    /// for. One that knows shows nothing more, and may need the log in order to leave.
    pub(crate) fn shuts_out(&mut self, node: NodeId, group: &Group, context: &Context<'_>) -> bool {
        let (directory, world) = (&context.host.directory, context.world);
        let is_vouched_for = group.is_primary()
            && world != WorldId::DIRECTORY
            && !group.configuration().names(node)
            && directory::copy(directory.tables(), world, node).is_none()
            && directory::placement(directory.tables(), world).is_some()
            && directory::departure(directory.tables(), world).is_none()
            && Features::at(directory.revision()).directory_notes_departures;
        if !is_vouched_for || planted("feed-removed-copy") {
            self.unlisted.remove(&node);
            return false;
        }
        context.host.peers.directory_of(node)
            < *self.unlisted.entry(node).or_insert(directory.stamp())
    }

    /// A copy remembers whom it has heard from, and would send them the log when it leads. Each is told,
    /// since one that believes in its primary says no hello, and so would never be let back in.
    pub(crate) fn forget_the_departed(&mut self, group: &mut Group, context: &mut Context<'_>) {
        let departed = group
            .copies()
            .filter(|&it| self.shuts_out(it, group, context));
        for node in Vec::from_iter(departed) {
            reached("node: a removed copy is sent no more of the log");
            group.forget(node);
            if !planted("shut-out-in-silence") {
                context.send(node, Message::ShutOut);
            }
        }
    }

    /// For a copy that serves.
    pub(crate) fn lead(
        &mut self,
        group: &mut Group,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        let Some(departure) = self.uncleared.as_ref().filter(|_| group.is_primary()) else {
            return;
        };
        if let Some((_, index)) = self.witness.filter(|it| it.0 == group.epoch()) {
            if delivery.progress().index >= index {
                context.tell_directory(Subject::Departure, calls::clear_departure(departure));
            }
            return;
        }
        if !context.has_come(self.next_step_at) {
            return;
        }
        // It also takes an entry for a quiet world to find that a copy has gone.
        let holders = context.holders();
        let is_stranger = |node| !holders.contains(&node) && context.host.peers.is_up(node);
        let have_gone = !group.copies().any(is_stranger);
        if group.propose(stamp(Vec::new(), Vec::new(), context)) && have_gone {
            return self.witness = Some((group.epoch(), group.last_index()));
        }
        self.next_step_at = context.wake_after(context.tuning().node_lost);
    }
}
