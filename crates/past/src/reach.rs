//! Which parts of its past an archive can bring back.

use std::io::ErrorKind;

use anyhow::Result;
use reprise_archive::{Archive, ArchiveError, Coverage, SegmentName};
use reprise_types::input::{Action, Input, Restoration};

use reprise_types::{LogIndex, Timestamp};
use reprise_wal::Entry;
use reprise_world::World;

use crate::limits::RECENT_SEGMENTS;
use crate::recording::batch_of;
use crate::{Origin, Past, Point, Recording};

/// A part of the past with no gap in it.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    /// Where it begins.
    pub from: Origin,
    /// Its last entry.
    pub through: LogIndex,
    /// The world's time there.
    pub until: Timestamp,
    /// How many snapshots are in it.
    pub snapshots: usize,
}

impl Reach {
    /// Every part that an archive has, the oldest first. It reads only the last segments of each.
    pub fn of(archive: &Archive) -> Result<Vec<Self>> {
        let (segments, mut reaches) = (archive.segments(LogIndex(0))?, Vec::<Self>::new());
        for origin in archive.origins()? {
            if reaches.last().is_none_or(|it| it.through < origin.index) {
                let through = Coverage::of(&segments, origin.index).through;
                if through == LogIndex(0) {
                    continue;
                }
                let is_within = |it: &&SegmentName| origin.index < it.last && it.last <= through;
                let stamp = last_stamp(archive, segments.iter().filter(is_within))?;
                reaches.push(Self {
                    from: origin,
                    through,
                    until: stamp.unwrap_or(origin.time),
                    snapshots: 0,
                });
            }
            let reach = reaches.last_mut().expect("one has just been made");
            reach.snapshots += usize::from(origin.index > LogIndex(0));
            reach.until = reach.until.max(origin.time);
        }
        Ok(reaches)
    }
}

/// The latest time that an archive has anything of, whether or not that can be restored.
pub fn last_time(archive: &Archive) -> Result<Option<Timestamp>> {
    let snapshot = archive.snapshots()?.pop();
    let segments = archive.segments(snapshot.map_or(LogIndex(0), |it| it.index))?;
    Ok(last_stamp(archive, segments.iter())?.max(snapshot.map(|it| it.time)))
}

/// Whether the world was never asked to take a module, or was last asked to take a step from the middle of a
/// restore, or has had only publishes. Only a replay can tell whether it took those or refused them.
pub fn may_be_unopened(archive: &Archive) -> Result<bool> {
    let segments = archive.segments(LogIndex(0))?;
    let mut has_seen_all = false;
    for &name in segments.iter().rev().take(RECENT_SEGMENTS) {
        for entry in entries(archive, name)?.iter().rev() {
            let inputs = batch_of(entry)?.map(|it| it.inputs).unwrap_or_default();
            for input in inputs.into_iter().rev() {
                let Some(keyed) = input.keyed() else { continue };
                match keyed.action {
                    Action::Restore(Restoration::Open { .. } | Restoration::OpenPaused { .. })
                    | Action::Invoke(_) => return Ok(false),
                    Action::Restore(_) => return Ok(true),
                    _ => {}
                }
            }
        }
        has_seen_all = name.after == LogIndex(0);
    }
    Ok(has_seen_all)
}

impl Past {
    /// The world at some point at which it had a module, if it ever had one. None of that module's calls is run,
    /// since the last may be poison.
    pub fn opened(&self) -> Result<Option<World>> {
        let mut cursor = self.play(&self.origin_before(Point::End)?, Point::End)?;
        while !cursor.world.is_published() && cursor.step(Point::End)?.is_some() {}
        Ok(Some(cursor.world).filter(World::is_published))
    }

    /// Whether the last that the log says of the world's own quota, from about a position on, is that it has none.
    pub(crate) fn has_lifted_quota(&self, since: reprise_types::Position) -> Result<bool> {
        let is_lifted = std::cell::Cell::new(false);
        self.has_input(self.origin_before(Point::Position(since))?.index, |input| {
            if let Some(Action::SetQuota(bytes)) = input.keyed().map(|it| &it.action) {
                is_lifted.set(bytes.is_none());
            }
            false
        })?;
        Ok(is_lifted.get())
    }

    /// Its last entry, and the time of its last input.
    pub(crate) fn end(&self) -> Result<(LogIndex, Option<Timestamp>)> {
        let origin = self.origin_before(Point::End)?;
        let mut end = (
            origin.index,
            Some(origin.time).filter(|_| origin.index > LogIndex(0)),
        );
        for stretch in self.recording.stretches(origin.index)? {
            let stretch = stretch?;
            end = (
                stretch.last(),
                last_stamp_among(&stretch.entries)?.or(end.1),
            );
        }
        Ok(end)
    }

    /// Whether the log has such an input beyond an entry. Reading a log is far quicker than running it.
    pub(crate) fn has_input(
        &self,
        after: LogIndex,
        is_such: impl Fn(&Input) -> bool,
    ) -> Result<bool> {
        for stretch in self.recording.stretches(after)? {
            for entry in stretch?.entries {
                if batch_of(&entry)?.is_some_and(|it| it.inputs.iter().any(&is_such)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

pub(crate) fn last_stamp<'a>(
    archive: &Archive,
    segments: impl DoubleEndedIterator<Item = &'a SegmentName>,
) -> Result<Option<Timestamp>> {
    for &name in segments.rev() {
        if let Some(stamp) = last_stamp_among(&entries(archive, name)?)? {
            return Ok(Some(stamp));
        }
    }
    Ok(None)
}

/// Only an entry with inputs has a time that counts.
pub(crate) fn last_stamp_among(entries: &[Entry]) -> Result<Option<Timestamp>> {
    for entry in entries.iter().rev() {
        if let Some(batch) = batch_of(entry)?.filter(|it| !it.inputs.is_empty()) {
            return Ok(Some(batch.time));
        }
    }
    Ok(None)
}

/// There are none if the segment has expired since it was listed.
fn entries(archive: &Archive, name: SegmentName) -> Result<Vec<Entry>> {
    match archive.read(name) {
        Err(ArchiveError::Io { error, .. }) if error.kind() == ErrorKind::NotFound => {
            Ok(Vec::new())
        }
        stretch => Ok(stretch?.entries),
    }
}
