//! Which part of a copy each peer's message is for.

use reprise_types::NodeId;
use reprise_types::probe::planted;

use super::WorldCopy;
use crate::replicator::message::{FollowMessage, Message};
use crate::replicator::stage::Stage;
use crate::replicator::turn::Turn;

impl WorldCopy {
    pub(in crate::replicator) fn on_message(
        &mut self,
        from: NodeId,
        message: Message,
        turn: &mut Turn<'_>,
    ) {
        let is_heeded = match message {
            Message::Inquire { .. } | Message::Fetch { .. } => true,
            Message::Follow(FollowMessage::Quit) => self.tenancy.is_following(),
            _ if !self.tenancy.is_following() => {
                return turn.send(from, Message::Follow(FollowMessage::Quit));
            }
            Message::Raft(_) | Message::Behind { .. } => turn.votes() || self.following.heeds(from),
            _ => true,
        };
        if !is_heeded {
            return;
        }
        if message.is_from_primary() {
            self.last_primary = Some(from);
        }
        match (message, &mut self.stage) {
            (Message::Follow(message), _) => self.on_follow(from, message, turn),
            (Message::Volunteer { order }, _) => self.moves.on_offer(from, order, turn),
            (Message::Nominate, _) => self.nominate(),
            (Message::Inquire { nonce }, stage) => turn.send(from, stage.testify(nonce)),
            (Message::Fetch { nonce, after }, stage) => {
                let fetched = stage.fetch(nonce, after, turn.tuning().message_bytes);
                turn.send(from, fetched);
            }
            (Message::Behind { base, .. } | Message::Trimmed { base }, stage)
                if !stage.entries().reaches(base) =>
            {
                self.keeper.on_behind(base.index, &mut self.delivery, turn);
            }
            (Message::Recall { base }, stage) => {
                let earlier = stage.entries().ending_at(base, turn.tuning().message_bytes);
                if let Some((after, entries)) = earlier {
                    turn.send(from, Message::Recalled { after, entries });
                }
            }
            (Message::Recalled { after, entries }, stage) => {
                if self.keeper.is_recalling()
                    && let Some(write) = stage.prepend(after, entries, turn)
                {
                    self.keeper.on_recalled(from, after, write, turn);
                }
            }
            (Message::Lagging { is_swamped }, _) => self.pace.on_lagging(from, is_swamped, turn),
            (Message::Snapshot(message), _) => self.keeper.on_message(from, message, turn),
            (Message::Forward { inputs, checks }, Stage::Member(group)) if group.is_primary() => {
                self.intake.add(inputs, checks);
            }
            (Message::Forward { .. }, _) if !turn.roster.is_voter(from) => {
                turn.send(from, Message::Leaderless);
            }
            // The sender cannot hear the new primary, or it would know.
            (Message::Forward { .. }, Stage::Member(group))
                if group.primary().is_some_and(|primary| primary != from) =>
            {
                turn.send(from, Message::Leaderless);
            }
            (message, Stage::Member(group)) => group.on_message(from, message, turn),
            (message, Stage::Suspect(suspect)) => suspect.on_message(from, message, turn),
            (_, Stage::Joining { .. }) => {}
        }
    }

    fn on_follow(&mut self, from: NodeId, message: FollowMessage, turn: &mut Turn<'_>) {
        match message {
            FollowMessage::Ask(nonce) => {
                self.followers.on_asked(from, nonce, &mut self.stage, turn)
            }
            FollowMessage::Admit(nonce, roster) => {
                self.following.on_admitted(from, nonce, turn);
                self.stage.learn(roster, turn);
            }
            FollowMessage::Quit if planted("trust-dropped-copy") => {}
            FollowMessage::Quit => self.followers.forget(from, self.stage.group()),
        }
    }

    /// The peer's process is a new one, or is gone.
    pub(in crate::replicator) fn forget_peer(&mut self, peer: NodeId) {
        self.on_link_down(peer);
        self.followers.forget(peer, self.stage.group());
        if let Some(group) = self.stage.group() {
            group.forget(peer);
        }
    }

    pub(in crate::replicator) fn on_link_down(&mut self, peer: NodeId) {
        self.following.doubt(peer);
    }
}
