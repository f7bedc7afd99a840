//! Planning a restore: from the [facts](Facts) of an archive and a cluster's ledger, the record to write or a refusal.
//!
//! A plan changes nothing, so a dry run makes every check that the restore will. Each parcel and receipt carries a
//! position that its sender had reached, and a world's state keeps the highest for each life. No message is lost or
//! doubled as long as no log that counts has heard from log that does not. Whatever is on its way is then still in an
//! outbox. `journal/decisions/restore-planner.md` has the argument, and `crates/past/tests/coins` the model that tests it.

mod catalog;
mod clusters;
mod cut;
mod facts;
mod jobs;
mod lines;
mod named;
mod needed;
mod objections;
mod pending;
mod record;
mod recordings;
mod refusal;
mod rule;
mod search;
mod selection;
mod session;
mod trial;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_directory::{Ledger, Record};
use reprise_types::settings::WorldSettings;
use reprise_types::{FoundingId, LogIndex, Position, Timestamp};

pub use self::facts::{
    Birth, Bounds, ClusterFacts, Directory, DirectoryAt, Ending, Facts, FinalState, LifeId,
    Rollback, Standing,
};
pub use self::jobs::{Jobs, Serial, Work};
pub use self::lines::last_settings_of_line;
pub use self::pending::wanted_by;
pub use self::recordings::Recordings;
pub use self::refusal::{Failure, Objection, Reason, Refusal};
pub use self::rule::Rule;
use self::session::Session;
pub use self::trial::Trial;
use crate::Point;
use crate::limits::{LEAST_USUAL_LAG, USUAL_LAG_INTERVALS};

/// What an operator asks for.
#[derive(Clone, Debug)]
pub struct Request {
    /// Which worlds.
    pub scope: Scope,
    /// The last moment to keep.
    pub at: Point,
    /// How much of a world's play may be undone so that it agrees with the others, if not the usual lag of an archive.
    pub max_rollback: Option<Duration>,
    /// Whether the operator vouches for a recording that ends before the time.
    pub assumes_idle: bool,
    /// Whether to go ahead although some world keeps its side of a message that is undone.
    pub accepts_loss: bool,
    /// That of the cluster to restore into. Without one, named worlds are checked against the archive's newest
    /// directory, as if they had been deleted.
    pub ledger: Option<Ledger>,
    /// The live worlds that the record is to delete.
    pub replaced: Vec<Replaced>,
    /// The cluster to restore from, if the archive leaves that in doubt.
    pub cluster: Option<FoundingId>,
    /// The worlds of an archive that has no directory.
    pub listing: Option<Listing>,
    /// Whether to replay every world, even if there is nothing to record.
    pub is_drill: bool,
    /// A rule to leave out, for the tests that show each to be needed. A release build pays it no heed.
    pub without: Option<Rule>,
}

/// Which worlds a restore is of.
#[derive(Clone, Debug)]
pub enum Scope {
    /// All that one cluster had.
    All {
        /// These names stay pending. One that cannot be restored is given up, if the loss is accepted.
        except: BTreeSet<String>,
    },
    /// Each of these takes the place of the world that it comes from.
    Named(Vec<Wanted>),
    /// These take no world's place, so they need agree only with each other.
    Copies(Vec<Wanted>),
}

/// A world that is to be made.
#[derive(Clone, Debug)]
pub struct Wanted {
    /// Its name.
    pub name: String,
    /// The life that it comes from.
    pub from: LifeId,
    /// What it is created with.
    pub settings: WorldSettings,
}

/// A live world that makes way.
#[derive(Clone, Copy, Debug)]
pub struct Replaced {
    /// Which.
    pub nonce: u64,
    /// The number of its fence, and the last entry that it may run. A dry run has none, and takes the archive's end.
    pub fence: Option<(u64, LogIndex)>,
}

/// Stands in for the directory of a cluster from before revision 8.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// That cluster, if its archive says.
    pub cluster: Option<FoundingId>,
    /// Its worlds at the point.
    pub worlds: Vec<Wanted>,
    /// Those that were deleted shortly before. One comes back if it has heard from another beyond where that stands.
    pub deleted: Vec<Wanted>,
    /// Every name that the archive has.
    pub names: Vec<String>,
}

/// What a restore is to do.
#[derive(Debug, Default)]
pub struct Plan {
    /// It is written before any world is filled. There is none if the ledger says all of it already.
    pub record: Option<Record>,
    /// The worlds to fill.
    pub worlds: Vec<Planned>,
    /// The other names that were asked for.
    pub left_out: BTreeMap<String, LeftOut>,
    /// The deleted worlds of which nothing counts any more.
    pub undone: Vec<LifeId>,
    /// The deleted worlds that count again.
    pub counted_again: Vec<LifeId>,
    /// The losses that the request has accepted.
    pub accepted: Vec<Objection>,
}

/// One world that is to be filled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Planned {
    /// Its name.
    pub name: String,
    /// The life that it comes from.
    pub from: LifeId,
    /// Where in that. At 0 the new world is made empty.
    pub position: Position,
    /// Where that life stood at the point, before it went back to agree with the others.
    pub asked: Position,
    /// Its time at `position`.
    pub time: Timestamp,
    /// What it is created with.
    pub settings: WorldSettings,
}

/// Why a world of the cluster is not filled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LeftOut {
    /// Its line has a live world.
    Live,
    /// It has been restored to this very state before, and deleted since.
    Deleted,
    /// It was excepted, and its name waits for it.
    Pending,
    /// It was excepted, and cannot be restored with the others for this reason.
    Failed(String),
}

impl Request {
    /// With no ledger, and no leave to do anything unusual.
    pub fn new(scope: Scope, at: Point) -> Self {
        Self {
            scope,
            at,
            max_rollback: None,
            assumes_idle: false,
            accepts_loss: false,
            ledger: None,
            replaced: Vec::new(),
            cluster: None,
            listing: None,
            is_drill: false,
            without: None,
        }
    }

    /// How far a world may go back to agree, and how far its archive may end before the last heartbeat.
    pub fn margin(&self, archive_interval: Duration) -> Duration {
        let usual_lag = (archive_interval * USUAL_LAG_INTERVALS).max(LEAST_USUAL_LAG);
        self.max_rollback.unwrap_or(usual_lag)
    }
}

/// Decides what a restore is to do. It reads nothing but the facts and the request.
pub fn plan(facts: &dyn Facts, jobs: &dyn Jobs, request: &Request) -> Result<Plan, Refusal> {
    let session = Session::new(facts, jobs, request)?;
    match &request.scope {
        Scope::All { except } => whole::restore_all(&session, except),
        Scope::Named(wanted) => named::restore_named(&session, wanted),
        Scope::Copies(wanted) => named::copy(&session, wanted),
    }
}
