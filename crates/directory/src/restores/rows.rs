//! The rows that restores leave in the directory.

use reprise_types::settings::WorldSettings;
use reprise_types::{
    Blob, Data, Field, FoundingId, Identity, Malformed, Position, Reader, Timestamp, Type, WorldId,
    wire,
};
use serde::{Deserialize, Serialize};

use crate::rows::records;

records! {
    /// A position of one life.
    #[derive(Copy, PartialOrd, Ord, Serialize, Deserialize)]
    Place {
        /// The life's nonce.
        life: u64,
        /// How far into it.
        position: Position,
    }

    /// One world, of this cluster or another.
    #[derive(Serialize, Deserialize)]
    Life {
        /// What tells it from every other.
        nonce: u64,
        /// Its name, under which the archive has it.
        name: String,
        /// The cluster that made it.
        cluster: FoundingId,
        /// Its id there.
        id: WorldId,
        /// The nonce of the first life of its line.
        line: u64,
        /// The state that it was restored from.
        parent: Option<Place>,
    }

    /// Where the path that counts ends, in one line.
    #[derive(Copy, Serialize, Deserialize)]
    Line {
        /// The nonce of its first life.
        line: u64,
        /// The nonce of the life in which the path ends.
        life: u64,
        /// How much of that life counts.
        extent: Extent,
        /// Whether any restore of the line has gone ahead although a peer might keep its side of some messages.
        has_accepted_loss: bool,
    }

    /// A name that is reserved for the next life of a line, which will begin at the line's tip.
    #[derive(Serialize, Deserialize)]
    PendingName {
        /// The new world's.
        name: String,
        /// Which line.
        line: u64,
        /// What the new world is created with.
        terms: Terms,
    }

    /// The worlds that one cluster made with consecutive ids.
    #[derive(Copy, Serialize, Deserialize)]
    Span {
        /// Which cluster.
        cluster: FoundingId,
        /// The lowest id.
        first: WorldId,
        /// The highest.
        last: WorldId,
    }

    /// An earlier cluster whose place this one has taken.
    #[derive(Copy, Serialize, Deserialize)]
    ReplacedCluster {
        /// Which.
        cluster: FoundingId,

        /// Its last heartbeat by then. Its worlds may go on while its directory stands still.
        heartbeat: Timestamp,
    }

    /// How far deleted worlds had heard from one that is listed.
    #[derive(Copy, Serialize, Deserialize)]
    Heard {
        /// The listed world.
        world: WorldId,
        /// The highest of its positions.
        position: Position,
    }

    /// The final receipts of a life that a record has made count to its end.
    KeptReceipts {
        /// Its nonce.
        life: u64,
        /// As the world encoded them.
        receipts: Blob,
    }

    /// A live world that is to run nothing more, since a restore is about to replace it.
    #[derive(Copy)]
    Fence {
        /// Which world.
        world: WorldId,
        /// Which run of a restore.
        restore: u64,
        /// No other fence has had this number, so a record can tell that the world has been held all along.
        number: u64,
        /// When it may be lifted, by the directory's time, unless it is renewed.
        until: Timestamp,
    }

    /// One part of a record that has yet to be committed.
    StagedPart {
        /// Who sent it. Each caller has the parts of one record.
        caller: Identity,
        /// Its place, from 0.
        index: u32,
        /// Which run of a restore.
        restore: u64,
        /// Some of the packed record.
        bytes: Blob,
    }

    /// A match that has been deleted, and whose archive is to expire.
    #[derive(Serialize, Deserialize)]
    EndedMatch {
        /// Rises with each.
        number: u64,
        /// Its id.
        world: WorldId,
        /// Its name.
        name: String,
        /// Its nonce.
        nonce: u64,
    }

    /// The one row that is about all restores.
    Summary {
        /// It is always 0.
        id: u64,
        /// As in [`Ledger`](super::Ledger).
        generation: u64,
        /// The runs that wrote the latest records, so that a repeat is known.
        recent: Vec<u64>,
        /// The newest world when a whole cut last took the place of all that counted. Later worlds count.
        cut_at: WorldId,
        /// As in [`Ledger`](super::Ledger), but for those later worlds.
        spans: Vec<Span>,
        /// As in [`Ledger`](super::Ledger).
        forgotten: Vec<Span>,
        /// As in [`Ledger`](super::Ledger).
        replaced: Vec<ReplacedCluster>,
        /// When a world was last deleted without saying what it had heard.
        forced_at: Option<Timestamp>,
        /// The number of the latest fence.
        last_fence: u64,
        /// The first match that was made under the rule that its archive expires.
        first_expiring: Option<WorldId>,
        /// The number of the last match that had ended when the row of a life was last dropped.
        rows_dropped_after: u64,
    }
}

/// How much of a line's last life counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    /// None of the whole line does.
    #[default]
    Undone,
    /// Its log up to here.
    Through(Position),
    /// All of its log. A live world's line is always so.
    Whole,
}

/// No world reaches this position.
const WHOLE: Position = Position(u64::MAX);

impl Data for Extent {
    fn ty() -> Type {
        Option::<Position>::ty()
    }

    fn pack(&self, out: &mut Vec<u8>) {
        let position = match *self {
            Self::Undone => None,
            Self::Through(position) => Some(position),
            Self::Whole => Some(WHOLE),
        };
        position.pack(out);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(match Option::unpack(reader)? {
            None => Self::Undone,
            Some(WHOLE) => Self::Whole,
            Some(position) => Self::Through(position),
        })
    }
}

/// A world's settings, as one column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms(pub WorldSettings);

impl From<WorldSettings> for Terms {
    fn from(settings: WorldSettings) -> Self {
        Self(settings)
    }
}

impl From<Terms> for WorldSettings {
    fn from(terms: Terms) -> Self {
        terms.0
    }
}

impl Data for Terms {
    fn ty() -> Type {
        Blob::ty()
    }

    fn pack(&self, out: &mut Vec<u8>) {
        Blob(wire::encode(&self.0)).pack(out);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        wire::decode(&Blob::unpack(reader)?.0).map(Self)
    }
}

impl Life {
    /// A life that no restore has made.
    pub fn first(name: impl Into<String>, nonce: u64, cluster: FoundingId, id: WorldId) -> Self {
        Self {
            nonce,
            name: name.into(),
            cluster,
            id,
            line: nonce,
            parent: None,
        }
    }
}

impl Line {
    /// Its tip, if that is a position. A pending line's always is.
    pub fn place(&self) -> Option<Place> {
        let life = self.life;
        match self.extent {
            Extent::Through(position) => Some(Place { life, position }),
            Extent::Undone | Extent::Whole => None,
        }
    }
}

impl Span {
    /// Whether the life is one of these worlds.
    pub fn contains(&self, life: &Life) -> bool {
        self.cluster == life.cluster && (self.first..=self.last).contains(&life.id)
    }
}
