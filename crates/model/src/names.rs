//! Machines, sets of them, and lives small enough to keep by the hundred million.

use std::fmt;

use reprise_types::membership::VoterId;
use reprise_types::{DiskId, NodeId};

/// Five nodes, and a second machine that may run under the name of one of them.
pub(crate) const MACHINES: usize = 6;

/// One of [`MACHINES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Host {
    #[default]
    A,
    B,
    C,
    D,
    E,
    Twin,
}

impl Host {
    pub(crate) const ALL: [Self; MACHINES] =
        [Self::A, Self::B, Self::C, Self::D, Self::E, Self::Twin];

    pub(crate) fn node(self) -> NodeId {
        NodeId(self as u64 + 1)
    }
}

/// A set of machines.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Hosts(u8);

/// The set that is spelled `letters`, such as `"abd"`. The twin is `f`.
pub(crate) const fn hosts(letters: &str) -> Hosts {
    let (mut bits, mut at) = (0, 0);
    while at < letters.len() {
        bits |= 1 << (letters.as_bytes()[at] - b'a');
        at += 1;
    }
    Hosts(bits)
}

impl Hosts {
    pub(crate) fn of_nodes(nodes: impl Iterator<Item = NodeId>) -> Self {
        nodes.map(|node| Host::ALL[node.0 as usize - 1]).collect()
    }

    pub(crate) fn has(self, host: Host) -> bool {
        self.0 & (1 << host as u8) != 0
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = Host> + Clone {
        Host::ALL.into_iter().filter(move |&host| self.has(host))
    }

    pub(crate) fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub(crate) fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).filter(move |it| it & !self.0 == 0).map(Self)
    }
}

impl FromIterator<Host> for Hosts {
    fn from_iter<All: IntoIterator<Item = Host>>(all: All) -> Self {
        Self(all.into_iter().fold(0, |bits, it| bits | 1 << it as u8))
    }
}

impl fmt::Debug for Hosts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

/// A [`VoterId`] in four bytes. Disks and nonces are counted for each node, where the product draws them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LifeId {
    pub(crate) name: Host,
    pub(crate) disk: u8,
    pub(crate) nonce: u8,
    pub(crate) incarnation: u8,
}

impl LifeId {
    pub(crate) fn life(self) -> VoterId {
        let node = self.name.node();
        VoterId {
            node,
            disk: DiskId(node.0 * 100 + u64::from(self.disk)),
            nonce: node.0 * 100 + u64::from(self.nonce),
            incarnation: self.incarnation.into(),
        }
    }
}

impl std::hash::Hash for LifeId {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        let bytes = [self.name as u8, self.disk, self.nonce, self.incarnation];
        hasher.write_u32(u32::from_le_bytes(bytes));
    }
}

/// A life as traces show it: its name, then its disk, nonce and incarnation.
pub(crate) fn show(life: VoterId) -> String {
    let name = char::from(b'a' + life.node.0 as u8 - 1);
    if life == VoterId::unknown(life.node) {
        return format!("{name}?");
    }
    let (disk, nonce) = (life.disk.0 % 100, life.nonce % 100);
    format!("{name}{disk}{nonce}{}", life.incarnation)
}
