//! Mail between two primaries whose link is cut goes by way of the receiver's other voters.
//!
//! Both worlds have their majorities, so neither would ever elect a primary that the other can reach.

use reprise_actor::{Effect, Mail, Proposal};
use reprise_types::probe::reached;
use reprise_types::{NodeId, WorldId};

use crate::host::Host;
use crate::host::context::Context;
use crate::peers::message::{Body, Message};

/// Mail is safe to repeat, so every voter of either world that is within reach is asked.
pub(super) fn send((to, world): (NodeId, WorldId), input: &Proposal, context: &mut Context<'_>) {
    let from = context.config().node;
    let voters = context
        .other_voters()
        .chain(context.host.likely_voters(world));
    for relay in std::collections::BTreeSet::from_iter(voters) {
        if relay != from && context.host.peers.is_up(relay) {
            let input = Box::new(input.clone());
            context.send_to_world(relay, world, Message::Relayed { from, to, input });
        }
    }
}

/// Passes a message on if it is for another node. Otherwise it gives it back, with its first sender.
pub(crate) fn unwrap(
    (sender, world): (NodeId, WorldId),
    message: Message,
    host: &mut Host,
    effects: &mut Vec<Effect>,
) -> Option<(NodeId, Message)> {
    match message {
        Message::Relayed { from, to, input } if to == host.process.config.node => {
            reached("node: mail comes by way of a third node");
            Some((from, Message::Outside(Mail::Input(input))))
        }
        Message::Relayed { to, .. } => {
            host.peers.send(to, Body::World(world, message), effects);
            None
        }
        message => Some((sender, message)),
    }
}
