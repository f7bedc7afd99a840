//! Keeping a world's players spread over its copies, by work stealing.
//!
//! Every copy knows how many players each node has, since sessions are part of the world's state.
//! Once in a round, a copy that is prompt *invites* a few players from the peer that can best spare
//! them: one that has clearly more, or that has said it is slow. The copy that pays for a move is
//! the one that asks for it, so nobody moves to a copy that is down or behind, and while all are
//! slow nobody moves at all. A world whose players are spread costs no messages.
//!
//! A small world is the exception, while its primary's node is [batching](crate::host::activity). That primary
//! *gathers* the players from the other voters, which then need no views, and can go on [standby](crate::commit::standby).
//!
//! Whatever goes wrong with those rules, the node that has a player bounds what they cost: one who has moved stays for
//! `Tuning::least_stay`. Players go sooner only to a copy that is nearly empty, or from a node that gives way because
//! it [stutters](crate::host::stutter).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{Invitation, Invited, Response, ToGateway};
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, NodeId};

use crate::commit::apply_lag::is_behind;
use crate::commit::delivery::Delivery;
use crate::host::context::Context;
use crate::peers::message::Message;

/// A copy invites no one until it has been prompt for this many rounds.
const PROMPT_ROUNDS: u32 = 6;
/// A peer's word that it is slow is believed for this many.
const SLOW_ROUNDS: u32 = 2;
/// A copy that has itself been slow within this many relieves no peer. Copies that are all nearly full take
/// turns at being slow, and each move would only add the work of restoring a view.
const RECOVERY_ROUNDS: u32 = 30;
/// In one round a copy invites at most one in this many of the world's players, so that moving them
/// costs a small part of what serving them does.
const INVITED_DIVISOR: usize = 64;
/// A peer may have one in this many more players than this copy, besides `Tuning::spare_players`.
const TOLERATED_DIVISOR: usize = 8;
/// In one round a primary gathers one in this many of the world's players from each voter, or so many if that is more.
/// All of a node's worlds may gather at once, and each move is a handshake.
const GATHERED_DIVISOR: usize = 32;
const LEAST_GATHERED: usize = 2;
/// It gathers none for this long after it has been slow, and pauses for up to as long while none come.
const GATHERING_PAUSE: Duration = Duration::from_secs(10);
/// A gathered world is spread again once it has one in this many more players than a primary gathers.
const GATHERED_SLACK_DIVISOR: usize = 4;
/// A copy whose node's network has been full for this long says that it is slow. One squeeze is over sooner.
const FULL_PATIENCE: Duration = Duration::from_secs(10);
/// A copy that has under one in this many of a peer's players is nearly empty, and then has so long to get its share.
const EMPTY_DIVISOR: usize = 4;
const FILLING_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Spread {
    /// When each peer last invited some while it was nearly empty.
    empty_at: BTreeMap<NodeId, Moment>,
    slow_until: BTreeMap<NodeId, Moment>,
    is_gateway_slow: bool,
    /// Since when the node's network has had no room for newcomers.
    full_since: Option<Moment>,
    recovered_at: Option<Moment>,
    prompt_since: Option<Moment>,
    /// When it may next invite players, or say that it is slow.
    next_round: Moment,
    gathering: Gathering,
}

#[derive(Default)]
struct Gathering {
    next_at: Moment,
    /// How many players the other voters had at the last invitation, and how many invitations in a row found that so.
    away: usize,
    tries: u32,
    /// When to invite again if they still have that many.
    retry_at: Moment,
}

impl Spread {
    pub(crate) fn on_slow_peer(&mut self, peer: NodeId, context: &Context<'_>) {
        let until = context.now() + round(context) * SLOW_ROUNDS;
        self.slow_until.insert(peer, until);
    }

    pub(crate) fn on_invited(
        &mut self,
        to: NodeId,
        invitation: Invitation,
        primary: Option<NodeId>,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        let (theirs, now) = (players_at(to, delivery, context), context.now());
        self.empty_at.retain(|_, at| now < *at + FILLING_TIME);
        if theirs * EMPTY_DIVISOR < invitation.out_of {
            self.empty_at.insert(to, now);
        }
        let is_filling = self.empty_at.contains_key(&to)
            && players(delivery) > most_gathered(primary.or(Some(to)), context)
            && theirs < invitation.out_of;
        let must_stay = !is_filling && !gives_way(context);
        let invited = Arc::new(Invited {
            to,
            invitation,
            least_stay: context.tuning().least_stay * u32::from(must_stay),
            left: invitation.players.into(),
        });
        let news = || ToGateway::Invited(invited.clone());
        (context.host.process).tell_gateways(context.world, context.effects, news);
    }

    pub(crate) fn on_slow_gateway(&mut self) {
        self.is_gateway_slow = true;
    }

