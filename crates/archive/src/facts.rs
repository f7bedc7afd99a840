//! What a life is beside its log: the cluster that made it, the lives that it came after, its settings, and whether
//! it has been deleted. Only the directory knows these, and that is lost with its cluster.
//!
//! Settings are named by the directory's position, and the latest count. So neither a copy that is behind nor a
//! write that the store applies late can undo a change. They are written twice, since nothing else would show that
//! the latest were lost.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, iter};

use reprise_types::settings::WorldSettings;
use reprise_types::{FoundingId, LogIndex, Position, Timestamp, WorldId, wire};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::at;
use crate::limits::MAX_NAMESAKES;
use crate::names::Name;
use crate::{Archive, ArchiveError, Result, Timeline};

const ACCESS: &str = "access";

/// The directory's era and position.
type Stamp = (u64, Position);

/// For each undeleted life that the name had when another began, the times until which it had been vouched for.
type Vouched = BTreeMap<Timeline, BTreeSet<Timestamp>>;

/// What one copy knows of its world.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Facts {
    /// The cluster, the world's id there, and when the copy learnt them. It is `None` at a revision that archives only
    /// the two empty marks.
    pub home: Option<(FoundingId, WorldId, Timestamp)>,
    /// As the directory had them at that stamp.
    pub settings: Option<(Stamp, WorldSettings)>,
    /// How it ended, if it has.
    pub deletion: Option<Deletion>,
}

/// Where a life began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth {
    /// The cluster that made it.
    pub cluster: FoundingId,
    /// Its id there. A cluster's later worlds have higher ones.
    pub world: WorldId,
    /// A time by which the world had been created, by a copy's clock.
    pub time: Timestamp,
    /// The other worlds' lives that had the name by then, each with its last entry, unless they were too many.
    pub namesakes: Option<Vec<(Timeline, LogIndex)>>,
}

/// Where a life ended. An empty mark reads as the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The last entry that may have been run.
    pub last: LogIndex,
    /// When a copy heard of it.
    pub time: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Birth,
    Closed,
    Deleted,
    /// It is there only for a moment.
    Probe,
    Vouched,
    Settings(Stamp, File),
}

/// The one that is read comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum File {
    Spare,
    Main,
}

impl Name for Mark {
    fn from_fields(_: &str, fields: &[&str]) -> Option<Self> {
        Some(match fields {
            ["birth"] => Self::Birth,
            ["closed"] => Self::Closed,
            ["deleted"] => Self::Deleted,
            ["probe"] => Self::Probe,
            ["vouched"] => Self::Vouched,
            [name @ ("settings" | "spare"), era, position] => {
                let stamp = (era.parse().ok()?, Position(position.parse().ok()?));
                Self::Settings(
                    stamp,
                    if *name == "spare" {
                        File::Spare
                    } else {
                        File::Main
                    },
                )
            }
            _ => return None,
        })
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Birth => write!(out, "{ACCESS}/birth"),
            Self::Closed => write!(out, "{ACCESS}/closed"),
            Self::Deleted => write!(out, "{ACCESS}/deleted"),
            Self::Probe => write!(out, "{ACCESS}/probe"),
            Self::Vouched => write!(out, "{ACCESS}/vouched"),
            Self::Settings((era, position), File::Main) => {
                write!(out, "{ACCESS}/settings_{era}_{position}")
            }
            Self::Settings((era, position), File::Spare) => {
                write!(out, "{ACCESS}/spare_{era}_{position}")
            }
        }
    }
}

fn latest_settings(marks: &[Mark]) -> Option<Mark> {
    (marks.last().copied()).filter(|it| matches!(it, Mark::Settings(..)))
}

