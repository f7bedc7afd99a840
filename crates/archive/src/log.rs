//! The archived log: segments of committed entries, which may overlap.

use reprise_types::{LogIndex, Timestamp, wire};
use reprise_wal::{CORRUPT_ENTRY, Entry};
use serde::{Deserialize, Serialize};

use crate::error::at;
use crate::limits::{COMPRESSION_LEVEL, MAX_SEGMENT_BYTES, SEGMENT_BYTES};
use crate::names::{LOG, SegmentName, SnapshotName, bookmark};
use crate::{Archive, ArchiveError, Result};

/// Committed entries that follow one another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    /// The entry before the first.
    pub after: LogIndex,
    /// In order.
    pub entries: Vec<Entry>,
}

/// How far the archived log leads from some entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    /// It has every entry up to here.
    pub through: LogIndex,
    /// The first segment beyond the gap, if it goes on after one.
    pub beyond: Option<SegmentName>,
}

impl Stretch {
    /// As many bytes of entries as are worth giving to [`Archive::append`] at once.
    pub const BYTES: usize = SEGMENT_BYTES;

    /// No entries yet.
    pub fn after(after: LogIndex) -> Self {
        Self {
            after,
            entries: Vec::new(),
        }
    }

    /// Its last entry.
    pub fn last(&self) -> LogIndex {
        LogIndex(self.after.0.saturating_add(self.entries.len() as u64))
    }
}

impl Coverage {
    /// Follows `segments`, which are in order, from the entry after `after`.
    pub fn of(segments: &[SegmentName], after: LogIndex) -> Self {
        let (mut through, mut rest) = (after, segments.iter().copied().peekable());
        while let Some(segment) = rest.next_if(|it| it.after <= through) {
            through = through.max(segment.last);
        }
        let beyond = rest.next();
        Self { through, beyond }
    }
}

impl Archive {
    /// The segments that have any entry beyond `after`, in order.
    pub fn segments(&self, after: LogIndex) -> Result<Vec<SegmentName>> {
        self.list(LOG, &bookmark(LogIndex(after.0.saturating_add(1))))
    }

    /// The segments that the store had by that time, on its own calendar.
    pub fn segments_by(&self, time: Timestamp) -> Result<Vec<SegmentName>> {
        let mut segments = self.segments(LogIndex(0))?;
        let (mut low, mut high) = (0, segments.len());
        while low < high {
            let middle = low.midpoint(high);
            let path = self.path(segments[middle]);
            let is_early = match self.bucket.date(&path) {
                // It is the oldest that expire.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => true,
                date => date.map_err(at(&path))?.is_some_and(|it| it <= time),
            };
            (low, high) = if is_early {
                (middle + 1, high)
            } else {
                (low, middle)
            };
        }
        segments.truncate(low);
        Ok(segments)
    }

    /// When the store got a segment, on its own calendar, if it has one.
    pub fn date_of(&self, name: SegmentName) -> Result<Option<Timestamp>> {
        let path = self.path(name);
        self.bucket.date(&path).map_err(at(&path))
    }

    /// How far the log leads from the entry after `after`.
    pub fn coverage(&self, after: LogIndex) -> Result<Coverage> {
        Ok(Coverage::of(&self.segments(after)?, after))
    }

    /// Writes a segment, which must not be empty.
    pub fn append(&self, stretch: &Stretch) -> Result<()> {
        let (after, last) = (stretch.after, stretch.last());
        let name = SegmentName { after, last };
        self.put(&name, &pack(stretch, &self.path(name))?)
    }

    /// Reads a segment.
    pub fn read(&self, name: SegmentName) -> Result<Stretch> {
        let stretch = unpack(&self.get(&name)?);
        let stretch = stretch.filter(|it| (it.after, it.last()) == (name.after, name.last));
        stretch.ok_or_else(|| ArchiveError::damaged(&self.path(name), "it contradicts itself"))
    }

    /// Reads the log from the entry after `after`, a segment at a time. A gap is an error, even with no log beyond it.
    pub fn stretches(&self, after: LogIndex) -> Result<impl Iterator<Item = Result<Stretch>>> {
        // A snapshot is sent after the log that leads to it, and so is listed before that.
        let newest = self.snapshots()?.pop();
        let reads = self.reads(self.segments(after)?, after, newest);
        Ok(reads.map(|it| it.and_then(|(name, after)| self.read_beyond(name, after))))
    }

    /// Each of `segments` that leads further from `after`, with the entry that it goes on from. A gap is an error, and so
    /// is a log that runs out before the `newest` snapshot.
    pub fn reads(
        &self,
        segments: Vec<SegmentName>,
        after: LogIndex,
        newest: Option<SnapshotName>,
    ) -> impl Iterator<Item = Result<(SegmentName, LogIndex)>> {
        let gap = |after: LogIndex, last: LogIndex, next: String| {
            let problem = format!(
                "no file has entries {} to {last}, which lead to {next}",
                after.0 + 1
            );
            Some(Err(ArchiveError::Incomplete(problem)))
        };
        let (mut through, mut segments) = (after, segments.into_iter());
        std::iter::from_fn(move || {
            let after = through;
            let Some(name) = segments.find(|it| it.last > after) else {
                let beyond = newest.filter(|it| it.index > after)?;
                through = beyond.index;
                return gap(after, beyond.index, self.path(beyond));
            };
            through = name.last;
            match name.after <= after {
                true => Some(Ok((name, after))),
                false => gap(after, name.after, self.path(name)),
            }
        })
    }

    /// Makes one of those [reads](Self::reads).
    pub fn read_beyond(&self, name: SegmentName, after: LogIndex) -> Result<Stretch> {
        assert!(
            (name.after..name.last).contains(&after),
            "a segment is read from within it"
        );
        let mut stretch = self.read(name)?;
        stretch.entries.drain(..(after.0 - name.after.0) as usize);
        Ok(Stretch { after, ..stretch })
    }
}

pub(crate) fn pack(stretch: &Stretch, file: &str) -> Result<Vec<u8>> {
    let raw = wire::encode(stretch);
    let mut body = wire::encode(&raw.len());
    body.extend(zstd::bulk::compress(&raw, COMPRESSION_LEVEL).map_err(at(file))?);
    // No file is ever replaced, so one that memory has spoiled on the way must not be put.
    match unpack(&body) {
        Some(_) => Ok(body),
        None => Err(ArchiveError::damaged(file, CORRUPT_ENTRY)),
    }
}

pub(crate) fn unpack(mut body: &[u8]) -> Option<Stretch> {
    let raw_bytes = (wire::take(&mut body).ok()).filter(|it| *it <= MAX_SEGMENT_BYTES)?;
    let stretch: Stretch = wire::decode(&zstd::bulk::decompress(body, raw_bytes).ok()?).ok()?;
    (stretch.entries.iter().all(Entry::is_intact)).then_some(stretch)
}
