//! Players who connect with an issued token. They are checked as any others are, and must be served
//! until it is revoked, and no longer.

use reprise_node::{ReplicatorEvent, ToReplicator};
use reprise_types::input::{Batch, Input};
use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Error, ErrorCode, Moment, NodeId};
use reprise_wal::Entry;

use super::{Player, PlayerEvent};
use crate::checks::{Checked, Promise, require};
use crate::simulation::{Event, Simulation};

/// More would change how busy a seed is.
const MAX_HOLDERS: usize = 4;

impl Simulation {
    /// Has a new player connect with the administrator's token at this place.
    pub(super) fn admit_holder(&mut self, place: usize, token: String) {
        let holders = self.players.iter().filter(|it| it.holds.is_some());
        if holders.count() < MAX_HOLDERS {
            let act = Event::Player(self.players.len(), PlayerEvent::Act);
            self.players.push(Player::holding(place, token));
            self.agenda.at(self.now(), act);
        }
    }

    /// A message is leaving a node, on a socket that the player began to open at `opened_at`.
    pub(super) fn watch_holder(
        &self,
        (player, opened_at): (usize, Moment),
        node: NodeId,
        message: &ServerMessage,
    ) -> Checked {
        let Some(place) = self.players[player].holds else {
            return Ok(());
        };
        if super::sockets::shown_position(message).is_some() {
            reached("sim: an issued token's socket is served");
            let revoked_at = self.administrator.revoked_at(place);
            require!(
                Promise::Revocation,
                revoked_at.is_none(),
                "node {node} serves player {player}, whose token was revoked at {revoked_at:?}, on a \
                 socket from {opened_at:?}"
            );
        }
        Ok(())
    }

    pub(crate) fn note_holders_calls(&mut self, event: &ReplicatorEvent) {
        if let ReplicatorEvent::Local(_, ToReplicator::Propose(proposals)) = event
            && self.administrator.first_call.is_none()
        {
            let call = proposals.iter().find(|it| {
                let payer = it.payer.filter(|it| it.reducer.is_some());
                payer.is_some_and(|it| it.caller.administrator_number().is_some())
                    && matches!(it.input().as_deref(), Some(Input::Call(_)))
            });
            self.administrator.first_call = call.and_then(|it| Some(it.input()?.into_owned()));
        }
    }

    pub(crate) fn watch_revoked_call(&self, entries: &[Entry]) -> Checked {
        if let Some(call) = &self.administrator.revoked_call {
            let mut batches = entries.iter().flat_map(|it| Batch::from_entry(&it.data));
            require!(
                Promise::Revocation,
                !batches.any(|it| it.inputs.contains(call)),
                "a call runs after its token's revocation was acknowledged: {call:?}"
            );
        }
        Ok(())
    }

    /// Whether this is how a player hears of a revocation.
    pub(super) fn is_expelled(&self, player: usize, error: &Error) -> bool {
        let has_ended = |place| self.administrator.may_have_ended(place);
        error.code == ErrorCode::Unauthenticated
            && self.players[player].holds.is_some_and(has_ended)
    }

    /// No token can be checked without the directory, so their holders leave once it is down for good.
    pub(crate) fn dismiss_holders(&mut self) {
        for id in 0..self.players.len() {
            if self.players[id].holds.is_some() {
                self.end_client(id, false, self.now());
                self.players[id].is_banned = true;
            }
        }
    }
}