impl Archive {
    /// The world's settings when its copies last said. An earlier release recorded only that it was closed. It fails if
    /// that mark shows that the latest are missing.
    pub fn settings(&self) -> Result<WorldSettings> {
        let marks = self.marks()?;
        let is_closed = marks.contains(&Mark::Closed);
        let Some(mark) = latest_settings(&marks) else {
            return Ok(WorldSettings {
                testers: is_closed.then(Vec::new),
                ..WorldSettings::default()
            });
        };
        let settings: WorldSettings = self.decode(&mark)?;
        if is_closed && settings.testers.is_none() {
            return Err(ArchiveError::Incomplete(format!(
                "{} says that the world is closed, and no file has the settings that closed it. If it has just been \
                 opened, try again. Otherwise move that file aside, and close the world as you restore it, with --closed",
                self.path(Mark::Closed)
            )));
        }
        Ok(settings)
    }

    /// Whether its copies last said that it is closed. They do not say when.
    pub fn is_marked_closed(&self) -> Result<bool> {
        Ok(self.marks()?.contains(&Mark::Closed))
    }

    /// Where the directory stood when it gave those.
    pub fn settings_stamp(&self) -> Result<Option<Stamp>> {
        Ok(match latest_settings(&self.marks()?) {
            Some(Mark::Settings(stamp, _)) => Some(stamp),
            _ => None,
        })
    }

    /// It has none if an earlier release wrote all of it.
    pub fn birth(&self) -> Result<Option<Birth>> {
        let is_there = self.marks()?.contains(&Mark::Birth);
        is_there.then(|| self.decode(&Mark::Birth)).transpose()
    }

    /// What the world's copies have said of its deletion, if anything.
    pub fn deletion(&self) -> Result<Option<Deletion>> {
        if !self.marks()?.contains(&Mark::Deleted) {
            return Ok(None);
        }
        match &self.get(&Mark::Deleted)?[..] {
            [] => Ok(Some(Deletion::default())),
            body => self.parse(&Mark::Deleted, body).map(Some),
        }
    }

    /// Whether the world had been deleted by that time, if that can be told. An empty mark has only its file's date.
    /// A late date means nothing, since the file may have been copied since.
    pub fn was_deleted_by(&self, time: Timestamp) -> Result<Option<bool>> {
        let deletion = self.deletion()?;
        if deletion != Some(Deletion::default()) {
            return Ok(Some(deletion.is_some_and(|it| it.time <= time)));
        }
        let path = self.path(Mark::Deleted);
        let date = self.bucket.date(&path).map_err(at(&path))?;
        Ok(date.is_some_and(|it| it <= time).then_some(true))
    }

    /// Writes whichever of the facts it lacks. `earlier` are those that this copy last tried to record.
    pub fn record(&self, facts: &Facts, earlier: &Facts) -> Result<()> {
        let marks = self.marks()?;
        if let Some((stamp, settings)) = &facts.settings {
            let (own, latest) = (Mark::Settings(*stamp, File::Main), latest_settings(&marks));
            // What they were before may be on its way to the store still.
            let has_changed = (earlier.settings.as_ref()).is_some_and(|it| it.1 != *settings);
            if facts.home.is_some() && latest <= Some(own) {
                self.record_settings((*stamp, settings), has_changed, &marks)?;
            }
            match (settings.testers.is_some(), marks.contains(&Mark::Closed)) {
                _ if latest > Some(own) => {}
                (true, false) => self.put(&Mark::Closed, &[])?,
                // The mark has no stamp, so by itself it cannot tell a copy that it is the one that is behind.
                (false, true) if has_changed || facts.home.is_some() => {
                    self.remove(iter::once(Mark::Closed))?;
                }
                _ => {}
            }
        }
        if let Some((cluster, world, time)) = facts.home.filter(|_| !marks.contains(&Mark::Birth)) {
            let birth = Birth {
                cluster,
                world,
                time,
                namesakes: self.namesakes()?,
            };
            self.record_vouchers(&birth)?;
            self.put(&Mark::Birth, &wire::encode(&birth))?;
        }
        match (facts.deletion, marks.contains(&Mark::Deleted)) {
            (Some(it), false) if facts.home.is_some() => self
                .put(&Mark::Deleted, &wire::encode(&it))
                .map(|()| self.forget_end()),
            (Some(_), false) => self.put(&Mark::Deleted, &[]),
            (None, true) if earlier.deletion.is_some() => self.remove(iter::once(Mark::Deleted)),
            _ => Ok(()),
        }
    }

