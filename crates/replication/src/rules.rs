//! All that we add to Raft's reasons for safety, as pure functions. The model checker calls them too.
//!
//! A *stand-in* is a life that answers for its node while an earlier life has the seat. It is *harmed*
//! if it does not [continue](VoterId::continues) that one, and so may lack what that one acknowledged.

use reprise_types::membership::{
    Configuration, EntryId, Growth, LEAST_SEATS, MAX_SEATS, Seats, Succession, VoterId,
};
use reprise_types::{DiskId, Epoch, LogIndex, NodeId};

/// Epochs are counted in *eras* of this many. Only an accepted loss begins a new one.
const EPOCHS_PER_ERA: u64 = 1 << 32;
/// Multiplying by it spreads a number's bits, and loses none.
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Whether those who agree are enough to elect a primary or to commit an entry. `agrees` gives the
/// life of a node that does, if any. A `lost` disk counts as a harmed stand-in that agrees to anything.
///
/// Each half of the configuration needs a majority of its seated lives, as in Raft, or else some life
/// of every one of its nodes. Two quorums therefore share a seated life, which forgets nothing, or two
/// nodes, of which at most one is harmed.
pub fn is_quorum(
    configuration: &Configuration,
    lost: &[DiskId],
    agrees: impl Fn(NodeId) -> Option<VoterId>,
) -> bool {
    let is_enough = |seats| has_majority(seats, &agrees) || has_every_node(seats, lost, &agrees);
    is_enough(&configuration.voters)
        && (!configuration.is_joint() || is_enough(&configuration.outgoing))
}

/// The configuration to count quorums in: an heir has the seat of the life that it succeeds.
///
/// That life has stopped for good, and has only one heir, which has all that it wrote. So the two are one
/// voter that has forgotten nothing. A copy that has lost entries is another incarnation, and inherits no seat.
pub fn with_heirs(configuration: &Configuration, successions: &[Succession]) -> Configuration {
    let holder = |seat: VoterId| {
        let is_of_seat = |it: &&Succession| {
            (it.ended.node, it.ended.disk, it.ended.nonce) == (seat.node, seat.disk, seat.nonce)
        };
        let succession = successions.iter().find(is_of_seat);
        let nonce = succession.map_or(seat.nonce, |it| it.heir);
        VoterId { nonce, ..seat }
    };
    Configuration {
        voters: configuration.voters.lives().map(holder).collect(),
        outgoing: configuration.outgoing.lives().map(holder).collect(),
        ..*configuration
    }
}

fn has_majority(seats: &Seats, agrees: impl Fn(NodeId) -> Option<VoterId>) -> bool {
    let seated = seats
        .lives()
        .filter(|&seat| agrees(seat.node) == Some(seat));
    seated.count() >= seats.majority()
}

/// Whatever is committed is on a majority, so it survives if the harmed are fewer than that.
fn has_every_node(
    seats: &Seats,
    lost: &[DiskId],
    agrees: impl Fn(NodeId) -> Option<VoterId>,
) -> bool {
    let is_counted = |seat: VoterId| agrees(seat.node).is_some() || lost.contains(&seat.disk);
    let is_harmed = |seat: &VoterId| !agrees(seat.node).is_some_and(|life| life.continues(*seat));
    let may_be_whole = seats.lives().filter(is_harmed).count() < seats.majority();
    !seats.is_empty() && seats.lives().all(is_counted) && may_be_whole
}

