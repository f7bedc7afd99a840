//! The tables: the chain of deeds, and a little of every kind of state for them to change.

use reprise_module::prelude::*;

use crate::{Deed, Purse, SHELVES, mix};

/// Declares the tables that differ between editions. A later edition puts a column with a constant
/// value in front of each, which moves every key, index and visibility rule along.
macro_rules! changing_tables {
    ($($(#[$mark:ident])? $stamp:ident = $value:tt)?) => {
        /// One committed transaction.
        #[table]
        #[derive(Clone, Debug, Default, PartialEq)]
        pub struct Deed {
            $($(#[$mark])? #[default($value)] pub $stamp: u64,)?
            #[key]
            #[auto]
            pub number: u64,
            pub position: u64,
            pub time: u64,
            pub kind: u64,
            pub who: Identity,
            /// An act's tag, or the id of the alarm that rang.
            pub tag: u64,
            /// A hash of what an act read, or when the alarm was due.
            pub seen: u64,
            /// A random number, which every replay must draw again.
            pub roll: u64,
            pub digest: u64,
        }

        #[table(public)]
        #[derive(Clone, Debug, PartialEq)]
        pub struct Purse {
            $($(#[$mark])? #[default($value)] pub $stamp: u64,)?
            #[key]
            pub id: u64,
            #[index]
            pub shelf: u64,
            pub coins: u64,
        }

        #[table(public)]
        #[derive(Clone, Debug, PartialEq)]
        pub struct Charm {
            $(#[default($value)] pub $stamp: u64,)?
            #[key]
            #[auto]
            pub id: u64,
            #[unique]
            pub slot: u64,
            #[index]
            pub purse: u64,
        }

        /// Each caller's latest act.
        #[table(visible = "recipient = :caller")]
        #[derive(Clone, Debug, PartialEq)]
        pub struct Letter {
            $(#[default($value)] pub $stamp: u64,)?
            #[key]
            pub recipient: Identity,
            pub tag: u64,
        }

        impl Deed {
            fn blank() -> Self {
                Self { $($stamp: $value,)? ..Self::default() }
            }
        }

        impl Purse {
            fn new(id: u64, shelf: u64, coins: u64) -> Self {
                Self { $($stamp: $value,)? id, shelf, coins }
            }
        }

        impl Charm {
            fn new(slot: u64, purse: u64) -> Self {
                Self { $($stamp: $value,)? id: 0, slot, purse }
            }
        }

        impl Letter {
            fn new(recipient: Identity, tag: u64) -> Self {
                Self { $($stamp: $value,)? recipient, tag }
            }
        }
    };
}
pub(crate) use changing_tables;

impl Deed {
    pub const ACT: u64 = 0;
    pub const RING: u64 = 1;
    pub const ARRIVE: u64 = 2;
    pub const LEAVE: u64 = 3;

    /// Names the whole history up to and including this deed.
    pub fn digest_after(&self, previous: u64) -> u64 {
        let context = mix([self.position, self.time, self.who.0 as u64, self.roll]);
        mix([previous, context, self.kind, self.tag, self.seen])
    }
}

impl Purse {
    pub fn at_first(id: u64) -> Self {
        Self::new(id, id % SHELVES, 1_000_000)
    }
}

/// The end of the chain.
#[table(public)]
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Head {
    #[key]
    pub id: u64,
    pub count: u64,
    pub digest: u64,
}

#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Visitor {
    #[key]
    pub who: Identity,
}

#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Alarm {
    #[key]
    #[auto]
    pub id: u64,
    #[due]
    pub due: Timestamp,
    #[every]
    pub every: Option<Duration>,
    pub rings_left: u64,
}

/// No reducer touches it. An administrator counts in it by SQL.
#[table]
pub struct Warrant {
    #[key]
    pub id: u64,
    pub uses: u64,
}

#[event(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Echo {
    pub shelf: u64,
    pub tag: u64,
}
