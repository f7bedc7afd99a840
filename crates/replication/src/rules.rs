//! All that we add to Raft's reasons for safety, as pure functions. The model checker calls them too.
//!
//! A *stand-in* is a life that answers for its node while an earlier life has the seat. It is *harmed*
//! if it does not [continue](Life::continues) that one, and so may lack what that one acknowledged.

use reprise_types::membership::{Configuration, EntryId, Life, Seats};
use reprise_types::{DiskId, LogIndex, NodeId};

/// What an operator has said about data that is gone.
#[derive(Clone, Copy, Debug, Default)]
pub struct Losses<'a> {
    /// Disks that will never answer again. Each counts as a harmed stand-in that agrees to anything.
    pub disks: &'a [DiskId],
    /// Whether the world is to go on even if acknowledged entries are missing.
    pub is_accepted: bool,
}

/// Whether those who agree are enough to elect a primary or to commit an entry. `agrees` gives the
/// life of a node that does, if any.
///
/// Each half of the configuration needs a majority of its seated lives, as in Raft, or else some life
/// of every one of its nodes. Two quorums therefore share a seated life, which forgets nothing, or two
/// nodes, of which at most one is harmed.
pub fn is_quorum(
    configuration: &Configuration,
    losses: Losses<'_>,
    agrees: impl Fn(NodeId) -> Option<Life>,
) -> bool {
    let is_enough = |seats| has_majority(seats, &agrees) || has_every_node(seats, losses, &agrees);
    is_enough(&configuration.voters)
        && (!configuration.is_joint() || is_enough(&configuration.outgoing))
}

fn has_majority(seats: &Seats, agrees: impl Fn(NodeId) -> Option<Life>) -> bool {
    let seated = seats
        .lives()
        .filter(|&seat| agrees(seat.node) == Some(seat));
    seated.count() >= seats.majority()
}

/// Whatever is committed is on a majority, so it survives if the harmed are fewer than that.
fn has_every_node(
    seats: &Seats,
    losses: Losses<'_>,
    agrees: impl Fn(NodeId) -> Option<Life>,
) -> bool {
    let is_counted = |seat: Life| agrees(seat.node).is_some() || losses.disks.contains(&seat.disk);
    let is_harmed = |seat: &Life| !agrees(seat.node).is_some_and(|life| life.continues(*seat));
    let may_be_whole = seats.lives().filter(is_harmed).count() < seats.majority();
    !seats.is_empty() && seats.lives().all(is_counted) && (may_be_whole || losses.is_accepted)
}

/// The last entry that is on enough disks. `held` says how much of the primary's log each life has
/// flushed, one life to a node, the primary's own first. Raft's rule that the entry be of the present
/// epoch applies as well.
pub fn commit_index(
    configuration: &Configuration,
    losses: Losses<'_>,
    held: &[(Life, LogIndex)],
) -> LogIndex {
    let is_committed = |&index: &LogIndex| {
        let holders = || held.iter().filter(|it| it.1 >= index).map(|it| it.0);
        // A lost disk agrees to anything, but holds nothing.
        index <= held[0].1
            && holders().count() >= configuration.voters.majority()
            && is_quorum(configuration, losses, |node| {
                holders().find(|it| it.node == node)
            })
    };
    let indexes = held.iter().map(|it| it.1);
    indexes.filter(is_committed).max().unwrap_or_default()
}

/// Whether a copy may consider voting for a log that ends at `last`, when it knows the entry `floor` to
/// be committed. This is all that a new copy remembers of one that its node once dropped.
pub fn may_vote_for(last: EntryId, floor: EntryId) -> bool {
    last >= floor
}

/// The seats that `nodes` should have next, if each can be given one. `caught_up` gives a node's
/// present life once it has the log. A node that has none keeps the seat that it has.
pub fn next_seats(
    seats: &Seats,
    nodes: impl IntoIterator<Item = NodeId>,
    caught_up: impl Fn(NodeId) -> Option<Life>,
) -> Option<Seats> {
    let seat = |node| caught_up(node).or_else(|| seats.of(node));
    nodes.into_iter().map(seat).collect()
}
