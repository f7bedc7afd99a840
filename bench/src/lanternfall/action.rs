//! What a player can do.

use reprise_types::input::Invocation;
use reprise_types::{Data, Identity};

use super::map::Tile;
use super::notes::Visit;

const SMALL_TALK: &str = "Anyone selling a bright lantern near here?";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// The identity is not sent, but the model needs it.
    Enter(Identity, Tile),
    Move(Tile),
    Gather {
        vein: u64,
    },
    Craft,
    Offer {
        item: u64,
        price: u64,
    },
    Accept {
        offer: u64,
    },
    Cancel {
        offer: u64,
    },
    Say,
}

impl Action {
    pub(super) fn invocation(self, visit: Visit) -> Invocation {
        let (reducer, arguments) = match self {
            Self::Enter(_, (x, y)) => ("enter", (visit.name(), x, y).to_packed()),
            Self::Move(tile) => ("move_to", tile.to_packed()),
            Self::Gather { vein } => ("gather", vein.to_packed()),
            Self::Craft => ("craft", Vec::new()),
            Self::Offer { item, price } => ("offer", (item, price).to_packed()),
            Self::Accept { offer } => ("accept", offer.to_packed()),
            Self::Cancel { offer } => ("cancel", offer.to_packed()),
            Self::Say => ("say", SMALL_TALK.to_owned().to_packed()),
        };
        Invocation {
            reducer: reducer.to_owned(),
            arguments: arguments.into(),
        }
    }

    /// The fewest rows that it reads and writes when it succeeds, counted from the game's source.
    pub(super) fn rows(self) -> (u32, u32) {
        match self {
            Self::Enter(..) => (3, 7),
            Self::Move(_) => (5, 2),
            Self::Gather { .. } => (7, 4),
            Self::Craft => (6, 5),
            Self::Offer { .. } => (5, 4),
            Self::Accept { .. } => (7, 7),
            Self::Cancel { .. } => (4, 4),
            Self::Say => (3, 1),
        }
    }

    /// The fewest rows that it reads before a rule says no.
    pub(super) fn rows_read_if_denied(self) -> u32 {
        match self {
            Self::Gather { .. } => 4,
            Self::Move(_) | Self::Craft => 3,
            _ => 2,
        }
    }
}
