//! Numbers that must not be mistaken for one another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($inner:ty) as $format:literal;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    )*};
}

ids! {
    /// A transaction's place in its world's history. The empty world is at 0.
    Position(u64) as "{}";
    /// A log entry's place in its world's log, from 1. An entry holds a batch of inputs.
    LogIndex(u64) as "{}";
    /// A primary's reign: a Raft term.
    Epoch(u64) as "{}";
    /// Tells one cluster's nodes and data folders from another's.
    ClusterId(u64) as "{:016x}";
    /// Tells apart the clusters that have been founded with the same secrets. It is drawn at random.
    FoundingId(u64) as "{:016x}";
    /// A node of the cluster, from 1.
    NodeId(u64) as "{}";
    /// One run of a node's process, drawn at random when it starts.
    BootId(u64) as "{:016x}";
    /// A node's log, for as long as it is not found empty, old or damaged. It is drawn at random.
    DiskId(u64) as "{:016x}";
    /// A world. Ids are never used again.
    WorldId(u64) as "{}";
    /// A table's place in [`Schema::tables`](crate::Schema::tables).
    TableId(u16) as "{}";
    /// An index's place in [`Table::indexes`](crate::Table::indexes).
    IndexId(u16) as "{}";
    /// A reducer's place in [`Schema::reducers`](crate::Schema::reducers).
    ReducerId(u16) as "{}";
    /// A client's session: the position at which it was opened, and an offset that its world draws once.
    SessionId(u64) as "{}";
    /// A call's place among its session's calls, from 1.
    Sequence(u64) as "{}";
    /// A client's own name for one of its live queries.
    QueryId(u32) as "{}";
    /// Pairs a request with its response.
    RequestId(u64) as "{}";
    /// Who is calling.
    Identity(u128) as "{:032x}";
    /// A hash of state, which detects accidents and not attackers.
    Digest(u128) as "{:032x}";
}

impl FoundingId {
    /// That of every cluster whose logs began in format 4, which had no such id.
    pub const UNNAMED: Self = Self(0);
}

impl WorldId {
    /// The world that lists all the others.
    pub const DIRECTORY: Self = Self(0);
}

impl IndexId {
    /// Every stored table's first index is its primary key.
    pub const PRIMARY: Self = Self(0);
}

impl Identity {
    /// The world itself: the caller of timers.
    pub const WORLD: Self = Self(0);
    /// Whoever holds the cluster's own admin token.
    pub const OWNER: Self = Self(1);
    /// The bits of an administrator's number that are a hash of their token's name. The others are random.
    pub const TOKEN_NAME_BITS: u64 = (1 << 24) - 1;

    /// A player whom no one vouches for, from a random number.
    pub const fn guest(random: u128) -> Self {
        Self(1 << 127 | random)
    }

    /// A player whom the studio vouches for, from a hash of their account's name.
    pub const fn account(hash: u128) -> Self {
        Self(1 << 126 | hash >> 2)
    }

    /// The holder of an admin token that the owner has issued.
    pub const fn administrator(number: u64) -> Self {
        Self(1 << 64 | number as u128)
    }

    /// Whether it is a guest's. Anyone can have as many of those as they like.
    pub fn is_guest(self) -> bool {
        self.0 >> 127 == 1
    }

    /// Whether it has the owner's rights, in a world that it has been let into.
    pub fn is_owner(self) -> bool {
        self == Self::OWNER || self.administrator_number().is_some()
    }

    /// What [`administrator`](Self::administrator) was given, if that made it.
    pub fn administrator_number(self) -> Option<u64> {
        (self.0 >> 64 == 1).then_some(self.0 as u64)
    }

    /// Reads the form that `Display` writes.
    pub fn parse(text: &str) -> Option<Self> {
        let is_hex = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        u128::from_str_radix(text, 16)
            .ok()
            .filter(|_| is_hex)
            .map(Self)
    }
}
