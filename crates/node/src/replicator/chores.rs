//! The inputs that a primary logs on the world's own behalf: timers, and the loss of a node.

use std::time::Duration;

use reprise_types::input::Input;
use reprise_types::probe::reached;
use reprise_types::{BootId, Epoch, LogIndex, NodeId};

use super::delivery::Delivery;
use super::group::Group;
use super::intake::stamp;
use super::turn::Turn;

/// The calendar can jump, so a distant timer is looked at again this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Chores {
    /// The last chores that were logged. Until they have run, what the executor says is stale.
    logged: (Epoch, LogIndex),
}

impl Chores {
    pub(super) fn propose(&mut self, group: &mut Group, delivery: &Delivery, turn: &mut Turn<'_>) {
        if !group.is_primary() {
            return;
        }
        if self.logged.0 != group.epoch() {
            self.logged = (group.epoch(), group.last_index());
        }
        let progress = delivery.progress();
        if progress.index < self.logged.1 {
            return;
        }

        let mut inputs = Vec::new();
        for &(node, boot) in &progress.processes {
            if is_lost(node, boot, turn) {
                reached("node: a lost node's players are detached");
                inputs.push(Input::NodeLost { node, boot });
            }
        }
        if let Some(due) = progress.next_due {
            let wait = due.since(turn.agreed_time()).min(LONGEST_SLEEP);
            inputs.extend(turn.has_come(turn.now() + wait).then_some(Input::Tick));
        }

        if !inputs.is_empty() && group.propose(stamp(inputs, turn)) {
            self.logged.1 = group.last_index();
        }
    }
}

fn is_lost(node: NodeId, boot: BootId, turn: &mut Turn<'_>) -> bool {
    match turn.host.peers.down_since(node) {
        Some(since) => turn.has_come(since + turn.tuning().node_lost),
        None => turn.host.peers.boot(node) != Some(boot),
    }
}
