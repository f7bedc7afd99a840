//! The names of an archive's files. They say enough that a listing is all the index there is.

use std::fmt;
use std::str::FromStr;

use reprise_types::{LogIndex, Position, Timestamp};
use serde::{Deserialize, Serialize};

pub(crate) const LOG: &str = "log";
pub(crate) const SNAPSHOTS: &str = "snapshots";
pub(crate) const PACKS: &str = "packs";

/// Tells apart the histories that have had one name. Of one world's, a later one sorts later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timeline {
    /// Which world: another cluster's has another, and so has one that was restored.
    pub nonce: u64,
    /// The era of its log, which rises when a loss is accepted.
    pub era: u64,
    /// How often, in that era, it has found another history in its archive.
    pub branch: u32,
}

impl Timeline {
    /// The one that a world begins with.
    pub fn first(nonce: u64) -> Self {
        Self {
            nonce,
            era: 0,
            branch: 0,
        }
    }
}

/// Shows as the file's path within its archive.
pub(crate) trait Name: Ord + fmt::Display + Sized {
    fn from_fields(folder: &str, fields: &[&str]) -> Option<Self>;

    /// Takes only what it would have written itself.
    fn parse(folder: &str, file: &str) -> Option<Self> {
        let name = Self::from_fields(folder, &Vec::from_iter(file.split('_')))?;
        (name.to_string() == format!("{folder}/{file}")).then_some(name)
    }
}

/// Some entries of the log. The last leads the name, so a listing can begin at any entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    /// The entry before its first.
    pub after: LogIndex,
    /// Its last.
    pub last: LogIndex,
}

/// A snapshot's manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotName {
    /// The last entry that it covers.
    pub index: LogIndex,
    /// Where the world stood.
    pub position: Position,
    /// The world's time there.
    pub time: Timestamp,
    pub(crate) period: Period,
}

/// A span of a world's time, known by its end. Only the snapshots of one period share files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Period(pub(crate) Timestamp);

/// Some whole blocks of a pack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PieceName {
    pub(crate) period: Period,
    pub(crate) pack: String,
    pub(crate) start: u64,
    pub(crate) end: u64,
}

impl Name for SegmentName {
    fn from_fields(_: &str, fields: &[&str]) -> Option<Self> {
        let [last, after] = fields else { return None };
        let (after, last) = (LogIndex(after.parse().ok()?), LogIndex(last.parse().ok()?));
        (after < last).then_some(Self { after, last })
    }
}

impl Name for SnapshotName {
    fn from_fields(_: &str, fields: &[&str]) -> Option<Self> {
        let [index, position, time, period] = fields else {
            return None;
        };
        Some(Self {
            index: LogIndex(index.parse().ok()?),
            position: Position(position.parse().ok()?),
            time: Timestamp(time.parse().ok()?),
            period: Period::parse(period)?,
        })
    }
}

impl Name for PieceName {
    fn from_fields(folder: &str, fields: &[&str]) -> Option<Self> {
        let [pack, start, end] = fields else {
            return None;
        };
        Some(Self {
            period: Period::parse(folder.rsplit('/').next()?)?,
            pack: (*pack).to_owned(),
            start: start.parse().ok()?,
            end: end.parse().ok()?,
        })
    }
}

impl Period {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        Some(Self(Timestamp(text.parse().ok()?)))
    }

    pub(crate) fn folder(self) -> String {
        format!("{PACKS}/{}", self.0.0)
    }
}

/// Sorts before the names of the segments that end at `index`, and after all that end sooner.
pub(crate) fn bookmark(index: LogIndex) -> String {
    format!("{:020}", index.0)
}

impl fmt::Display for SegmentName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{LOG}/{}_{}", bookmark(self.last), self.after)
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (index, position) = (bookmark(self.index), self.position);
        let (time, period) = (self.time.0, self.period.0.0);
        write!(out, "{SNAPSHOTS}/{index}_{position}_{time}_{period}")
    }
}

impl fmt::Display for PieceName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (folder, pack) = (self.period.folder(), &self.pack);
        write!(out, "{folder}/{pack}_{}_{}", self.start, self.end)
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.nonce)?;
        match (self.era, self.branch) {
            (0, 0) => Ok(()),
            (era, 0) => write!(out, "-{era}"),
            (era, branch) => write!(out, "-{era}-{branch}"),
        }
    }
}

impl FromStr for Timeline {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = || {
            let mut fields = text.split('-').chain(["0", "0"]);
            Some(Self {
                nonce: u64::from_str_radix(fields.next()?, 16).ok()?,
                era: fields.next()?.parse().ok()?,
                branch: fields.next()?.parse().ok()?,
            })
        };
        (read().filter(|life| life.to_string() == text))
            .ok_or("give a life as `reprise backups` lists it")
    }
}
