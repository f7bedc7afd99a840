//! What the players write down as they play.

use std::hash::BuildHasher;

use reprise_client::{Cache, PackedValue, Verdict};
use reprise_types::{
    Bytes, Data, Error, Failure, FailureKind, Identity, Malformed, Moment, Position, Reader,
};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::action::Action;
use super::map::{Chunk, Tile};
use super::model::GuildRows;
use super::shape::Shape;
use crate::clock::{SentMoment, Window};

/// One player in this many is timed.
const TIMED_WATCHERS: u32 = 4;

/// One guest's stay in the world. Whoever takes their seat afterwards has another number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Visit(pub(super) u32);

impl Visit {
    /// Whether this guest notes the time of every update. Processes take turns with the numbers, so
    /// these are scrambled first.
    pub(super) fn is_timed(self) -> bool {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        self.0.wrapping_mul(GOLDEN_RATIO) < u32::MAX / TIMED_WATCHERS
    }

    pub(super) fn name(self) -> String {
        format!("wanderer{}", self.0)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notes {
    pub(crate) deeds: Vec<Deed>,
    pub(super) turns: Vec<Turn>,
    /// Players who were without a node for so long that the world may have taken them off the map,
    /// and the last position at which they were surely on it.
    pub(super) lapses: Vec<(Visit, Position)>,
    pub(super) sightings: Vec<Sighting>,
    pub(super) samples: Vec<Sample>,
    pub(super) disconnections: Vec<Disconnection>,
    /// Why a player was told to wait outside, for each time that one was.
    pub(super) waits: Vec<Error>,
    pub(super) welcomes: Vec<Welcome>,
    pub(super) restorations: Vec<Restoration>,
    /// Changes to rows, and events, that players have put in their caches.
    pub(crate) rows_seen: u64,
    /// What is wrong whatever the model says.
    pub(crate) faults: Vec<String>,
}

/// An action, and what came of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Deed {
    pub(super) visit: Visit,
    pub(super) action: Action,
    #[serde(with = "SentMoment")]
    pub(super) due: Moment,
    #[serde(with = "SentMoment")]
    pub(super) sent: Moment,
    #[serde(with = "SentMoment")]
    pub(super) settled: Moment,
    #[serde(with = "SentVerdict")]
    pub(super) verdict: Verdict,
    /// Where the verdict came from.
    pub(super) node: Node,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Verdict")]
enum SentVerdict {
    Committed {
        position: Position,
        #[serde(with = "as_bytes")]
        value: PackedValue,
    },
    Failed {
        position: Position,
        failure: Failure,
    },
    Refused(Error),
    Unknown(Error),
}

/// Tells nodes apart, in the same way in every process.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct Node(u32);

impl Node {
    pub(super) fn at(url: &str) -> Self {
        Self(FxBuildHasher.hash_one(url) as u32)
    }
}

/// A player has lost their node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Disconnection {
    pub(super) visit: Visit,
    #[serde(with = "SentMoment")]
    pub(super) at: Moment,
    pub(super) reason: Error,
}

/// A node has welcomed a player.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Welcome {
    pub(super) visit: Visit,
    #[serde(with = "SentMoment")]
    pub(super) at: Moment,
}

/// A player has turned to watch the surroundings of another chunk, or has left.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Turn {
    pub(super) visit: Visit,
    pub(super) position: Position,
    #[serde(with = "SentMoment")]
    pub(super) at: Moment,
    pub(super) centre: Option<Chunk>,
    /// The middle of their box, if they see other players through one.
    pub(super) eye: Option<Tile>,
}

/// A player has decoded an update.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub(super) visit: Visit,
    pub(super) position: Position,
    #[serde(with = "SentMoment")]
    pub(super) at: Moment,
}

/// A player who lost their node has their view again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Restoration {
    pub(super) visit: Visit,
    #[serde(with = "SentMoment")]
    pub(super) at: Moment,
    /// It could not be resumed from its position.
    pub(super) is_reload: bool,
    /// The player left a node that was serving them, because another invited them.
    pub(super) was_invited: bool,
}

/// What a player's cache held at one position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) visit: Visit,
    pub(super) position: Position,
    #[serde(with = "SentMoment")]
    pub(super) at: Moment,
    pub(super) centre: Chunk,
    /// So far, unless the client has said that it missed some.
    pub(super) chats_heard: Option<u64>,
    pub(super) rows: Rows,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Rows {
    pub(super) locations: Vec<LocationRow>,
    pub(super) avatars: Vec<AvatarRow>,
    pub(super) veins: Vec<VeinRow>,
    pub(super) listings: Vec<ListingRow>,
    pub(super) purses: Vec<PurseRow>,
    pub(super) items: Vec<ItemRow>,
    pub(super) guilds: Option<GuildRows>,
}

