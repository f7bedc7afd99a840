//! The product's quorum rules again, with a switch on each clause. Only broken variants use these.

use reprise_types::membership::{Configuration, Seats, VoterId};
use reprise_types::{DiskId, LogIndex, NodeId};

use crate::flaw::Flaw;

pub(crate) fn is_quorum(
    flaw: Flaw,
    configuration: &Configuration,
    lost: &[DiskId],
    agrees: impl Fn(NodeId) -> Option<VoterId>,
) -> bool {
    let is_enough = |seats| {
        flaw != Flaw::NoMajorityRule && has_majority(flaw, seats, &agrees)
            || flaw != Flaw::NoEveryNodeRule && has_every_node(flaw, seats, lost, &agrees)
    };
    if !configuration.is_joint() {
        return is_enough(&configuration.voters);
    }
    (flaw == Flaw::IncomingHalfIgnored || is_enough(&configuration.voters))
        && (flaw == Flaw::OutgoingHalfIgnored || is_enough(&configuration.outgoing))
}

fn has_majority(flaw: Flaw, seats: &Seats, agrees: impl Fn(NodeId) -> Option<VoterId>) -> bool {
    let counts = |seat: &VoterId| {
        agrees(seat.node).is_some_and(|life| life == *seat || flaw == Flaw::MajorityOfNames)
    };
    seats.lives().filter(counts).count() >= seats.majority()
}

fn has_every_node(
    flaw: Flaw,
    seats: &Seats,
    lost: &[DiskId],
    agrees: impl Fn(NodeId) -> Option<VoterId>,
) -> bool {
    let is_lost = |seat: VoterId| flaw != Flaw::LostDiskIgnored && lost.contains(&seat.disk);
    let is_counted = |seat: VoterId| agrees(seat.node).is_some() || is_lost(seat);
    let is_harmed = |seat: &VoterId| match agrees(seat.node) {
        Some(life) => !continues(flaw, life, *seat),
        None => flaw != Flaw::LostDiskUnharmed,
    };
    let may_be_whole = seats.lives().filter(is_harmed).count() < seats.majority();
    let is_waived = flaw == Flaw::NoBoundOnHarmed;
    seats.lives().all(is_counted) && (may_be_whole || is_waived)
}

fn continues(flaw: Flaw, mut life: VoterId, seat: VoterId) -> bool {
    match flaw {
        Flaw::NewDiskUnharmed => life.disk = seat.disk,
        Flaw::NewIncarnationUnharmed => life.incarnation = seat.incarnation,
        Flaw::UnknownFounderHarmed if seat == VoterId::unknown(seat.node) => return false,
        _ => {}
    }
    life.continues(seat)
}

pub(crate) fn commit_index(
    flaw: Flaw,
    configuration: &Configuration,
    lost: &[DiskId],
    held: &[(VoterId, LogIndex)],
) -> LogIndex {
    let is_committed = |&index: &LogIndex| {
        let holders = || held.iter().filter(|it| it.1 >= index).map(|it| it.0);
        let agrees = |node| holders().find(|it| it.node == node);
        (flaw == Flaw::CommitBeforeOwnFlush || index <= held[0].1)
            && (flaw == Flaw::LostDiskHolds || holders().count() >= configuration.voters.majority())
            && is_quorum(flaw, configuration, lost, agrees)
    };
    let indexes = held.iter().map(|it| it.1);
    indexes.filter(is_committed).max().unwrap_or_default()
}
