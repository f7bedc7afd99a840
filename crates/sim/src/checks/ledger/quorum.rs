//! Who is enough to elect a primary or commit an entry. This restates `docs/internals/replication.md`, and shares
//! no code with the rule that it checks.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::membership::{Configuration, Seats, VoterId};
use reprise_types::{DiskId, Epoch, NodeId};

/// What an operator has given up, and the lives that have given up their seats to heirs.
#[derive(Clone, Default)]
pub(super) struct WriteOffs {
    /// Every disk that a machine had, if it has been declared lost.
    pub(super) disks: BTreeSet<(NodeId, DiskId)>,
    /// By the nonce of each life that has an heir, the nonce of that heir.
    pub(super) heirs: BTreeMap<u64, u64>,
}

impl WriteOffs {
    pub(super) fn covers(&self, seat: VoterId) -> bool {
        let is_of_seat = |&(node, disk): &(NodeId, DiskId)| {
            node == seat.node && (disk == seat.disk || seat == VoterId::unknown(node))
        };
        self.disks.iter().any(is_of_seat)
    }
}

/// A joint configuration needs both its old voters and its new.
pub(super) fn is_quorum(
    configuration: &Configuration,
    lives: &[VoterId],
    lost: &WriteOffs,
) -> bool {
    let halves = [configuration.voters, configuration.outgoing];
    (halves.iter().filter(|it| !it.is_empty())).all(|seats| carries(seats, lives, lost))
}

/// Whether only one node has a seat, as in a cluster that it has founded alone.
pub(super) fn is_lone(configuration: &Configuration) -> bool {
    BTreeSet::from_iter(configuration.nodes()).len() == 1
}

/// Two seated lives, of two or three; or else someone for every name, with at most one disk that is gone.
/// A lone seat has no other disk to make up for its own.
fn carries(seats: &Seats, lives: &[VoterId], lost: &WriteOffs) -> bool {
    let (mut seated, mut same_disk, mut accounted_for) = (0, 0, 0);
    for seat in seats.lives() {
        let mut present = lives.iter().filter(|it| it.node == seat.node).peekable();
        let has_its_log = |it: &VoterId| {
            (it.disk, it.incarnation) == (seat.disk, seat.incarnation)
                || seat == VoterId::unknown(seat.node)
        };
        let heir = lost
            .heirs
            .get(&seat.nonce)
            .map(|&nonce| VoterId { nonce, ..seat });
        seated += usize::from(lives.iter().any(|&it| it == seat || Some(it) == heir));
        accounted_for += usize::from(present.peek().is_some() || lost.covers(seat));
        same_disk += usize::from(present.any(has_its_log));
    }
    let is_whole = same_disk > 0 && same_disk + 1 >= seats.len();
    seated >= 2 || accounted_for == seats.len() && is_whole
}

/// Whether an election in this epoch is a forced one, which only an accepted loss may bring about.
pub(super) fn is_forced(epoch: Epoch) -> bool {
    epoch.0.is_multiple_of(1 << 32)
}

/// For a person to read.
pub(super) fn describe(lives: impl IntoIterator<Item = VoterId>) -> String {
    let name = |it: VoterId| {
        let (disk, nonce) = (it.disk.0 >> 48, it.nonce >> 48);
        format!("{}:{disk:04x}/{nonce:04x}+{}", it.node, it.incarnation)
    };
    let names: Vec<String> = lives.into_iter().map(name).collect();
    format!("[{}]", names.join(", "))
}

/// The same.
pub(crate) fn describe_seats(configuration: &Configuration) -> String {
    let (voters, at) = (describe(configuration.voters.lives()), configuration.at);
    let outgoing = match configuration.is_joint() {
        true => format!(" jointly with {}", describe(configuration.outgoing.lives())),
        false => String::new(),
    };
    let order = configuration.order;
    format!(
        "{voters}{outgoing} (entry {} of epoch {}, order {order})",
        at.index, at.epoch
    )
}
