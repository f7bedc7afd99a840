//! What a player can do.

use reprise_types::input::Invocation;
use reprise_types::{Data, Identity};
use serde::{Deserialize, Serialize};

use super::map::Tile;
use super::notes::Visit;

const SMALL_TALK: &str = "Anyone selling a bright lantern near here?";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    Enlist {
        guild: u32,
        rival: u64,
    },
    Donate(u64),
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
            Self::Enlist { guild, rival } => ("enlist", (guild, rival).to_packed()),
            Self::Donate(gift) => ("donate", gift.to_packed()),
            Self::Say => ("say", SMALL_TALK.to_owned().to_packed()),
        };
        Invocation {
            reducer: reducer.to_owned(),
            arguments: arguments.into(),
        }
    }
}
