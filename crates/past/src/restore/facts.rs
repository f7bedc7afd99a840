//! All that the planner asks of an archive. [`Recordings`](super::Recordings) answers by replaying one, and a model from memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use reprise_archive::Archive;
use reprise_directory::Life;
use reprise_store::Tables;
use reprise_types::{FoundingId, LogIndex, Position, Timestamp, WorldId};

use reprise_world::outside::{Dealing, Dealings};

use crate::Point;

/// One life, as an archive knows it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LifeId {
    /// Its world's name.
    pub name: String,
    /// What tells it from every other.
    pub nonce: u64,
}

/// As much of a state as it takes to compare it with others, so that they need not all be in memory.
#[derive(Clone, Debug, Default)]
pub struct Standing {
    /// Where it is in its life.
    pub position: Position,
    /// The world's time there.
    pub time: Timestamp,
    /// Whether the world has a module.
    pub is_open: bool,
    /// Whether it can send or take messages.
    pub can_trade: bool,
    /// Whether it shows that it has sent or taken any. What its forebears have sent may not show.
    pub has_traded: bool,
    /// The lives that it has heard from, by nonce.
    pub heard: Dealings,
    /// Whether those are as many as a world keeps, so that it may have heard from others.
    pub may_have_forgotten: bool,
    /// The highest id among them.
    pub newest_heard: WorldId,
    /// The quota that it ran under, unless that was its nodes' default.
    pub quota_bytes: Option<u64>,
}

/// The most that a state may have heard.
#[derive(Clone, Debug, Default)]
pub struct Bounds {
    /// From each of these lives, by nonce.
    pub positions: BTreeMap<u64, Position>,
    /// No later world has been born.
    pub newest: Option<WorldId>,
}

/// The first input with which a life went beyond some bounds.
#[derive(Clone, Debug)]
pub struct Rollback {
    /// Where it stood just before.
    pub before: Position,
    /// The input's time.
    pub time: Timestamp,
    /// The name of the world that it has heard from.
    pub peer: Option<String>,
}

/// A cluster that has written to the archive.
#[derive(Clone, Copy, Debug)]
pub struct ClusterFacts {
    /// Which.
    pub id: FoundingId,
    /// Whether the archive has its directory.
    pub has_directory: bool,
    /// The latest time that any of its nodes has vouched for.
    pub last_heartbeat: Option<Timestamp>,
}

/// One state of a cluster's directory.
#[derive(Clone)]
pub struct Directory {
    /// Where it is in its log.
    pub position: Position,
    /// Its time there.
    pub time: Timestamp,
    /// What it lists.
    pub tables: Tables,
}

/// What an archive says of a cluster's directory at some point.
#[derive(Clone)]
pub enum DirectoryAt {
    /// It was this.
    State(Arc<Directory>),
    /// Its log had not begun, so the cluster had no world.
    NotFounded,
    /// The archive has had that state, and now goes back only to this time. Nothing says which worlds there were.
    Pruned(Timestamp),
    /// It was not archived yet, or did not yet record restores. Only then may a listing of the folders stand in for it.
    BeforeRevision8,
}

/// Where a life began.
#[derive(Clone, Copy, Debug)]
pub struct Birth {
    /// The cluster that made it.
    pub cluster: FoundingId,
    /// Its id there.
    pub id: WorldId,
    /// A time by which it had been created, if that is known.
    pub time: Option<Timestamp>,
}

/// How far a life's recording goes.
#[derive(Clone, Copy, Debug)]
pub struct Ending {
    /// Its last entry.
    pub last: LogIndex,
    /// Whether the world has been deleted, and that is the end of its log.
    pub is_complete: bool,
    /// Whether its last state is read from a data folder that stops short of that entry.
    pub is_cut_short: bool,
}

/// What a deletion hands the directory.
#[derive(Clone, Debug)]
pub struct FinalState {
    /// Where the life ends.
    pub standing: Standing,
    /// Its final receipts, unless it never had a module.
    pub receipts: Option<Vec<u8>>,
}

