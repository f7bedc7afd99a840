//! The directory's rows, as Rust types. A type's fields are its table's columns.

use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{
    Data, DiskId, Epoch, Field, Identity, LogIndex, Malformed, NodeId, Reader, Revision, Type,
    WorldId,
};
use serde::{Deserialize, Serialize};

macro_rules! records {
    ($($(#[$about:meta])* $name:ident { $($(#[$doc:meta])* $field:ident: $ty:ty,)* })*) => {$(
        $(#[$about])*
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        pub struct $name { $($(#[$doc])* pub $field: $ty,)* }

        impl Data for $name {
            fn ty() -> Type {
                Type::Struct(vec![$(Field::new(stringify!($field), <$ty>::ty())),*])
            }

            fn pack(&self, out: &mut Vec<u8>) {
                $(self.$field.pack(out);)*
            }

            fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
                Ok(Self { $($field: Data::unpack(reader)?,)* })
            }
        }
    )*};
}
pub(crate) use records;

records! {
    /// One world of the cluster.
    WorldRow {
        /// From 1, in order of creation.
        id: WorldId,
        /// As clients spell it.
        name: String,
        /// A random number, since a cluster that is founded again counts its ids from 1 again.
        nonce: u64,
        /// Its first voters.
        founders: Vec<NodeLife>,
    }

    /// The record that a world has been deleted. From revision 5 it at once joins a [`DeletionRun`].
    Deletion {
        /// Which world.
        world: WorldId,
    }

    /// Consecutive worlds that have all been deleted. No two runs touch.
    DeletionRun {
        /// The last of them.
        last: WorldId,
        /// The first.
        first: WorldId,
        /// How many that makes, so that no one flipped bit can make it more.
        count: u64,
    }

    /// How far the deleted worlds of some names had come. Once there are many, names share rows.
    Predecessor {
        /// The hash of the name, or a few bits of it if the row is shared.
        names: u64,
        /// The highest position that any of them is known to have reached.
        position: u64,
    }

    /// The last copy to be taken from a world. No one can ask it any more how far it has run.
    Departure {
        /// Which world.
        world: WorldId,
        /// Whose copy it was.
        node: NodeId,
        /// Counts the world's departures.
        number: u64,
        /// Whether a primary has since run all that those copies were given.
        is_cleared: bool,
    }

    /// The life that all of a node's copies share, but for each one's incarnation.
    #[derive(Copy)]
    NodeLife {
        /// Whose.
        node: NodeId,
        /// As in [`VoterId`], or 0 if the node has never been seen.
        disk: u64,
        /// As in [`VoterId`].
        nonce: u64,
    }

    /// What a node says of itself when it joins.
    Newcomer {
        /// For people.
        name: String,
        /// Where clients reach it.
        url: String,
        /// Where its peer port is.
        peer: String,
        /// What it may be given.
        duty: Duty,
    }

    /// What a node says of its machine, each time that it starts.
    #[derive(Serialize, Deserialize)]
    Machine {
        /// Nodes that can fail together have the same. An empty one is shared with no other node.
        zone: String,
        /// What its worlds may take.
        memory_bytes: u64,
        /// The newest that its binary knows, unless an operator holds it back.
        revision: Revision,
    }

    /// A node that founded the cluster or has joined it.
    NodeRow {
        /// Never given to another.
        id: NodeId,
        /// For people.
        name: String,
        /// Where clients reach it.
        url: String,
        /// Where its peer port is.
        peer: String,
        /// What it may be given.
        duty: Duty,
        /// What the fleet controller last saw of it.
        sighting: Sighting,
        /// Whether an operator wants it empty.
        is_draining: bool,
    }

    /// Where a retired node can be called, in case it has not heard.
    Retiree {
        /// Which node.
        node: NodeId,
        /// Where its peer port is. No listed node has joined with that address since.
        peer: String,
    }

    /// What a node's copies take of its memory, beyond their worlds' weights. Most nodes have no such row.
    Overhead {
        /// Which node.
        node: NodeId,
        /// As it last said.
        bytes: u64,
    }

    /// What a deleted world had taken of its senders' messages.
    FinalReceipts {
        /// Which.
        world: WorldId,
        /// Its place in its room, which rises with each deletion.
        number: u64,
        /// As the world encoded them.
        receipts: reprise_types::Blob,
    }

    /// A world that players' tokens do not open, unless they name it in full.
    ClosedWorld {
        /// Which world.
        world: WorldId,
        /// The players who may enter all the same, in order.
        testers: Vec<Identity>,
    }

    /// A world that matches may be made from.
    Template {
        /// Which world.
        world: WorldId,
        /// How many matches it may have at once.
        max_matches: u32,
        /// How many of them one player may have made. With 0, only administrators make any.
        per_player: u32,
        /// Whether a guest counts as a player. Anyone can be as many guests as they like.
        admits_guests: bool,
        /// How long a match may be empty before it is deleted. With 0 it never is.
        expire_after_s: u32,
    }

    /// A world that was made from a template.
    Match {
        /// Which world.
        world: WorldId,
        /// Whose module and rows it begins with.
        template: WorldId,
        /// Who first asked for it.
        creator: Identity,
        /// As the template had it then.
        expire_after_s: u32,
    }

    /// What the fleet controller sees of a node.
    Sighting {
        /// Whether it is within reach and can write, or was a moment ago, and can run the directory's revision.
        is_up: bool,
        /// The latest that has been seen.
        life: NodeLife,
        /// What it last said.
        machine: Machine,
    }

    /// A copy that a node should hold. Every node holds the directory, which has no such rows.
    CopyRow {
        /// Of what.
        world: WorldId,
        /// Where.
        node: NodeId,
        /// Whether it was asked for as a read copy, and so stays with or without a vote.
        is_read_copy: bool,
        /// Whether it has caught up since it was added, so that clients may be told of it.
        is_ready: bool,
    }

    /// Who should vote in a world, and who does as far as the directory has heard.
    Placement {
        /// Which world.
        world: WorldId,
        /// Counts the changes of goal.
        order: u64,
        /// Who should vote.
        goal: Vec<NodeId>,
        /// Who does.
        seating: Seating,
        /// What a copy costs, roughly and as of a while ago.
        weight: Weight,
    }

    /// A committed [`Configuration`] that is not joint.
    Seating {
        /// The epoch of its entry.
        epoch: u64,
        /// The index of its entry.
        index: u64,
        /// As in the configuration.
        order: u64,
        /// In the order of their seats.
        voters: Vec<NodeId>,
    }

    /// What copies take of their machine.
    #[derive(Copy, Serialize, Deserialize)]
    Weight {
        /// Their rows and indexes, in logical bytes.
        bytes: u64,
        /// Their reducers' nominal time, and an allowance for each player.
        work_us_per_s: u64,
    }

    /// The sum of the goals that name a node, so that placing a world need not read the others.
    Burden {
        /// Whose.
        node: NodeId,
        /// How many there are.
        copies: u64,
        /// What they weigh.
        weight: Weight,
        /// Each other node that they name, in order, and how often.
        partners: Vec<(NodeId, u64)>,
    }
}

/// What a node is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    /// It takes its share of the worlds' votes.
    #[default]
    Votes,
    /// It holds only the read copies that an operator gives it.
    Reads,
    /// It holds a read copy of every world, and never votes.
    ReadsEveryWorld,
}

impl Data for Duty {
    fn ty() -> Type {
        Type::U8
    }

    fn pack(&self, out: &mut Vec<u8>) {
        (*self as u8).pack(out);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(match u8::unpack(reader)? {
            0 => Self::Votes,
            1 => Self::Reads,
            _ => Self::ReadsEveryWorld,
        })
    }
}

impl Placement {
    /// Whether the world has carried out its last order, and so will make no move of its own accord.
    pub fn is_settled(&self) -> bool {
        self.seating.order == self.order
    }

    /// The nodes that should vote, and do not yet.
    pub fn joiners(&self) -> impl Iterator<Item = NodeId> {
        let goal = self.goal.iter().copied();
        goal.filter(|node| !self.seating.voters.contains(node))
    }

    /// Whether a node votes, or should.
    pub fn involves(&self, node: NodeId) -> bool {
        self.goal.contains(&node) || self.seating.voters.contains(&node)
    }
}

impl Seating {
    /// The entry that holds the configuration.
    pub fn at(&self) -> EntryId {
        EntryId {
            epoch: Epoch(self.epoch),
            index: LogIndex(self.index),
        }
    }
}

impl From<&Configuration> for Seating {
    fn from(configuration: &Configuration) -> Self {
        Self {
            epoch: configuration.at.epoch.0,
            index: configuration.at.index.0,
            order: configuration.order,
            voters: configuration.voters.nodes().collect(),
        }
    }
}

impl WorldRow {
    /// The configuration that its log starts from.
    pub fn founding(&self) -> Configuration {
        Configuration::founding(self.founders.iter().map(|&founder| founder.into()))
    }
}

impl From<VoterId> for NodeLife {
    fn from(life: VoterId) -> Self {
        Self {
            node: life.node,
            disk: life.disk.0,
            nonce: life.nonce,
        }
    }
}

impl From<NodeLife> for VoterId {
    fn from(NodeLife { node, disk, nonce }: NodeLife) -> Self {
        match disk {
            0 => Self::unknown(node),
            _ => Self {
                node,
                disk: DiskId(disk),
                nonce,
                incarnation: 0,
            },
        }
    }
}

impl Burden {
    /// Counts a world whose goal names this node.
    pub(super) fn take_on(&mut self, placement: &Placement) {
        self.adjust(placement, u64::saturating_add);
    }

    /// The opposite.
    pub(super) fn put_down(&mut self, placement: &Placement) {
        self.adjust(placement, u64::saturating_sub);
    }

    fn adjust(&mut self, Placement { goal, weight, .. }: &Placement, by: fn(u64, u64) -> u64) {
        self.copies = by(self.copies, 1);
        self.weight.bytes = by(self.weight.bytes, weight.bytes);
        self.weight.work_us_per_s = by(self.weight.work_us_per_s, weight.work_us_per_s);

        for &partner in goal.iter().filter(|&&node| node != self.node) {
            match self.partners.binary_search_by_key(&partner, |it| it.0) {
                Ok(place) => self.partners[place].1 = by(self.partners[place].1, 1),
                Err(place) => self.partners.insert(place, (partner, by(0, 1))),
            }
        }
        self.partners.retain(|&(_, count)| count > 0);
    }

    /// How many worlds this node and that one both vote in.
    pub(super) fn shared_with(&self, node: NodeId) -> u64 {
        let place = self.partners.binary_search_by_key(&node, |it| it.0);
        place.map_or(0, |place| self.partners[place].1)
    }
}
