//! Why a world has no primary, in terms that an operator can act on. Nothing here bears on safety, but
//! wrong advice would: so only the copy with the best log judges, and the others repeat what it says.

use reprise_types::NodeId;
use reprise_types::membership::VoterId;
use serde::{Deserialize, Serialize};

use crate::{Group, Host, rules};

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
        if self.primary().is_some() || self.configuration.voters.is_empty() || self.has_rival() {
            return None;
        }
        match self
            .best_answer(host)
            .filter(|it| it.1.last > self.log().last())
        {
            Some((_, best)) => best.obstacle,
            None => self.judge(host),
        }
    }

    fn judge(&self, host: &impl Host) -> Option<Obstacle> {
        let lost = self.lost_seats(host);
        // A vote must be flushed, so a node whose disk has stalled is of no more use than one that is away.
        let can_vote = |node| node == self.life.node || host.can_vote(node);
        let is_absent = |seat: &VoterId| !can_vote(seat.node) && !lost.contains(&seat.disk);
        let mut absent = self
            .configuration
            .lives()
            .filter(is_absent)
            .map(|seat| seat.node);
        // A node may be up and have no copy, so only those that have spoken are counted.
        let has_spoken = |node| node == self.life.node || self.hello_from(node).is_some();
        let voter = |node| {
            self.life_of(node).filter(|_| {
                can_vote(node) && has_spoken(node) && !self.says_it_is_barred(node, host)
            })
        };
        let has_quorum = self.is_quorum(host, voter);
        let may_have_primary = |node| match self.hello_from(node) {
            _ if node == self.life.node || !can_vote(node) => false,
            hello => hello.is_none_or(|it| it.primary.is_some()),
        };
        match absent.next() {
            _ if has_quorum && self.log().reaches(self.floor()) => {
                let mut unheard = self.unheard(host)?.into_iter();
                unheard.find(|&it| !host.is_up(it)).map(Obstacle::Absent)
            }
            _ if host.likely_voters().into_iter().any(may_have_primary) => None,
            Some(_) if has_quorum => None,
            Some(node) if absent.all(|it| it == node) => Some(Obstacle::Absent(node)),
            Some(_) => Some(Obstacle::Unreachable),
            None => self.is_last_hope(host).then_some(Obstacle::Incomplete),
        }
    }

    /// Whether it is a lone voter that has been put back, and has heard of an entry or an era that it lacks.
    /// No one else can stand, so only an accepted loss or a word to start again ends that.
    pub(crate) fn is_barred(&self) -> bool {
        rules::is_own_quorum(&self.configuration, self.life)
            && !self.is_forced()
            && (!self.log().reaches(self.floor())
                || rules::is_void(self.configuration.at, self.epoch()))
    }

    /// It must say so itself: a log that was short at its last hello may be that of a sound voter which has since
    /// led. It says so over and over for as long as it holds.
    fn says_it_is_barred(&self, node: NodeId, host: &impl Host) -> bool {
        self.hello_from(node).is_some_and(|it| it.is_barred)
            && host.now() < self.recovery.barred_until
    }

    /// Whether no voter, by this log or by the directory, can have a primary or a better log.
    fn is_last_hope(&self, host: &impl Host) -> bool {
        let likely = host.likely_voters();
        let is_ruled_out = |node| match self.hello_from(node).filter(|_| host.is_up(node)) {
            Some(hello) => hello.primary.is_none() && self.recovery.lately_heard.contains(&node),
            None if node == self.life.node || host.is_lost(node) => true,
            // The directory may be behind, so a node that is within reach must speak for itself.
            None => !likely.contains(&node) && self.has_no_copy(node, host),
        };
        self.configuration
            .nodes()
            .chain(likely.iter().copied())
            .all(is_ruled_out)
    }
}
