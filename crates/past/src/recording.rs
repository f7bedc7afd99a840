//! Where the past is read from: an archive, or a node's data folder.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_archive::{Archive, Coverage, Stretch, Timeline};
use reprise_snapshot::{self as snapshot, Proof, Snapshot};
use reprise_types::input::Batch;
use reprise_types::{LogIndex, Position, Timestamp, WorldId, WorldNonce};
use reprise_wal::{Entry, Folder, WorldLog};

/// A place that a replay can begin: a snapshot, or the empty world before the first entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Origin {
    /// The last entry that it covers.
    pub index: LogIndex,
    /// Where the world stood.
    pub position: Position,
    /// Its time there.
    pub time: Timestamp,
}

pub(crate) type Stretches<'a> = Box<dyn Iterator<Item = Result<Stretch>> + 'a>;
pub(crate) type Opened = Option<(Arc<dyn Folder>, Snapshot)>;

/// One world's snapshots and committed log.
pub trait Recording: Send + Sync {
    /// The oldest first.
    fn origins(&self) -> Result<Vec<Origin>>;
    /// An origin's snapshot, if it has one, and the folder to load it from.
    fn open(&self, origin: &Origin) -> Result<Opened>;
    /// The log from the entry after `after`.
    fn stretches(&self, after: LogIndex) -> Result<Stretches<'_>>;
    /// That of its world, if it says.
    fn nonce(&self) -> Option<WorldNonce> {
        None
    }
    /// Whether it is of a cluster's directory, which begins with tables and rules of its own.
    fn is_directory(&self) -> bool {
        false
    }
    /// Its life, if it is in an archive.
    fn timeline(&self) -> Option<Timeline> {
        None
    }
    /// The archives of what its world had done before it lost some of its past, in order.
    fn earlier_eras(&self) -> Result<Vec<Archive>> {
        Ok(Vec::new())
    }
    /// Fails if it is known to have lost the end of its log.
    fn check_end(&self) -> Result<()> {
        Ok(())
    }
    /// Whether a node's clock is known to have reached a time.
    fn has_come(&self, _time: Timestamp) -> Result<bool> {
        Ok(false)
    }
    /// How many inputs it has beyond those, which it does not know to be committed.
    fn unconfirmed(&self) -> usize {
        0
    }
    /// Whether it records that the world took no input between the entry `last` and that time.
    fn was_idle(&self, _last: LogIndex, _time: Timestamp) -> Result<bool> {
        Ok(false)
    }
    /// How far the world's time is known to have been ahead, at a `time` before `now`.
    fn lead(&self, _time: Timestamp, _now: Timestamp) -> Result<Duration> {
        Ok(Duration::ZERO)
    }
    /// How far it is known to have been behind, if that gives later inputs no later a `time`.
    fn lag(&self, _time: Timestamp) -> Result<Duration> {
        Ok(Duration::ZERO)
    }
}

/// `None` for the empty entry that a primary begins with.
pub(crate) fn batch_of(entry: &Entry) -> Result<Option<Batch>> {
    let batch = (!entry.data.is_empty()).then(|| Batch::from_entry(&entry.data));
    Ok(batch.transpose()?)
}

impl Recording for Archive {
    fn is_directory(&self) -> bool {
        Archive::is_directory(self)
    }

    fn timeline(&self) -> Option<Timeline> {
        Some(self.life())
    }

    fn nonce(&self) -> Option<WorldNonce> {
        Some(WorldNonce(self.life().nonce))
    }

    fn origins(&self) -> Result<Vec<Origin>> {
        let segments = self.segments(LogIndex(0))?;
        let snapshots = self.snapshots()?;
        // A log that stops short of the oldest snapshot may be what retention has yet to remove.
        let has_beginning = match snapshots.first() {
            Some(oldest) => Coverage::of(&segments, LogIndex(0)).through >= oldest.index,
            None => !segments.is_empty(),
        };
        let beginning = has_beginning.then(Origin::default);

        let snapshots = snapshots.into_iter().map(|it| Origin {
            index: it.index,
            position: it.position,
            time: it.time,
        });
        Ok(beginning.into_iter().chain(snapshots).collect())
    }

