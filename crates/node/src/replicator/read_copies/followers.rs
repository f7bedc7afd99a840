//! A member's side: the copies that have asked for the log, and get it with or without a vote.
//!
//! Every voter keeps the list, so that a new primary sends to them from its first entry. It is only
//! in memory. A read copy asks again whenever a voter may have lost it.

use std::collections::BTreeMap;

use reprise_types::NodeId;
use reprise_types::probe::{planted, reached};

use crate::replicator::group::Group;
use crate::replicator::message::{FollowMessage, Message};
use crate::replicator::stage::Stage;
use crate::replicator::turn::Turn;

#[derive(Default)]
pub(in crate::replicator) struct Followers {
    /// The nonce of each one's present life.
    lives: BTreeMap<NodeId, u64>,
    was_primary: bool,
}

impl Followers {
    pub(in crate::replicator) fn on_asked(
        &mut self,
        from: NodeId,
        nonce: u64,
        stage: &mut Stage,
        turn: &mut Turn<'_>,
    ) {
        let earlier = self.lives.insert(from, nonce);
        let roster = stage.entries().committed_roster();
        turn.send(from, Message::Follow(FollowMessage::Admit(nonce, roster)));

        let Some(group) = stage.group() else { return };
        if earlier.is_some_and(|earlier| earlier != nonce) && !planted("trust-dropped-copy") {
            reached("node: a read copy starts again from nothing");
            group.dismiss(from);
        }
        group.admit(from);
        if group.is_primary() {
            group.on_message(from, Message::Leaderless, turn);
        }
    }

    pub(in crate::replicator) fn forget(&mut self, node: NodeId, group: Option<&mut Group>) {
        if let (Some(_), Some(group)) = (self.lives.remove(&node), group) {
            group.dismiss(node);
        }
    }

    /// Returns whether the group has a new learner.
    pub(in crate::replicator) fn advance(
        &mut self,
        group: &mut Group,
        turn: &mut Turn<'_>,
    ) -> bool {
        let mut has_admitted = false;
        let was_primary = std::mem::replace(&mut self.was_primary, group.is_primary());
        for &node in self.lives.keys() {
            // The group may be newer than the request, or the node may have had a vote until now.
            has_admitted |= group.admit(node);
            // A read copy that cannot hear the next primary would go on believing in this one.
            if was_primary && !group.is_primary() && !turn.roster.is_voter(node) {
                turn.send(node, Message::Leaderless);
            }
        }
        has_admitted
    }
}