/// See the [module](self). An answer never changes, although the archive may grow.
pub trait Facts: Sync {
    /// Every cluster that has a directory or a heartbeat in the archive.
    fn clusters(&self) -> Result<Vec<ClusterFacts>>;
    /// How often their nodes archive a log.
    fn archive_interval(&self) -> Result<Duration>;
    /// How far a cluster's heartbeats have gone on since [`clusters`](Self::clusters) read them. Only this answer changes.
    fn progress(&self, cluster: FoundingId) -> Result<Duration>;
    /// A cluster's directory at a point.
    fn directory(&self, cluster: FoundingId, at: Point) -> Result<DirectoryAt>;
    /// The last world that it had listed by a time, or by the start of its recording if that is later.
    fn newest_world_by(&self, cluster: FoundingId, time: Timestamp) -> Result<WorldId>;
    /// Its last state before `end` in which no deleted world had heard from one of these beyond that position.
    fn directory_within(
        &self,
        cluster: FoundingId,
        end: Position,
        bounds: &BTreeMap<WorldId, Position>,
    ) -> Result<Directory>;

    /// Every life that has had a name, in any cluster.
    fn lives(&self, name: &str) -> Result<Vec<LifeId>>;
    /// It is `None` if the archive has nothing of the life, or is from before revision 7.
    fn birth(&self, life: &LifeId) -> Result<Option<Birth>>;
    /// The state whose place the life took, by the life's own log.
    fn parent(&self, life: &LifeId) -> Result<Option<(LifeId, Position)>>;
    /// Whether its recording has a module at any point. It runs no call.
    fn has_opened(&self, life: &LifeId) -> Result<bool>;
    /// Whether the life lasted until restores were recorded.
    fn is_recorded(&self, life: &LifeId) -> Result<bool>;
    /// Whether any life of this name is seen to have sent or taken a message.
    fn has_traded(&self, name: &str) -> bool;
    /// Fixes the end of the life's recording, if nothing has yet. It replays nothing.
    fn ending(&self, life: &LifeId) -> Result<Ending>;
    /// Whether its voters say that it had no input beyond that end at this time.
    fn was_idle(&self, life: &LifeId, time: Timestamp) -> Result<bool>;
    /// The time of its last recorded input.
    fn last_time(&self, life: &LifeId) -> Result<Option<Timestamp>>;
    /// A position that it is known to have reached, and that is no earlier than its opening. It runs no call.
    fn known_position(&self, life: &LifeId) -> Result<Position>;

    /// The life at a point, or at its end if that is a later time.
    fn standing(&self, life: &LifeId, at: Point) -> Result<Standing>;
    /// For bounds that the life is beyond at `end`.
    fn rollback(&self, life: &LifeId, end: Position, bounds: &Bounds) -> Result<Rollback>;
    /// The lives that its log deals with after one position, through another or to its end, by nonce.
    fn dealings(
        &self,
        life: &LifeId,
        after: Position,
        through: Option<Position>,
    ) -> Result<Dealings>;
    /// The life at its end.
    fn final_state(&self, life: &LifeId) -> Result<FinalState>;
}

impl DirectoryAt {
    /// For a caller to which it is no matter why there is none.
    pub fn state(self) -> Option<Arc<Directory>> {
        match self {
            Self::State(directory) => Some(directory),
            Self::NotFounded | Self::Pruned(_) | Self::BeforeRevision8 => None,
        }
    }
}

impl Ending {
    /// Whether the life's last state is all that it ever did.
    pub(super) fn is_final(self) -> bool {
        self.is_complete && !self.is_cut_short
    }
}

impl LifeId {
    /// That of a cluster's directory.
    pub fn directory(cluster: FoundingId) -> Self {
        Self {
            name: Archive::DIRECTORY.to_owned(),
            nonce: cluster.0,
        }
    }

    pub(super) fn of_peer(nonce: u64, peer: &Dealing) -> Self {
        let name = peer.name.clone();
        Self { name, nonce }
    }
}

impl From<&Life> for LifeId {
    fn from(life: &Life) -> Self {
        Self {
            name: life.name.clone(),
            nonce: life.nonce,
        }
    }
}

impl Standing {
    /// Where a record puts this state. A world with no module has none to restore.
    pub(super) fn place(&self) -> Position {
        match self.is_open {
            true => self.position,
            false => Position(0),
        }
    }

    /// Whether it has heard more than the bounds allow.
    pub fn is_beyond(&self, bounds: &Bounds) -> bool {
        let is_beyond = |(nonce, most): (_, &Position)| {
            self.heard.get(nonce).is_some_and(|it| it.position > *most)
        };
        bounds.newest.is_some_and(|it| self.newest_heard > it)
            || bounds.positions.iter().any(is_beyond)
    }
}