/// Id, chunk, x and y.
pub(super) type LocationRow = (u64, u32, u32, u32);
/// Id, name and lanterns crafted.
pub(super) type AvatarRow = (u64, String, u32);
/// Id, chunk, x, y, ore left and ore mined.
pub(super) type VeinRow = (u64, u32, u32, u32, u32, u64);
/// Offer, chunk, brightness and price.
pub(super) type ListingRow = (u64, u32, u32, u64);
/// Owner, gold and ore.
pub(super) type PurseRow = (Identity, u64, u64);
/// Id, owner, brightness and engraving.
pub(super) type ItemRow = (u64, Identity, u32, String);

impl Rows {
    pub(super) fn read(cache: &Cache, shape: Shape) -> Result<Self, Malformed> {
        // An upgrade may have added columns after those that are checked.
        fn read<T: Data>(cache: &Cache, table: &str) -> Result<Vec<T>, Malformed> {
            let table = cache.table(table).ok_or(Malformed("a table is missing"))?;
            (table.packed().map(|row| T::unpack(&mut Reader::new(row)))).collect()
        }

        Ok(Self {
            locations: read(cache, "location")?,
            avatars: read(cache, "avatar")?,
            veins: read(cache, "vein")?,
            listings: read(cache, "listing")?,
            purses: read(cache, "purse")?,
            items: read(cache, "item")?,
            guilds: shape
                .has_guilds()
                .then(|| GuildRows::read(cache, shape))
                .transpose()?,
        })
    }
}

impl Notes {
    /// Puts every thread's notes together, with the turns in the order of the world's log.
    pub(super) fn merge(parts: Vec<Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.deeds.extend(part.deeds);
            all.turns.extend(part.turns);
            all.lapses.extend(part.lapses);
            all.sightings.extend(part.sightings);
            all.samples.extend(part.samples);
            all.disconnections.extend(part.disconnections);
            all.waits.extend(part.waits);
            all.welcomes.extend(part.welcomes);
            all.restorations.extend(part.restorations);
            all.rows_seen += part.rows_seen;
            all.faults.extend(part.faults);
        }
        all.turns.sort_by_key(|turn| turn.position);
        all
    }
}

impl Deed {
    /// Why a rule of the game said no, if one did.
    pub(super) fn denial(&self) -> Option<&str> {
        match &self.verdict {
            Verdict::Failed { failure, .. } => Some(&failure.message),
            _ => None,
        }
    }

    /// Whether it is a gather that looped when it was meant to. Those leave no trace.
    pub(super) fn is_blighted(&self, blight: &Window) -> bool {
        let has_looped = matches!(&self.verdict, Verdict::Failed { failure, .. } if failure.kind == FailureKind::OutOfBudget);
        has_looped && self.is_gather() && self.sent <= blight.end && blight.start <= self.settled
    }

    /// When it was due, and how long its player then waited for the outcome.
    pub(crate) fn wait(&self) -> (Moment, std::time::Duration) {
        (self.due, self.settled.since(self.due))
    }

    pub(crate) fn is_due_in(&self, window: &Window) -> bool {
        window.contains(&self.due)
    }

    pub(crate) fn is_refused(&self) -> bool {
        matches!(self.verdict, Verdict::Refused(_))
    }

    pub(crate) fn is_answered(&self) -> bool {
        self.verdict.position().is_some()
    }

    pub(crate) fn is_gather(&self) -> bool {
        matches!(self.action, Action::Gather { .. })
    }

    pub(crate) fn is_committed(&self) -> bool {
        matches!(self.verdict, Verdict::Committed { .. })
    }
}

/// A result crosses between processes without its type, since the model compares its bytes.
mod as_bytes {
    use serde::{Deserializer, Serializer};

    use super::{Bytes, Deserialize, PackedValue, Serialize};

    pub(super) fn serialize<S: Serializer>(value: &PackedValue, to: S) -> Result<S::Ok, S::Error> {
        Bytes::serialize(value, to)
    }

    pub(super) fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<PackedValue, D::Error> {
        Bytes::deserialize(from).map(PackedValue::from)
    }
}
