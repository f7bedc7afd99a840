//! Why a world has no primary, in terms that an operator can act on. Nothing here bears on safety, but
//! wrong advice would: so only the copy with the best log judges, and the others repeat what it says.

use reprise_types::NodeId;
use reprise_types::membership::Life;
use serde::{Deserialize, Serialize};

use crate::{Group, Host};

/// Why a world can have no primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// Most of its nodes are out of reach.
    Unreachable,
    /// Too few seated lives are left to do without this node, which is out of reach or cannot write.
    Absent(NodeId),
    /// Every node has answered or been declared lost, and their logs may lack acknowledged entries.
    Incomplete,
}

impl Group {
    /// What stands in the way, if this copy has no primary and can see why.
    pub fn obstacle(&self, host: &impl Host) -> Option<Obstacle> {
        if self.primary().is_some() || self.configuration.voters.is_empty() {
            return None;
        }
        let present = self.copies().filter(|&node| host.is_up(node));
        let best = present
            .filter_map(|node| self.hello_from(node))
            .max_by_key(|it| it.last);
        match best.filter(|best| best.last > self.log().last()) {
            Some(best) => best.obstacle,
            None => self.judge(host),
        }
    }

    fn judge(&self, host: &impl Host) -> Option<Obstacle> {
        let lost = self.lost_seats(host);
        // A vote must be flushed, so a node whose disk has stalled is of no more use than one that is away.
        let can_vote = |node| node == self.life.node || host.is_willing_to_lead(node);
        let is_absent = |seat: &Life| !can_vote(seat.node) && !lost.contains(&seat.disk);
        let mut absent = self
            .configuration
            .lives()
            .filter(is_absent)
            .map(|seat| seat.node);
        let has_quorum = self.is_quorum(host, |node| self.life_of(node).filter(|_| can_vote(node)));
        match absent.next() {
            Some(_) if has_quorum => None,
            Some(node) if absent.all(|it| it == node) => Some(Obstacle::Absent(node)),
            Some(_) => Some(Obstacle::Unreachable),
            None if has_quorum && self.log().reaches(self.floor()) => None,
            None => self
                .are_all_leaderless(host)
                .then_some(Obstacle::Incomplete),
        }
    }

    fn are_all_leaderless(&self, host: &impl Host) -> bool {
        let mut others =
            (self.configuration.nodes()).filter(|&it| it != self.life.node && host.is_up(it));
        others.all(|node| self.hello_from(node).is_some_and(|it| it.primary.is_none()))
    }
}
