//! Carrying out the directory's order for a world, one seat at a time.
//!
//! A joiner begins as a read copy. Once it serves, and so has caught up, it volunteers. The primary
//! then logs the steps of the move, and tells the directory when they are committed.
//! If the directory is down, a move that has begun still ends.

use std::collections::BTreeMap;

use reprise_types::input::Check;
use reprise_types::probe::{planted, reached};
use reprise_types::roster::{Change, Phase, Roster};
use reprise_types::{LogIndex, Moment, NodeId};
use reprise_world::directory::{Placement, calls};

use super::group::Group;
use super::intake::stamp;
use super::message::Message;
use super::turn::Turn;

/// How many of a volunteer's offers in a row may be lost before it is taken to have withdrawn.
const OFFERS_MISSED: u32 = 4;

#[derive(Default)]
pub(super) struct Moves {
    /// As this node's directory has it.
    placement: Option<Placement>,
    /// The order that each volunteer has seen, and until when its offer stands.
    offers: BTreeMap<NodeId, (u64, Moment)>,
    /// A roster's version, and how much was committed when this primary first saw that it was.
    threshold: (u64, LogIndex),
    offer_at: Moment,
    /// The roster that the directory was last told of, and when to tell it again.
    reported: (u64, Moment),
}

impl Moves {
    /// Returns whether that is news.
    pub(super) fn on_listed(&mut self, placement: Option<Placement>) -> bool {
        std::mem::replace(&mut self.placement, placement) != self.placement
    }

    /// The directory's, if it lists the world.
    pub(super) fn listed_roster(&self) -> Option<Roster> {
        self.placement.as_ref().map(Placement::roster)
    }

    pub(super) fn on_offer(&mut self, from: NodeId, order: u64, turn: &Turn<'_>) {
        let tuning = turn.tuning();
        let until = turn.now() + tuning.peer_timeout + tuning.peer_retry * OFFERS_MISSED;
        self.offers.insert(from, (order, until));
    }

    /// For a copy that serves. A node that has seen an order naming it keeps its copy until the world
    /// has settled on that order or a later one, so it can never drop a copy that has a vote.
    pub(super) fn volunteer(&mut self, primary: NodeId, turn: &mut Turn<'_>) {
        let Some(Placement { order, goal, .. }) = self.pending(turn.roster) else {
            return;
        };
        let order = *order;
        if goal.contains(&turn.config().node) && !turn.votes() && turn.has_come(self.offer_at) {
            turn.send(primary, Message::Volunteer { order });
            self.offer_at = turn.wake_after(turn.tuning().peer_retry);
        }
    }

    /// Takes the primary's next step, if there is one. Returns whether it has logged a roster.
    pub(super) fn lead(
        &mut self,
        group: &mut Group,
        executed: LogIndex,
        turn: &mut Turn<'_>,
    ) -> bool {
        self.offers.retain(|_, (_, until)| !turn.has_come(*until));
        if !group.may_change_roster() {
            return false;
        }
        let roster = turn.roster;
        if self.threshold.0 != roster.version {
            self.threshold = (roster.version, group.commit());
        }
        let next = match roster.change {
            None => {
                self.report(roster, turn);
                self.begin(roster, group, turn)
            }
            Some(change)
                if change.phase == Phase::Announced && !self.is_offered(change.joiner, roster) =>
            {
                reached("node: a move is called off");
                Some(roster.withdraw())
            }
            // The leaver may be the only one to have run an input, until this copy has run it too.
            // It must still be there to object if an operator would have that input failed.
            Some(_) if executed < self.threshold.1 => None,
            Some(change) => self.carry_on(roster, change, group, turn),
        };
        next.is_some_and(|next| group.propose(stamp(Vec::new(), vec![Check::Roster(next)], turn)))
    }

    fn begin(&self, roster: Roster, group: &mut Group, turn: &mut Turn<'_>) -> Option<Roster> {
        let goal = &self.pending(roster)?.goal;
        // One that is out of reach goes first, so that the world is no worse off in between.
        let leavers = roster.seated().filter(|node| !goal.contains(node));
        let Some(leaver) = leavers.min_by_key(|&node| turn.host.peers.is_up(node)) else {
            return Some(self.conclude(roster.advance()));
        };
        let mut joiners = goal.iter().copied().filter(|&node| !roster.is_voter(node));
        let joiner = joiners.find(|&node| self.is_offered(node, roster))?;
        if leaver == turn.config().node {
            reached("node: a primary hands over so that it can leave");
            group.request_failover(None, turn);
            return None;
        }
        Some(roster.announce(leaver, joiner))
    }

    fn carry_on(
        &self,
        roster: Roster,
        Change {
            leaver,
            joiner,
            phase,
        }: Change,
        group: &mut Group,
        turn: &mut Turn<'_>,
    ) -> Option<Roster> {
        match phase {
            Phase::Announced => {
                let has_caught_up = group.held_by(joiner) >= self.threshold.1;
                (has_caught_up || planted("vote-before-catching-up")).then(|| roster.advance())
            }
            Phase::Joint if leaver == turn.config().node => {
                reached("node: a leaver is elected in the middle of its move");
                group.request_failover(None, turn);
                None
            }
            Phase::Joint => Some(roster.advance()),
            Phase::Farewell => {
                reached("node: a seat has changed hands");
                Some(self.conclude(roster.advance()))
            }
        }
    }

    /// Marks the order as carried out, if this roster is its goal.
    fn conclude(&self, mut roster: Roster) -> Roster {
        if let Some(Placement { order, goal, .. }) = self.pending(roster)
            && roster.seated().all(|node| goal.contains(&node))
        {
            roster.order = *order;
        }
        roster
    }

    fn report(&mut self, roster: Roster, turn: &mut Turn<'_>) {
        let is_news =
            (self.placement.as_ref()).is_some_and(|it| it.seating.version < roster.version);
        if is_news && (self.reported.0 != roster.version || turn.has_come(self.reported.1)) {
            turn.host.call_directory(calls::seat(turn.world, roster));
            self.reported = (roster.version, turn.wake_after(turn.tuning().input_retry));
        }
    }

    fn pending(&self, roster: Roster) -> Option<&Placement> {
        self.placement.as_ref().filter(|it| it.order > roster.order)
    }

    fn is_offered(&self, node: NodeId, roster: Roster) -> bool {
        let offer = self.offers.get(&node).zip(self.pending(roster));
        offer.is_some_and(|(&(order, _), pending)| order == pending.order)
    }
}
