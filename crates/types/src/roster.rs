//! Who votes in a world, and the steps by which one voter takes another's seat.
//!
//! A roster is an entry in the world's own log, and a copy obeys the last that it holds, committed
//! or not. The primary logs the next only once that one is committed. `journal/changing-voters.md`
//! says why a move takes four.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The most voters that a world has, except in the middle of a move.
pub const SEATS: usize = 3;
const EMPTY_SEAT: NodeId = NodeId(0);

/// A world's voters. The default has none, and is what a copy knows before it has been told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Counts a world's rosters, from 1.
    pub version: u64,
    /// The last of the directory's orders that has been carried out. No earlier one will be.
    pub order: u64,
    seats: [NodeId; SEATS],
    /// The move that is under way.
    pub change: Option<Change>,
}

/// One node taking another's seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Who gives it up.
    pub leaver: NodeId,
    /// Who takes it.
    pub joiner: NodeId,
    /// How far they have come.
    pub phase: Phase,
}

/// A node is named by a committed roster before it first votes, and after it last does, so that a
/// copy which has forgotten its vote knows whom to ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The joiner is named, and has no vote yet.
    Announced,
    /// A decision needs a majority with the leaver in the seat, and one with the joiner in it.
    Joint,
    /// The leaver is still named, and has no vote.
    Farewell,
}

impl Roster {
    /// The last roster of a world that has been deleted.
    pub const DISBANDED: Self = Self {
        version: u64::MAX,
        order: u64::MAX,
        seats: [EMPTY_SEAT; SEATS],
        change: None,
    };

    /// A world's first.
    pub fn founding(voters: impl IntoIterator<Item = NodeId>) -> Self {
        Self::stable(1, 0, voters)
    }

    /// One with no move under way. Voters beyond [`SEATS`] are left out.
    pub fn stable(version: u64, order: u64, voters: impl IntoIterator<Item = NodeId>) -> Self {
        let mut voters = voters.into_iter();
        Self {
            version,
            order,
            seats: [(); SEATS].map(|()| voters.next().unwrap_or(EMPTY_SEAT)),
            change: None,
        }
    }

    /// Whether it has any voters.
    pub fn is_known(self) -> bool {
        self.seated().next().is_some()
    }

    /// Those who have a seat. The leaver keeps it until its farewell.
    pub fn seated(self) -> impl Iterator<Item = NodeId> + Clone {
        self.seats.into_iter().filter(|&node| node != EMPTY_SEAT)
    }

    /// Those who will have a seat when the present move is over.
    pub fn successors(self) -> impl Iterator<Item = NodeId> + Clone {
        self.seated().map(move |node| match self.change {
            Some(change) if change.leaver == node => change.joiner,
            _ => node,
        })
    }

    /// The present move, if it is in this phase.
    pub fn change_in(self, phase: Phase) -> Option<Change> {
        self.change.filter(|change| change.phase == phase)
    }

    /// Those whose votes count.
    pub fn voters(self) -> impl Iterator<Item = NodeId> + Clone {
        let joiner = self.change_in(Phase::Joint).map(|change| change.joiner);
        self.seated().chain(joiner)
    }

    /// The voters, and any node that is about to be one or has just been.
    pub fn members(self) -> impl Iterator<Item = NodeId> + Clone {
        let unseated = self.change.map(|change| match change.phase {
            Phase::Announced | Phase::Joint => change.joiner,
            Phase::Farewell => change.leaver,
        });
        self.seated().chain(unseated)
    }

    /// Whether a node's vote counts.
    pub fn is_voter(self, node: NodeId) -> bool {
        self.voters().any(|voter| voter == node)
    }

    /// Whether a node is one of the [members](Self::members).
    pub fn names(self, node: NodeId) -> bool {
        self.members().any(|member| member == node)
    }

    /// Whether the nodes that pass a test are enough to decide something.
    pub fn is_quorum(self, passes: impl Fn(NodeId) -> bool) -> bool {
        let half = self.seated().count() / 2;
        self.seated().filter(|&node| passes(node)).count() > half
            && (self.change_in(Phase::Joint).is_none()
                || self.successors().filter(|&node| passes(node)).count() > half)
    }

    /// The later of two rosters that have both been committed.
    pub fn or_later(self, other: Self) -> Self {
        if other.version > self.version {
            other
        } else {
            self
        }
    }

    /// The first step of a move.
    pub fn announce(self, leaver: NodeId, joiner: NodeId) -> Self {
        let phase = Phase::Announced;
        self.followed_by(Some(Change {
            leaver,
            joiner,
            phase,
        }))
    }

    /// The next step of the present move.
    pub fn advance(self) -> Self {
        let in_phase = |phase| self.change.map(|change| Change { phase, ..change });
        match self.change.map(|change| change.phase) {
            Some(Phase::Announced) => self.followed_by(in_phase(Phase::Joint)),
            Some(Phase::Joint) => Self::stable(self.version, self.order, self.successors())
                .followed_by(in_phase(Phase::Farewell)),
            Some(Phase::Farewell) | None => self.followed_by(None),
        }
    }

    /// Calls off a move that has only been announced.
    pub fn withdraw(self) -> Self {
        self.followed_by(None)
    }

    fn followed_by(self, change: Option<Change>) -> Self {
        Self {
            version: self.version + 1,
            change,
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn move_three_to_four() -> Vec<Roster> {
        let first = Roster::founding([1, 2, 3].map(NodeId));
        let announced = first.announce(NodeId(3), NodeId(4));
        let rest = std::iter::successors(Some(announced), |it| Some(it.advance()));
        [first].into_iter().chain(rest.take(4)).collect()
    }

    #[test]
    fn any_quorum_of_one_step_meets_any_of_the_next() {
        let is_quorum = |roster: Roster, set: u8| roster.is_quorum(|it| set >> (it.0 - 1) & 1 == 1);
        for steps in move_three_to_four().windows(2) {
            assert!((0..16).all(|set| !(is_quorum(steps[0], set) && is_quorum(steps[1], !set))));
        }
    }

    #[test]
    fn a_voter_is_named_by_the_steps_before_and_after() {
        let steps = move_three_to_four();
        for pair in steps.windows(2) {
            assert!(pair[0].voters().all(|node| pair[1].names(node)));
            assert!(pair[1].voters().all(|node| pair[0].names(node)));
        }
        assert_eq!(steps[4], Roster::stable(5, 0, [1, 2, 4].map(NodeId)));
    }

    #[test]
    fn the_two_who_stay_are_enough_throughout() {
        let steps = move_three_to_four();
        assert!(steps.iter().all(|it| it.is_quorum(|node| node.0 <= 2)));
    }
}
