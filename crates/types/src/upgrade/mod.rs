//! Going from one module to the next: what the new one says of its past, the [`Plan`] that follows
//! from that, and how far a world has got with it. `docs/guide/upgrades.md` is the guide.

mod consent;
mod kept_values;
mod plan;
mod retired;
mod review;
mod steps;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::consent::{ALL_NAMES, is_destructive, reuse, waiver};
pub use self::kept_values::KeptValues;
pub use self::plan::{Descent, Plan, is_within};
pub use self::retired::{NameChanges, RetiredNames};
pub use self::review::{Version, review};
pub use self::steps::Step;
use crate::{Field, NodeId, Position, Timestamp, row};

/// What a module says of one table, for the sake of a world that has an earlier form of it.
///
/// None of it applies once the table has its present form, so it can stay in the source. In TypeScript a type
/// inside a column can make such declarations too. They come with a path, as in `pet.name`, only to be reviewed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heritage {
    /// The table's name.
    pub table: String,
    /// What it used to be called.
    pub was: Option<String>,
    /// Columns, each with what it used to be called.
    pub renamed: Vec<(String, String)>,
    /// Columns, each with the packed value that it starts with in rows that lack it.
    pub defaults: Vec<(String, Bytes)>,
    /// Migration functions, each with an old column that it consumes. In a module's description these follow
    /// all the tables' heritage, as one list for each, and may be left out.
    #[serde(skip)]
    pub reads: Vec<(String, String)>,
    /// Whether those are only the guess of an earlier Rust SDK. One that has them declared shows it by an
    /// empty list after the tables' own, which earlier nodes pass over.
    #[serde(skip)]
    pub guesses_reads: bool,
}

/// What a module says about upgrades beside its schema, and which module it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Declarations {
    /// The hash of the module.
    pub module: [u8; 32],
    /// The former names and the defaults of its tables.
    pub heritage: Vec<Heritage>,
    /// Whether its SDK is known to [mark](crate::cursor) each cursor that it writes.
    pub marks_cursors: bool,
    /// See [`UPDATES_PER_S`](crate::resources::UPDATES_PER_S).
    pub updates_per_s: Option<u32>,
}

/// Where a column of an upgraded row gets its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// From the column that had this place.
    Column(u16),
    /// It is new, and has this packed value.
    Value(Bytes),
}

/// Appends what `sources` make of a checked row whose columns are `fields`.
pub fn reshape(out: &mut Vec<u8>, sources: &[Source], fields: &[Field], old: &[u8]) {
    let values: Vec<_> = row::columns(fields, old).collect();
    for source in sources {
        out.extend_from_slice(match source {
            Source::Column(place) => values[usize::from(*place)],
            Source::Value(value) => value,
        });
    }
}

/// How a world's latest upgrade stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Where it was published, which also names it.
    pub began: Position,
    /// How far it has got.
    pub stage: Stage,
}

/// The stages of an upgrade. Until it has switched, the old module runs on the old tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The copies are compiling the module. These have done so.
    Compiling(Vec<NodeId>),
    /// Tables are being converted and indexed.
    Converting {
        /// The rows that slices have read.
        done: u64,
        /// About how many they have to.
        total: u64,
    },
    /// The module has been live since this position.
    Switched(Position),
    /// It was given up for this reason, and changed nothing.
    Failed(String),
    /// The tables are converted, but a job is part way through one that goes, or whose keys change.
    Waiting {
        /// The job's own table.
        job: String,
        /// When the wait began.
        since: Timestamp,
        /// When the job was last seen.
        seen_at: Timestamp,
    },
}