/// The last entry that is on enough disks. `held` says how much of the primary's log each life has
/// flushed, one life to a node, the primary's own first. Raft's rule that the entry be of the present
/// epoch applies as well.
pub fn commit_index(
    configuration: &Configuration,
    lost: &[DiskId],
    held: &[(VoterId, LogIndex)],
) -> LogIndex {
    let is_committed = |&index: &LogIndex| {
        let holders = || held.iter().filter(|it| it.1 >= index).map(|it| it.0);
        // A lost disk agrees to anything, but holds nothing.
        index <= held[0].1
            && holders().count() >= configuration.voters.majority()
            && is_quorum(configuration, lost, |node| {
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
    caught_up: impl Fn(NodeId) -> Option<VoterId>,
) -> Option<Seats> {
    let seat = |node| caught_up(node).or_else(|| seats.of(node));
    nodes.into_iter().map(seat).collect()
}

/// Whether no later configuration of this era has a lone voter, since no change goes back to one seat.
pub fn has_grown(configuration: &Configuration) -> bool {
    configuration.voters.len() >= LEAST_SEATS
}

/// Whether a copy in `epoch` that goes by `own` takes a committed configuration in its place. Once it knows that
/// the world has grown it takes none from the time alone, in which it might find its node the only voter.
pub fn supersedes(next: &Configuration, own: &Configuration, epoch: Epoch) -> bool {
    // An accepted loss may have taken the growth up again, after another had left one seat.
    let is_void_seat = next.nodes().count() == 1 && is_void(next.at, epoch);
    // An accepted loss may have dropped an earlier growth, and another time alone then follows that one.
    let is_outgrown = |growth: Growth| {
        next.growth.is_none_or(|it| it.era < growth.era) && era(next.at.epoch) <= growth.era
    };
    next.at > own.at && !own.growth.is_some_and(|it| is_outgrown(it) || is_void_seat)
}

/// Whether a life needs no other to elect it and to commit.
pub fn is_own_quorum(configuration: &Configuration, life: VoterId) -> bool {
    is_quorum(configuration, &[], |node| {
        Some(life).filter(|it| it.node == node)
    })
}

/// The epoch that a new life stands for after `last`, if it needs no one's vote. No one remembers for it which
/// epochs a later state of its disk has led, so it draws one, and an id still names only one entry.
///
/// It takes at most a thousandth of what is left of the era's first half, and so never uses an era up.
pub fn lone_epoch(last: Epoch, life: VoterId) -> Epoch {
    let room = (EPOCHS_PER_ERA / 2).saturating_sub(last.0 % EPOCHS_PER_ERA) / 1024;
    let share = life.id().wrapping_mul(ODD) >> 32;
    Epoch(last.0 + 1 + ((share * room) >> 32))
}

/// The growth of the configuration at `at`, which follows `last` and gives these lives the seats.
pub fn next_growth(last: &Configuration, voters: &Seats, at: EntryId) -> Option<Growth> {
    let is_growing = last.voters.len() == 1 && voters.len() > 1;
    let mix = |id: u64, part: u64| (id.rotate_left(29) ^ part).wrapping_mul(ODD);
    let parts = voters
        .lives()
        .map(VoterId::id)
        .chain([at.epoch.0, at.index.0]);
    let new = is_growing.then(|| Growth {
        era: era(at.epoch),
        id: parts.fold(0, mix),
    });
    new.or(last.growth)
}

/// How many times the world has been forced to go on, at most, by `epoch`.
pub fn era(epoch: Epoch) -> u64 {
    epoch.0 / EPOCHS_PER_ERA
}

/// The first epoch of the era after that of `epoch`. Only a forced election is ever held in it.
pub fn next_era(epoch: Epoch) -> Epoch {
    Epoch((era(epoch) + 1) * EPOCHS_PER_ERA)
}

/// Whether a configuration or a floor, from this entry, means nothing by `epoch`. One from an earlier era
/// may have been given up, and its quorums need not meet those of the forced configuration.
pub fn is_void(entry: EntryId, epoch: Epoch) -> bool {
    era(entry.epoch) < era(epoch)
}

/// The configuration that an accepted loss forces, if two copies answer. It seats those that the directory
/// has `listed` as voters, then those of the `last` one, and others only to make two. So two copies that
/// each take their log for the best choose much the same seats. A cluster of one founder needs only one.
pub fn forced(
    last: &Configuration,
    listed: &[NodeId],
    mut answering: Vec<VoterId>,
) -> Option<Configuration> {
    let rank = |it: &VoterId| (!listed.contains(&it.node), !last.names(it.node));
    answering.sort_by_key(|it| (rank(it), it.node));
    let voters = answering.iter().filter(|it| rank(it) != (true, true));
    let fewest = if last.voters.len() == 1 { 1 } else { 2 };
    let seats = answering.get(..voters.count().clamp(fewest, MAX_SEATS))?;
    Some(Configuration {
        order: last.order,
        growth: last.growth,
        ..Configuration::founding(seats.iter().copied())
    })
}

/// A forced election needs the very life of every seat. Two that share two seats, or one of two, can then
/// not both be won, and the later winner has all that the earlier one committed.
pub fn is_unanimous(forced: &Configuration, agrees: impl Fn(NodeId) -> Option<VoterId>) -> bool {
    forced.lives().all(|seat| agrees(seat.node) == Some(seat))
}