    pub(crate) fn review(
        &mut self,
        is_serving: bool,
        primary: Option<NodeId>,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        let (now, round) = (context.now(), round(context));
        self.slow_until.retain(|_, until| now < *until);
        // Each move costs packets, and each player whom it brings costs more. But gathering saves more than it costs.
        let spacing = context.host.peers.write_spacing();
        let tuning = context.tuning();
        let has_room = spacing <= tuning.lag_for(Response::RefuseNewcomersForSpacing);
        self.full_since = (!has_room).then(|| self.full_since.unwrap_or(now));
        let stays_full = self.full_since.is_some_and(|it| now >= it + FULL_PATIENCE);
        let own = players_at(context.config().node, delivery, context);
        let is_slow = std::mem::take(&mut self.is_gateway_slow)
            || gives_way(context)
            || stays_full && own > tuning.spare_players
            || is_behind(delivery, Response::SeekReliefForExecutor, context);
        if is_slow {
            self.recovered_at = Some(now + round * RECOVERY_ROUNDS);
        }
        if self.recovered_at.is_some_and(|at| now < at) {
            (self.slow_until).retain(|&peer, _| context.host.peers.is_outpaced(peer));
        }
        self.prompt_since =
            (is_serving && !is_slow && has_room).then(|| self.prompt_since.unwrap_or(now));

        if is_slow && own > 0 && self.begin_round(context) {
            reached("node: a copy says that it is slow");
            self.gathering.next_at = now + GATHERING_PAUSE;
            for peer in context.holders() {
                context.send(peer, Message::Slow);
            }
        }
        let Some(since) = self.prompt_since else {
            return;
        };
        let total = players(delivery);
        if own == total {
            self.gathering.away = 0;
            return;
        }
        let most = most_gathered(primary, context);
        let is_gathered = total <= most + most / GATHERED_SLACK_DIVISOR;
        // The players of a node that stutters are worse off than they would be here, whatever their moves cost.
        let plan = self.plan(own, is_gathered, delivery, context);
        let is_rescue = plan.is_some_and(|(peer, _)| context.host.peers.is_outpaced(peer));
        if total <= most && primary == Some(context.config().node) && !is_rescue {
            if context.has_come(since + round * PROMPT_ROUNDS) {
                self.gathering.advance(delivery, context);
            }
        } else if let Some((peer, invitation)) = plan
            && context.has_come(since + round * PROMPT_ROUNDS)
            && self.begin_round(context)
            && (is_rescue || !context.host.peers.is_network_full())
            && !planted("invite-no-one")
        {
            reached("node: a copy invites a peer's players");
            if is_rescue {
                reached("node: a copy invites the players of a node that stutters");
            }
            context.send(peer, Message::Invite(invitation));
        }
    }

    fn begin_round(&mut self, context: &mut Context<'_>) -> bool {
        let is_due = context.has_come(self.next_round);
        if is_due {
            self.next_round = context.wake_after(round(context));
        }
        is_due
    }

    /// The peer that can best spare some players, and how many to ask it for.
    fn plan(
        &self,
        own: usize,
        is_gathered: bool,
        delivery: &Delivery,
        context: &Context<'_>,
    ) -> Option<(NodeId, Invitation)> {
        let tolerated = own + own / TOLERATED_DIVISOR + context.tuning().spare_players;
        let processes = &delivery.progress().processes;
        let spare = |&(peer, boot, players): &_| {
            let spare = match self.slow_until.contains_key(&peer) {
                true => players,
                false if players > tolerated && !is_gathered => (players - own) / 2,
                false => return None,
            };
            let peers = &context.host.peers;
            (peers.is_up(peer) && peers.boot(peer) == Some(boot)).then_some((spare, peer, players))
        };
        let (spare, peer, out_of) = processes.iter().filter_map(spare).max()?;

        let players = spare.min(players(delivery).div_ceil(INVITED_DIVISOR));
        Some((peer, Invitation { players, out_of }))
    }
}

impl Gathering {
    /// Some clients follow no invitation, so each that changes nothing is followed by a longer pause. That ends once
    /// anyone moves.
    fn advance(&mut self, delivery: &Delivery, context: &mut Context<'_>) {
        let voters = context
            .other_voters()
            .filter(|&it| context.host.peers.is_up(it));
        let counts = Vec::from_iter(voters.map(|it| (it, players_at(it, delivery, context))));
        let away = counts.iter().map(|it| it.1).sum();
        if away == 0 || !context.has_come(self.next_at) {
            return;
        }
        let is_stuck = std::mem::replace(&mut self.away, away) == away;
        if is_stuck && !context.has_come(self.retry_at) {
            return;
        }
        self.tries = if is_stuck {
            self.tries.saturating_add(1)
        } else {
            0
        };
        let pause = round(context).saturating_mul(2u32.saturating_pow(self.tries));
        self.next_at = context.wake_after(round(context));
        self.retry_at = context.now() + pause.min(GATHERING_PAUSE);

        reached("node: a primary gathers a small world's players");
        let most = players(delivery)
            .div_ceil(GATHERED_DIVISOR)
            .max(LEAST_GATHERED);
        for (peer, out_of) in counts.into_iter().filter(|it| it.1 > 0) {
            let players = out_of.min(most);
            context.send(peer, Message::Invite(Invitation { players, out_of }));
        }
    }
}

/// Whether this node stutters, and another of the world's voters does not.
fn gives_way(context: &Context<'_>) -> bool {
    let is_steady = |it| context.host.peers.is_steady(it);
    context.host.stutter.is_outpaced() && context.other_voters().any(is_steady)
}

/// The most players that the world may have for its primary to gather them.
fn most_gathered(primary: Option<NodeId>, context: &Context<'_>) -> usize {
    let is_batching = primary.is_some_and(|it| match it == context.config().node {
        true => context.shard.activity.is_batching(),
        false => context.host.peers.is_batching(it),
    });
    // A read copy is there to take players, whatever the size of its world.
    let has_only_voters = || context.holders().len() == context.configuration.nodes().count();
    match is_batching && has_only_voters() {
        true => context.tuning().gathered_players,
        false => 0,
    }
}

/// Long enough for the players who were last invited to have arrived.
fn round(context: &Context<'_>) -> Duration {
    context.tuning().peer_timeout
}

fn players(delivery: &Delivery) -> usize {
    delivery.progress().processes.iter().map(|it| it.2).sum()
}

fn players_at(node: NodeId, delivery: &Delivery, context: &Context<'_>) -> usize {
    let mut processes = delivery.progress().processes.iter();
    let current = processes.find(|it| it.0 == node && Some(it.1) == context.host.peers.boot(node));
    current.map_or(0, |&(.., players)| players)
}
