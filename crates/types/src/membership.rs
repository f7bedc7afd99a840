//! Who votes in a world.
//!
//! Raft assumes that a voter never forgets. A machine can, so a voter is not a machine but a [`VoterId`]:
//! one copy, for as long as it can prove that it has forgotten nothing. `docs/internals/replication.md` has the
//! protocol.

use serde::{Deserialize, Serialize};

use crate::input::{Batch, Check};
use crate::{Bytes, DiskId, Epoch, LogIndex, NodeId};

/// The most seats that a world has.
pub const MAX_SEATS: usize = 3;
/// An entry must be on two disks, so a world never gives up a seat that would leave it fewer.
pub const LEAST_SEATS: usize = 2;

/// Names a log entry. Of two logs, the one whose last entry is greater is the more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct EntryId {
    /// The epoch of the primary that made it.
    pub epoch: Epoch,
    /// Its place in the log.
    pub index: LogIndex,
}

/// One copy of a world, from one reboot of its machine to the next.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct VoterId {
    /// The node that it runs on.
    pub node: NodeId,
    /// Drawn again whenever the node finds its log empty, old or damaged.
    pub disk: DiskId,
    /// Drawn again whenever the node cannot prove that it has forgotten nothing, as after a reboot.
    pub nonce: u64,
    /// How often this disk has lost its copy of the world, or dropped it.
    pub incarnation: u32,
}

impl VoterId {
    /// The seat of a founder that no one has met yet. Any life of that node may stand in for it.
    pub fn unknown(node: NodeId) -> Self {
        Self {
            node,
            nonce: node.0,
            ..Self::default()
        }
    }

    /// Its id in Raft, which is never 0.
    pub fn id(self) -> u64 {
        self.nonce.wrapping_add(self.incarnation.into()).max(1)
    }

    /// Whether it goes on from the log of an `earlier` life, with no loss that anyone has noticed.
    pub fn continues(self, earlier: Self) -> bool {
        let is_same_copy = (self.disk, self.incarnation) == (earlier.disk, earlier.incarnation);
        self.node == earlier.node && (is_same_copy || earlier == Self::unknown(self.node))
    }
}

/// A life that stopped cleanly, and the one life that has been shown to go on from all that it wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The life that left a note.
    pub ended: VoterId,
    /// The nonce of the life that the note was spent on.
    pub heir: u64,
}

/// Up to [`MAX_SEATS`] lives, each of another node.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Seats([Option<VoterId>; MAX_SEATS]);

impl Seats {
    /// In the order that they were given.
    pub fn lives(&self) -> impl Iterator<Item = VoterId> + Clone + use<> {
        self.0.into_iter().flatten()
    }

    /// Their nodes.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.lives().map(|life| life.node)
    }

    /// The life that has a node's seat.
    pub fn of(&self, node: NodeId) -> Option<VoterId> {
        self.lives().find(|life| life.node == node)
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.lives().count()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The fewest that are more than half.
    pub fn majority(&self) -> usize {
        self.len() / 2 + 1
    }
}

impl FromIterator<VoterId> for Seats {
    fn from_iter<Lives: IntoIterator<Item = VoterId>>(lives: Lives) -> Self {
        let mut lives = lives.into_iter().fuse();
        Self([(); MAX_SEATS].map(|()| lives.next()))
    }
}

/// Names the change that gave a world of one seat its second. A lone voter that is put back can make another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Growth {
    /// The era that it was made in.
    pub era: u64,
    /// Drawn from the lives that it seated, and its place in the log.
    pub id: u64,
}

impl Growth {
    /// Whether the two begin different histories, neither of which an operator has given up.
    pub fn are_rivals(ours: Option<Self>, theirs: Option<Self>) -> bool {
        (ours.zip(theirs)).is_some_and(|(a, b)| a.era == b.era && a.id != b.id)
    }
}

/// A world's voters. It is an entry in the world's own log, and takes effect once it is committed.
///
/// The default has no voters, and is what a copy has before it knows of any.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "Written", into = "Written")]
pub struct Configuration {
    /// The entry that holds it. A world's founding configuration comes before its log, at 0.
    pub at: EntryId,
    /// The last of the directory's orders that has been carried out. No earlier one will be.
    pub order: u64,
    /// Who votes.
    pub voters: Seats,
    /// Who voted before, while the configuration is joint: a decision then needs a quorum of both.
    pub outgoing: Seats,
    /// How the world came by a second seat, if it ever had only one.
    pub growth: Option<Growth>,
}

/// A configuration without a growth has the bytes that it had before there was such a field.
#[derive(Serialize, Deserialize)]
struct Written(EntryId, u64, Seats, [Option<VoterId>; MAX_SEATS - 1], End);

/// The last outgoing seat. The first two variants are written as an `Option` is.
#[derive(Serialize, Deserialize)]
enum End {
    Empty,
    Seat(VoterId),
    Grown(Option<VoterId>, Growth),
}

impl From<Configuration> for Written {
    fn from(it: Configuration) -> Self {
        let [first, second, last] = it.outgoing.0;
        let end = match it.growth {
            Some(growth) => End::Grown(last, growth),
            None => last.map_or(End::Empty, End::Seat),
        };
        Self(it.at, it.order, it.voters, [first, second], end)
    }
}

impl From<Written> for Configuration {
    fn from(Written(at, order, voters, [first, second], end): Written) -> Self {
        let (last, growth) = match end {
            End::Empty => (None, None),
            End::Seat(life) => (Some(life), None),
            End::Grown(last, growth) => (last, Some(growth)),
        };
        Self {
            at,
            order,
            voters,
            outgoing: Seats([first, second, last]),
            growth,
        }
    }
}

impl Configuration {
    /// A world's first.
    pub fn founding(voters: impl IntoIterator<Item = VoterId>) -> Self {
        Self {
            voters: voters.into_iter().collect(),
            ..Self::default()
        }
    }

    /// Whether a change is under way.
    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// Every life that has a seat. One that has a seat in both halves comes twice.
    pub fn lives(&self) -> impl Iterator<Item = VoterId> + Clone + use<> {
        self.voters.lives().chain(self.outgoing.lives())
    }

    /// Every node that has a seat, once each.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let voters = self.voters;
        let leavers = (self.outgoing.nodes()).filter(move |&node| voters.of(node).is_none());
        voters.nodes().chain(leavers)
    }

    /// Whether some life of a node has a seat.
    pub fn names(&self, node: NodeId) -> bool {
        self.lives().any(|life| life.node == node)
    }

    /// As a log entry.
    pub fn to_entry(&self) -> Bytes {
        Check::Configuration(Box::new(*self)).into_entry().into()
    }

    /// The configuration in a log entry, if it is one.
    pub fn from_entry(data: &[u8]) -> Option<Self> {
        match &Batch::peek_checks(data)[..] {
            [Check::Configuration(configuration)] => Some(**configuration),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[test]
    fn a_configuration_from_before_growths_were_named_is_read_as_it_is() {
        for seats in 0..=MAX_SEATS as u64 {
            let lives = Seats::from_iter((1..=seats).map(NodeId).map(VoterId::unknown));
            let earlier = wire::encode(&(EntryId::default(), 7_u64, lives, lives));

            let mut read: Configuration = wire::decode(&earlier).unwrap();
            assert_eq!((read.order, read.outgoing, read.growth), (7, lives, None));
            assert_eq!(wire::encode(&read), earlier);

            read.growth = Some(Growth { era: 1, id: 2 });
            assert_eq!(wire::decode(&wire::encode(&read)), Ok(read));
        }
    }
}
