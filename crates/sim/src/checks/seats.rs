//! One world's voters over time, as its log has them. The ledger counts disks and votes by these.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::roster::{Phase, Roster};
use reprise_types::{Epoch, LogIndex, NodeId};

use super::Promise::{OnePrimary, ThreeCopies};
use super::{Checked, require};

/// An entry of some log, which may never be committed.
pub(super) type Slot = (LogIndex, Epoch);

pub(crate) struct Seats {
    /// Every roster that a primary has logged. The first is from before the log.
    logged: BTreeMap<Slot, Roster>,
    committed: Vec<Slot>,
    last_commit: Slot,
}

impl Seats {
    pub(super) fn new(founding: Roster) -> Self {
        let first = Slot::default();
        Self {
            logged: [(first, founding)].into(),
            committed: vec![first],
            last_commit: first,
        }
    }

    /// The latest that is committed.
    pub(crate) fn roster(&self) -> Roster {
        self.logged[self.committed.last().expect("the first always is")]
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Roster> {
        self.logged.values().copied()
    }

    /// The latest that is committed, and any that may yet be committed.
    pub(crate) fn open(&self) -> impl Iterator<Item = Roster> {
        let pending = self.pending().map(|(_, it)| it);
        [self.roster()].into_iter().chain(pending)
    }

    /// Those that no copy has run, and that may yet be run.
    pub(super) fn pending(&self) -> impl Iterator<Item = (Slot, Roster)> {
        let (index, epoch) = self.last_commit;
        let later = self.logged.range((LogIndex(index.0 + 1), Epoch(0))..);
        let alive = later.filter(move |((_, it), _)| *it >= epoch);
        alive.map(|(slot, it)| (*slot, *it))
    }

    /// Those that could have committed the latest entry, though no copy ran it until now.
    pub(super) fn since_commit(&self) -> impl Iterator<Item = Roster> {
        let later = self
            .logged
            .range((LogIndex(self.last_commit.0.0 + 1), Epoch(0))..);
        [self.roster()].into_iter().chain(later.map(|(_, it)| *it))
    }

    /// Those that a copy may obey: the last in its log, or a later one that is committed.
    pub(super) fn for_log(&self, base: LogIndex, holds: impl Fn(Slot) -> bool) -> Vec<Roster> {
        let is_in_log = |slot: &Slot| holds(*slot) || slot.0 <= base && self.is_committed(*slot);
        let own = self.logged.iter().rfind(|(slot, _)| is_in_log(slot));
        let own = *own.expect("every log starts from the first").1;
        let committed = self.committed.iter().map(|slot| self.logged[slot]);
        let later = committed.filter(|it| it.version > own.version);
        [own].into_iter().chain(later).collect()
    }

    pub(super) fn is_committed(&self, slot: Slot) -> bool {
        self.committed.contains(&slot)
    }

    pub(super) fn commit(&mut self, slot: Slot) {
        self.last_commit = slot;
        (self.committed).extend(self.logged.contains_key(&slot).then_some(slot));
    }

    /// Takes a roster from some log. If it is news, returns the one that it follows.
    pub(super) fn log(&mut self, slot: Slot, roster: Roster) -> Checked<Option<(Slot, Roster)>> {
        if self.logged.insert(slot, roster).is_some() {
            return Ok(None);
        }
        let is_before = |&((_, epoch), it): &(&Slot, &Roster)| {
            *epoch <= slot.1 && it.version + 1 == roster.version
        };
        let earlier = self.logged.range(..slot).filter(is_before);
        let before = earlier.max_by_key(|((index, epoch), _)| (*epoch, *index));
        let (&slot, &before) =
            before.ok_or_else(|| OnePrimary.broken(format!("{roster:?} follows no other")))?;

        require!(
            ThreeCopies,
            BTreeSet::from_iter(roster.seated()).len() == 3,
            "{before:?} is followed by {roster:?}"
        );
        require!(
            OnePrimary,
            quorums_meet(before, roster),
            "{before:?} and then {roster:?} could each elect a primary of its own"
        );
        Ok(Some((slot, before)))
    }
}

/// Two of the three seats, and in the middle of a move both with the leaver and with the joiner.
pub(super) fn is_quorum(roster: Roster, nodes: &BTreeSet<NodeId>) -> bool {
    let has_two = |seats: Vec<NodeId>| seats.iter().filter(|it| nodes.contains(it)).count() >= 2;
    has_two(roster.seated().collect())
        && (roster.change_in(Phase::Joint).is_none() || has_two(roster.successors().collect()))
}

fn quorums_meet(one: Roster, other: Roster) -> bool {
    let all = BTreeSet::from_iter(one.voters().chain(other.voters()));
    (0..1u32 << all.len()).all(|choice| {
        let chosen = all
            .iter()
            .zip(0..)
            .filter(|(_, bit)| choice >> bit & 1 == 1);
        let chosen: BTreeSet<_> = chosen.map(|(node, _)| *node).collect();
        !(is_quorum(one, &chosen) && is_quorum(other, &(&all - &chosen)))
    })
}
