//! One life's archive as it was when it was first listed. Each folder is listed once, and a log only as far back as it is read.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reprise_archive::{Archive, Coverage, SegmentName, SnapshotName, Timeline};
use reprise_types::{LogIndex, Timestamp, WorldNonce};

use crate::limits::PREFETCHED_SEGMENTS;
use crate::recording::{Opened, Stretches};
use crate::restore::{Jobs, Work, jobs};
use crate::{Origin, Recording, Unrecorded};

#[derive(Clone)]
pub(super) struct FixedArchive {
    pub archive: Archive,
    pub snapshots: Arc<[SnapshotName]>,
    /// Its last entry.
    pub end: LogIndex,
    /// Every segment that has an entry beyond that one.
    listed: Arc<Mutex<(LogIndex, Vec<SegmentName>)>>,
    jobs: Arc<dyn Jobs>,
}

impl FixedArchive {
    pub(super) fn new(archive: Archive, jobs: Arc<dyn Jobs>) -> Result<Self> {
        let snapshots = archive.snapshots()?;
        let newest = snapshots.last().map_or(LogIndex(0), |it| it.index);
        let segments = archive.segments(newest)?;
        Ok(Self {
            archive,
            snapshots: snapshots.into(),
            end: segments.iter().map(|it| it.last).fold(newest, Ord::max),
            listed: Arc::new(Mutex::new((newest, segments))),
            jobs,
        })
    }

    fn segments(&self, after: LogIndex) -> Result<Vec<SegmentName>> {
        let mut listed = self.listed.lock().expect("a listing does not panic");
        if after < listed.0 {
            *listed = (after, self.archive.segments(after)?);
        }
        let within = (listed.1.iter()).filter(|it| after < it.last && it.last <= self.end);
        Ok(within.copied().collect())
    }

    /// The latest time that it has anything of.
    pub(super) fn last_time(&self) -> Result<Option<Timestamp>> {
        let newest = self.snapshots.last();
        let segments = self.segments(newest.map_or(LogIndex(0), |it| it.index))?;
        let stamp = crate::reach::last_stamp(&self.archive, segments.iter())?;
        Ok(stamp.max(newest.map(|it| it.time)))
    }
}

impl Recording for FixedArchive {
    fn is_directory(&self) -> bool {
        self.archive.is_directory()
    }

    fn timeline(&self) -> Option<Timeline> {
        Some(self.archive.life())
    }

    fn nonce(&self) -> Option<WorldNonce> {
        Recording::nonce(&self.archive)
    }

    /// Whether the log still has its beginning is found out only if that is wanted.
    fn origins(&self) -> Result<Vec<Origin>> {
        let snapshots = self.snapshots.iter().map(|it| Origin {
            index: it.index,
            position: it.position,
            time: it.time,
        });
        Ok([Origin::default()].into_iter().chain(snapshots).collect())
    }

    fn open(&self, origin: &Origin) -> Result<Opened> {
        if origin.index == LogIndex(0) {
            return Ok(None);
        }
        let name = self.snapshots.iter().find(|it| it.index == origin.index);
        Ok(Some(
            self.archive
                .open(*name.context("it has no such snapshot")?)?,
        ))
    }

    fn stretches(&self, after: LogIndex) -> Result<Stretches<'_>> {
        let segments = self.segments(after)?;
        if let Some(oldest) = self.snapshots.first().filter(|_| after == LogIndex(0)) {
            let through = Coverage::of(&segments, after).through;
            ensure!(
                through >= oldest.index,
                Unrecorded::Earlier(oldest.position)
            );
        }
        let mut reads = (self.archive).reads(segments, after, self.snapshots.last().copied());
        // What is fetched beyond the point may be damaged, which matters only once it is wanted.
        let (mut fetched, mut gap) = (VecDeque::new(), None);
        Ok(Box::new(std::iter::from_fn(move || {
            if fetched.is_empty() && gap.is_none() {
                let next = reads.by_ref().take(PREFETCHED_SEGMENTS);
                let next =
                    Vec::from_iter(next.map_while(|it| it.map_err(|it| gap = Some(it)).ok()));
                let read = |&(name, after): &_| self.archive.read_beyond(name, after);
                fetched = jobs::map(&*self.jobs, Work::Fetch, &next, read).into();
            }
            let next = fetched.pop_front().or_else(|| gap.take().map(Err));
            next.map(|it| Ok(it?))
        })))
    }

    fn earlier_eras(&self) -> Result<Vec<Archive>> {
        self.archive.earlier_eras()
    }

    /// The planner decides what must be vouched for.
    fn was_idle(&self, _: LogIndex, _: Timestamp) -> Result<bool> {
        Ok(true)
    }

    /// It decides this too.
    fn has_come(&self, _: Timestamp) -> Result<bool> {
        Ok(true)
    }

    fn lag(&self, time: Timestamp) -> Result<Duration> {
        self.archive.lag(time)
    }

    fn lead(&self, time: Timestamp, now: Timestamp) -> Result<Duration> {
        self.archive.lead(time, now)
    }
}