    fn open(&self, origin: &Origin) -> Result<Opened> {
        if origin.index == LogIndex(0) {
            return Ok(None);
        }
        let name = (self.snapshots()?.into_iter()).find(|it| it.index == origin.index);
        let name = name.context("the snapshot has just expired")?;
        Ok(Some(Archive::open(self, name)?))
    }

    fn stretches(&self, after: LogIndex) -> Result<Stretches<'_>> {
        Ok(Box::new(Archive::stretches(self, after)?.map(|it| Ok(it?))))
    }

    fn earlier_eras(&self) -> Result<Vec<Archive>> {
        Ok(self.prequels()?)
    }

    fn check_end(&self) -> Result<()> {
        Ok(Archive::check_end(self)?)
    }

    fn has_come(&self, time: Timestamp) -> Result<bool> {
        Ok(self.last_heartbeat()? >= Some(time))
    }

    fn was_idle(&self, last: LogIndex, time: Timestamp) -> Result<bool> {
        Ok(Archive::was_idle(self, last, time)?)
    }

    fn lag(&self, time: Timestamp) -> Result<Duration> {
        crate::lag::lag_at(self, time)
    }

    fn lead(&self, time: Timestamp, _: Timestamp) -> Result<Duration> {
        let stamp = crate::reach::last_stamp(self, self.segments_by(time)?.iter())?;
        Ok(stamp.map_or(Duration::ZERO, |it| it.since(time)))
    }
}

/// What a node has kept of a world in its data folder.
pub struct KeptLog {
    /// Only ever read.
    pub folder: Arc<dyn Folder>,
    /// Which world.
    pub world: WorldId,
    /// Its part of the folder's log.
    pub log: WorldLog,
}

impl KeptLog {
    /// Its last entry, committed or not.
    pub fn last(&self) -> LogIndex {
        LogIndex(self.log.base.0.0 + self.log.entries.len() as u64)
    }
}

impl Recording for KeptLog {
    fn is_directory(&self) -> bool {
        self.world == WorldId::DIRECTORY
    }

    fn lead(&self, _: Timestamp, now: Timestamp) -> Result<Duration> {
        let stamp = crate::reach::last_stamp_among(&self.log.entries)?;
        Ok(stamp.map_or(Duration::ZERO, |it| it.since(now)))
    }

    fn unconfirmed(&self) -> usize {
        let count = self.last().0.saturating_sub(self.log.commit.0) as usize;
        let inputs = |entry| batch_of(entry).map_or(1, |it| it.map_or(0, |it| it.inputs.len()));
        self.log.entries.iter().rev().take(count).map(inputs).sum()
    }

    fn origins(&self) -> Result<Vec<Origin>> {
        let (base, _) = self.log.base;
        let mut origins = Vec::from_iter((base == LogIndex(0)).then(Origin::default));
        let listed = snapshot::list(&*self.folder)?.remove(&self.world);
        for index in listed.into_iter().flatten().filter(|index| *index >= base) {
            let snapshot = Snapshot::open(&*self.folder, self.world, index)?;
            // One copy's word may be wrong, and the log always reaches back to a proven one.
            if snapshot.proof() == Proof::Unproven {
                continue;
            }
            let header = snapshot.read_header(&*self.folder)?;
            origins.push(Origin {
                index,
                position: header.position,
                time: header.time,
            });
        }
        Ok(origins)
    }

    fn open(&self, origin: &Origin) -> Result<Opened> {
        if origin.index == LogIndex(0) {
            return Ok(None);
        }
        let snapshot = Snapshot::open(&*self.folder, self.world, origin.index)?;
        Ok(Some((self.folder.clone(), snapshot)))
    }

    fn stretches(&self, after: LogIndex) -> Result<Stretches<'_>> {
        let count = |through: LogIndex| through.0.saturating_sub(self.log.base.0.0) as usize;
        let committed = self.log.entries.iter().take(count(self.log.commit));
        let stretch = Stretch {
            entries: committed.skip(count(after)).cloned().collect(),
            ..Stretch::after(after)
        };
        Ok(Box::new(std::iter::once(Ok(stretch))))
    }
}
