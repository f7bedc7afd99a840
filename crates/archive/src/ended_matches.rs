//! The lists of deleted matches in a directory's archive, by which their own archives expire.
//!
//! A list is named for an entry of the directory's log by which all of its matches had been deleted. It is due once the
//! directory's floor has passed that entry, since no state within the retention then lists any of them.

use std::fmt;

use reprise_types::{LogIndex, wire};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::at;
use crate::names::{LOG, Name, PACKS, SNAPSHOTS, bookmark};
use crate::{Archive, ArchiveError, Policy, Result};

const ENDED: &str = "ended";

/// One list of matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListName {
    /// The directory had deleted them all by this entry.
    pub index: LogIndex,
    /// The number that it gave the last of them.
    pub last: u64,
}

impl Name for ListName {
    fn from_fields(_: &str, fields: &[&str]) -> Option<Self> {
        let [index, last] = fields else { return None };
        Some(Self {
            index: LogIndex(index.parse().ok()?),
            last: last.parse().ok()?,
        })
    }
}

impl fmt::Display for ListName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{ENDED}/{}_{}", bookmark(self.index), self.last)
    }
}

impl Archive {
    /// Files a list in a directory's archive.
    pub fn put_list(&self, name: ListName, matches: &[impl Serialize]) -> Result<()> {
        self.put(&name, &wire::encode(matches))
    }

    /// The lists that are due, the oldest first.
    pub fn due_lists(&self, policy: Policy) -> Result<Vec<ListName>> {
        let Some(floor) = self.floor(policy, &self.snapshots()?)? else {
            return Ok(Vec::new());
        };
        let mut lists: Vec<ListName> = self.list(ENDED, "")?;
        lists.retain(|it| it.index <= floor.index);
        Ok(lists)
    }

    /// A list that is damaged names no match, so it holds up no later one.
    pub fn read_list<T: DeserializeOwned>(&self, name: ListName) -> Result<Vec<T>> {
        let body = self
            .get(&name)
            .or_else(ArchiveError::or_default_if_damaged)?;
        Ok(wire::decode(&body).unwrap_or_default())
    }

    /// Removes a list whose matches have been seen to.
    pub fn remove_list(&self, name: ListName) -> Result<()> {
        self.remove(std::iter::once(name))
    }

    /// Removes every life of another world from the same bucket. The mark of its deletion outlasts its states, so no
    /// remnant is taken for a world that was lost.
    pub fn erase_world(&self, world: &str, nonce: u64) -> Result<()> {
        let lives = Self::lives(&self.bucket, world)?;
        for life in lives.iter().filter(|it| it.life().nonce == nonce) {
            life.forget_end();
            for folder in [SNAPSHOTS, LOG, PACKS, ""].map(|it| life.path(it)) {
                let folder = folder.trim_end_matches('/');
                self.bucket.remove_folder(folder).map_err(at(folder))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use reprise_types::{Position, Timestamp};

    use super::*;
    use crate::{MemoryBucket, SnapshotName, Timeline};

    #[test]
    fn a_list_is_due_only_once_no_state_within_the_retention_comes_before_it() {
        let archive = Archive::new(Arc::new(MemoryBucket::default()), "d", Timeline::first(1));
        let policy = Policy {
            snapshot_interval: Duration::ZERO,
            retention: Duration::from_hours(168),
        };
        let lists = [31, 32].map(|it| ListName {
            index: LogIndex(it),
            last: it,
        });
        lists
            .iter()
            .for_each(|&it| archive.put_list(it, &[0]).unwrap());
        assert_eq!(archive.due_lists(policy).unwrap(), []);

        for hour in 0..=200 {
            let time = Timestamp(0) + Duration::from_hours(hour);
            let name = SnapshotName {
                index: LogIndex(hour),
                position: Position(hour),
                time,
                period: policy.period_of(time),
            };
            archive.put(&name, &[]).unwrap();
        }

        assert_eq!(archive.due_lists(policy).unwrap(), lists[..1]);
    }

    #[test]
    fn every_era_of_a_world_is_erased_and_no_namesake() {
        let bucket = Arc::new(MemoryBucket::default());
        let kept = "m/0000000000000008/log/a";
        let erased = ["log/a", "packs/1/a", "snapshots/a", "access/deleted"];
        for life in ["m/0000000000000007", "m/0000000000000007-1"] {
            bucket
                .contents()
                .extend(erased.map(|it| (format!("{life}/{it}"), Default::default())));
        }
        bucket
            .contents()
            .insert(kept.to_owned(), Default::default());

        Archive::new(bucket.clone(), "d", Timeline::first(1))
            .erase_world("m", 7)
            .unwrap();

        assert!(bucket.contents().keys().eq([kept]));
    }
}
