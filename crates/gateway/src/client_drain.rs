//! Moving players to other nodes, a few at a time.
//!
//! Sent all at once, they would queue at the other nodes, and the last would wait for all the rest.
//! So as a rule a player moves only when a peer [invites](Gateway::on_invited) them. A copy that
//! must be rid of all its players closes their connections one by one, and serves each until then.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use rand::Rng;
use reprise_actor::{Invited, Status, Ticket};
use reprise_api::Route;
use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Error, Identity, Moment, WorldId};

use super::Gateway;
use crate::limits::{LEAST_STAY_TIMEOUTS, PLAYERS_FOR_FULL_NOTICE};

/// When each player who has been given notice is to go.
#[derive(Default)]
pub(super) struct ClientDrain(BTreeSet<(Moment, Ticket)>);

impl ClientDrain {
    pub(super) fn deadline(&self) -> Option<Moment> {
        self.0.first().map(|&(at, _)| at)
    }
}

impl Gateway {
    /// Passes a peer's invitation on to players drawn at random. It closes no connection, since a
    /// client that knows no other node would only come back.
    pub(super) fn on_invited(&mut self, world: WorldId, invited: &Invited) {
        let (to, invitation, left) = (invited.to, invited.invitation, &invited.left);
        let config = &self.process.config;
        let Some(member) = self.directory.member(to, config) else {
            return;
        };
        let invite = |mut urls: Vec<String>| {
            // Only a copy that serves invites, though the directory may be unable to record that it does.
            if !urls.contains(&member.url) {
                urls.push(member.url.clone());
            }
            ServerMessage::invitation(member.url.clone(), urls)
        };
        let others = invite(self.directory.urls_for_players(world, config));
        let owners = (self.directory.may_send(Identity::OWNER, to, config))
            .then(|| invite(self.directory.urls_for(Identity::OWNER, world, config)));
        // More than were asked for could tip the balance the other way.
        let take_one = || left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        let shortest_stay = config.tuning.peer_timeout * LEAST_STAY_TIMEOUTS;
        let mut slots = self.players_of(world);
        let here = slots.len();
        slots.retain(|&slot| {
            let player = self.connections[slot].player();
            let least_stay = invited.least_stay * u32::from(player.has_moved);
            self.now >= player.welcomed_at + least_stay.max(shortest_stay)
        });
        // Those who may move make up for those who may not.
        let out_of = (invitation.out_of.saturating_mul(slots.len()) / here.max(1)).max(1);
        for slot in slots {
            let player = self.connections[slot].player();
            let message = match (player.identity.is_owner(), &owners) {
                (false, _) => &others,
                (true, Some(owners)) => owners,
                (true, None) => continue,
            };
            if self.random.random_range(0..out_of) < invitation.players && take_one().is_ok() {
                reached("node: a player is invited to another node");
                if player.has_moved {
                    reached("node: a player who has moved is invited again");
                }
                self.bring_up_to_date(slot, world);
                self.say(slot, message);
            }
        }
    }

    /// Plans for all of a world's players to have gone within their notice.
    pub(super) fn give_notice(&mut self, world: WorldId, status: &Status, reason: &Error) {
        let (notice, start) = (status.notice, self.now + status.grace);
        self.close_all(world, reason, |it| notice.is_zero() || !it.is_playing());
        let players = self.players_of(world);
        let gap = notice / self.connections.len().max(PLAYERS_FOR_FULL_NOTICE) as u32;
        for (place, slot) in (0..).zip(players) {
            let ticket = self.connections[slot].ticket;
            self.client_drain.0.insert((start + gap * place, ticket));
        }
    }

    /// A player whose copy has recovered meanwhile may stay.
    pub(super) fn see_players_off(&mut self) {
        while let Some(&(at, ticket)) = self.client_drain.0.first()
            && at <= self.now
        {
            self.client_drain.0.pop_first();
            let Some(slot) = self.slot_of(ticket) else {
                continue;
            };
            let world = self.connections[slot].player().world;
            if let Some(reason) = self.routes.get(world).refusal() {
                reached("node: a player's notice runs out");
                self.bring_up_to_date(slot, world);
                self.close(slot, reason);
            }
        }
    }

    /// A view in which nothing has lately changed may stand further back than the next node can
    /// resume it from. One view actor sends this gateway all its changes, in order, so every prompt view here
    /// has had those up to the latest.
    fn bring_up_to_date(&mut self, slot: usize, world: WorldId) {
        let position = self.routes.get(world).position;
        if self.connections[slot].player().pace.is_prompt() {
            self.connections[slot].outbox.reach(position);
        }
    }
}