    /// If the latest in the archive are the same, only a file that they lack is written.
    fn record_settings(
        &self,
        (stamp, settings): (Stamp, &WorldSettings),
        has_changed: bool,
        marks: &[Mark],
    ) -> Result<()> {
        let (body, latest) = (wire::encode(settings), latest_settings(marks));
        let is_same = |mark| Ok(self.get(&mark)? == body);
        let is_same = |mark| is_same(mark).or_else(ArchiveError::or_default_if_damaged);
        let (stamp, written) = match latest {
            Some(mark @ Mark::Settings(stamp, _)) if !has_changed && is_same(mark)? => {
                (stamp, marks)
            }
            _ => (stamp, &[][..]),
        };
        // Most worlds, and all matches, never have any that were chosen for them, and are spared a write.
        let is_first =
            (marks.iter()).all(|it| !matches!(it, Mark::Settings(other, _) if *other < stamp));
        let is_plain =
            is_first && (settings.match_of.is_some() || *settings == WorldSettings::default());
        let files = [File::Main]
            .into_iter()
            .chain((!is_plain).then_some(File::Spare));
        (files.map(|it| Mark::Settings(stamp, it)))
            .filter(|it| !written.contains(it))
            .try_for_each(|it| self.put(&it, &body))
    }

    /// Whether an earlier life's voters have vouched for it since this one began, so that both were live at once.
    /// Their times are only told apart, so no clock need be right.
    pub fn has_lived_beside(&self, earlier: &Self) -> Result<bool> {
        if !self.marks()?.contains(&Mark::Vouched) {
            return Ok(false);
        }
        match self.decode::<Vouched>(&Mark::Vouched)?.get(&earlier.life) {
            Some(then) => Ok(!earlier.vouchers(&self.heartbeats)?.is_subset(then)),
            None => Ok(false),
        }
    }

    fn record_vouchers(&self, birth: &Birth) -> Result<()> {
        let mut vouched = Vouched::new();
        for &(life, _) in birth.namesakes.iter().flatten() {
            let other = self.in_life(life);
            if !other.marks()?.contains(&Mark::Deleted) {
                vouched.insert(life, other.vouchers(&self.heartbeats)?);
            }
        }
        match vouched.is_empty() {
            true => Ok(()),
            false => self.put(&Mark::Vouched, &wire::encode(&vouched)),
        }
    }

    /// Fails unless it takes a write just now.
    pub fn probe(&self) -> Result<()> {
        self.put(&Mark::Probe, &[])?;
        // A store may forbid removals, and the file does no harm.
        _ = self.remove(iter::once(Mark::Probe));
        Ok(())
    }

    fn namesakes(&self) -> Result<Option<Vec<(Timeline, LogIndex)>>> {
        let mut others = Self::lives(&self.bucket, &self.world)?;
        others.retain(|it| it.life.nonce != self.life.nonce);
        let ends = others.iter().map(|it| Ok((it.life, it.end()?)));
        let is_few = others.len() <= MAX_NAMESAKES;
        is_few.then(|| ends.collect()).transpose()
    }

    fn marks(&self) -> Result<Vec<Mark>> {
        self.list(ACCESS, "")
    }

    fn decode<T: DeserializeOwned>(&self, mark: &Mark) -> Result<T> {
        self.parse(mark, &self.get(mark)?)
    }

    fn parse<T: DeserializeOwned>(&self, mark: &Mark, body: &[u8]) -> Result<T> {
        wire::decode(body).map_err(|it| ArchiveError::damaged(&self.path(mark), it))
    }
}
