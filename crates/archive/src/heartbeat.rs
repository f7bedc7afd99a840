//! What each node last said of the logs that it votes on.
//!
//! A log that ends at noon may be of a world that has been idle since, or of one whose archive has fallen behind.
//! Only its voters can tell which. Each node says so for all of its worlds in one file, so an idle world costs no request.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use reprise_types::{FoundingId, LogIndex, NodeId, Timestamp, wire};
use serde::{Deserialize, Serialize};

use crate::error::at;
use crate::limits::MAX_REPEATED_LULLS;
use crate::{Archive, ArchiveError, Bucket, Result, Timeline, envelope};

/// No world can have this name.
pub(crate) const HEARTBEATS: &str = ".heartbeats";
/// An empty file with this ending is written beside a node's first heartbeat, and not beside later ones. One of those
/// would hide that the archive had been emptied just before it.
const FIRST: &str = "_first";

/// One node's word. Each replaces the last, which stays true, and so [repeats](Self::repeat) what it would withdraw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// How often the node archives a log.
    pub interval: Duration,
    /// A few for each world that it votes in.
    pub lulls: Vec<Lull>,
}

/// That a voter's log had no input beyond some entry, at some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lull {
    /// Whose log.
    pub life: Timeline,
    /// The entry.
    pub after: LogIndex,
    /// The time, by the voter's clock.
    pub until: Timestamp,
    /// How many voters must have an input before it is committed.
    pub quorum: u8,
    /// Whether the voter has seen the archive reach that entry.
    pub is_archived: bool,
}

/// The word of every node that has written to an archive.
#[derive(Debug, Default)]
pub struct Heartbeats {
    /// The longest of their intervals.
    pub interval: Duration,
    /// The file of each node, by its number.
    paths: Vec<String>,
    /// Each with a number for its node.
    lulls: BTreeMap<Timeline, Vec<(usize, Lull)>>,
    /// For each node of each cluster, the latest time that it has spoken of.
    latest: BTreeMap<FoundingId, Vec<Timestamp>>,
}

/// Those, once they have been needed. Its clones share them.
#[derive(Clone, Default)]
pub struct HeartbeatCache(Arc<OnceLock<Heartbeats>>);

impl HeartbeatCache {
    /// Reads them, the first time.
    pub fn get(&self, bucket: &dyn Bucket) -> Result<&Heartbeats> {
        if let Some(heartbeats) = self.0.get() {
            return Ok(heartbeats);
        }
        let heartbeats = Heartbeats::read(bucket)?;
        Ok(self.0.get_or_init(|| heartbeats))
    }
}

impl Archive {
    /// The same archive, with a cache that other worlds' have too.
    pub fn sharing(self, heartbeats: HeartbeatCache) -> Self {
        Self { heartbeats, ..self }
    }

    /// Whether the world is known to have taken no input between the entry `last` and that time. A mark of
    /// its deletion that is empty does not say where its log ended.
    pub fn was_idle(&self, last: LogIndex, time: Timestamp) -> Result<bool> {
        Ok(self
            .deletion()?
            .is_some_and(|it| (LogIndex(1)..=last).contains(&it.last))
            || (self.heartbeats.get(&*self.bucket)?).was_idle(self.life(), last, time))
    }

    /// The latest time that any cluster in its bucket is known to have run until.
    pub fn last_heartbeat(&self) -> Result<Option<Timestamp>> {
        let heartbeats = self.heartbeats.get(&*self.bucket)?;
        Ok((heartbeats
            .clusters()
            .filter_map(|it| heartbeats.latest_of(it)))
        .max())
    }

    /// How often its nodes archive a log, and how long after its own time the store dates each voter's heartbeat.
    pub fn heartbeat_delays(&self) -> Result<(Duration, Vec<Duration>)> {
        let heartbeats = self.heartbeats.get(&*self.bucket)?;
        let mut delays = Vec::new();
        for node in BTreeSet::from_iter(heartbeats.of(self.life()).map(|it| it.0)) {
            // The date comes first, so a file that is replaced meanwhile only seems prompter.
            let path = &heartbeats.paths[node];
            let date = self.bucket.date(path).map_err(at(path))?;
            let time = Heartbeat::read(&*self.bucket, path)?
                .lulls
                .iter()
                .map(|it| it.until)
                .max();
            delays.extend(date.zip(time).map(|(date, time)| date.since(time)));
        }
        Ok((heartbeats.interval, delays))
    }

    /// When a voter last spoke of it, by that voter's clock.
    pub fn last_vouched(&self) -> Result<Option<Timestamp>> {
        Ok(self.vouchers(&self.heartbeats)?.pop_last())
    }

    /// The times until which its voters have vouched for it, each by its own clock.
    pub(crate) fn vouchers(&self, heartbeats: &HeartbeatCache) -> Result<BTreeSet<Timestamp>> {
        let lulls = heartbeats.get(&*self.bucket)?.of(self.life());
        Ok(lulls.map(|(_, it)| it.until).collect())
    }
}

impl Heartbeat {
    /// Whether the archive has had a heartbeat of this node's ever since its first.
    pub fn exists(bucket: &dyn Bucket, cluster: FoundingId, node: NodeId) -> Result<bool> {
        let files = bucket.files(HEARTBEATS, "").map_err(at(HEARTBEATS))?;
        let name = file_name(cluster, node);
        Ok(files.contains(&name) && files.contains(&(name + FIRST)))
    }

    /// Replaces that, unless this `is_first`.
    pub fn write(
        &self,
        bucket: &dyn Bucket,
        cluster: FoundingId,
        node: NodeId,
        is_first: bool,
    ) -> Result<()> {
        let path = format!("{HEARTBEATS}/{}", file_name(cluster, node));
        let sealed = envelope::seal(&path, &wire::encode(self));
        bucket.put(&path, sealed).map_err(at(&path))?;
        let mark = path + FIRST;
        match is_first {
            true => bucket
                .put(&mark, envelope::seal(&mark, &[]))
                .map_err(at(&mark)),
            false => Ok(()),
        }
    }

    /// The one that the archive has of this node's. If that is damaged, it says nothing.
    pub fn last(bucket: &dyn Bucket, cluster: FoundingId, node: NodeId) -> Result<Self> {
        Self::read(
            bucket,
            &format!("{HEARTBEATS}/{}", file_name(cluster, node)),
        )
        .or_else(ArchiveError::or_default_if_damaged)
    }

    /// Adds the `earlier` lulls that this one does not imply, so that a time which could be restored still can. They
    /// are of the lives that it speaks of, and of the worlds whose copies are `silent`, by their nonces. One that
    /// reaches beyond `now` was by a wrong clock.
    pub fn repeat(&mut self, earlier: &[Lull], silent: &BTreeSet<u64>, now: Timestamp) {
        let mut lives = BTreeMap::<_, (Vec<Lull>, Vec<Lull>)>::new();
        for &lull in &self.lulls {
            lives.entry(lull.life).or_default().0.push(lull);
        }
        for &lull in earlier.iter().filter(|it| it.until <= now) {
            let is_archived = false;
            lives.entry(lull.life).or_default().1.push(Lull {
                is_archived,
                ..lull
            });
        }
        for (life, (new, old)) in lives {
            if !new.is_empty() {
                self.lulls.extend(unsaid(old, &new));
            } else if silent.contains(&life.nonce) {
                self.lulls.extend(old);
            }
        }
    }

    fn read(bucket: &dyn Bucket, path: &str) -> Result<Self> {
        let body = match bucket.get(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            sealed => envelope::open(path, &sealed.map_err(at(path))?)?,
        };
        wire::decode(&body).map_err(|it| ArchiveError::damaged(path, it))
    }
}

/// Those of a life's `old` lulls that say more than the `new` do. The archive ends at or just beyond where the voter
/// has seen it, so one will do for all that are within that, and the first few of the rest.
fn unsaid(mut old: Vec<Lull>, new: &[Lull]) -> Vec<Lull> {
    let archived = new
        .iter()
        .filter(|it| it.is_archived)
        .map(|it| it.after)
        .max();
    let reach = |it: &Lull| it.after.max(archived.unwrap_or_default());
    old.retain(|it| {
        !new.iter()
            .any(|other| other.after <= reach(it) && other.until >= it.until)
    });
    old.sort_by_key(|it| (reach(it), Reverse(it.until)));
    old.dedup_by_key(|it| reach(it));
    old.truncate(MAX_REPEATED_LULLS);
    old
}

fn file_name(cluster: FoundingId, node: NodeId) -> String {
    format!("{cluster}_{node}")
}

fn cluster_of(file: &str) -> Option<FoundingId> {
    let id = u64::from_str_radix(file.split_once('_')?.0, 16);
    id.ok().map(FoundingId)
}

impl Heartbeats {
    /// The clusters whose nodes have vouched for any log.
    pub fn clusters(&self) -> impl Iterator<Item = FoundingId> {
        self.latest.keys().copied()
    }

    /// Until when a cluster is known to have run. That takes the word of two nodes if it has several, since one may
    /// have outlived the rest or have a wrong clock.
    pub fn latest_of(&self, cluster: FoundingId) -> Option<Timestamp> {
        let mut times = self.latest.get(&cluster)?.clone();
        times.sort();
        times.get(times.len().saturating_sub(2)).copied()
    }

    /// One that is damaged vouches for nothing.
    fn read(bucket: &dyn Bucket) -> Result<Self> {
        let files = bucket.files(HEARTBEATS, "").map_err(at(HEARTBEATS))?;
        let files = files.into_iter().filter(|it| !it.ends_with(FIRST));
        let mut all = Self::default();
        for (node, file) in BTreeSet::from_iter(files).iter().enumerate() {
            all.paths.push(format!("{HEARTBEATS}/{file}"));
            let heartbeat = Heartbeat::read(bucket, &all.paths[node])
                .or_else(ArchiveError::or_default_if_damaged)?;
            all.interval = all.interval.max(heartbeat.interval);
            let latest = heartbeat.lulls.iter().map(|it| it.until).max();
            if let Some((cluster, latest)) = cluster_of(file).zip(latest) {
                all.latest.entry(cluster).or_default().push(latest);
            }
            for lull in heartbeat.lulls {
                all.lulls.entry(lull.life).or_default().push((node, lull));
            }
        }
        Ok(all)
    }

    /// Whether a majority of a life's voters had no input beyond the entry `last` at that time. One voter's word
    /// would not do, since it may have been cut off from the others.
    fn was_idle(&self, life: Timeline, last: LogIndex, time: Timestamp) -> bool {
        let fitting = || (self.of(life)).filter(|(_, it)| it.after <= last && it.until >= time);
        let nodes = BTreeSet::from_iter(fitting().map(|(node, _)| node));
        let quorum = fitting().map(|(_, it)| usize::from(it.quorum)).max();
        quorum.is_some_and(|it| nodes.len() >= it)
    }

    /// The last entry of a life that any voter has seen in the archive.
    pub(crate) fn archived(&self, life: Timeline) -> LogIndex {
        let archived = self.of(life).filter(|(_, it)| it.is_archived);
        archived.map(|(_, it)| it.after).max().unwrap_or_default()
    }

    fn of(&self, life: Timeline) -> impl Iterator<Item = &(usize, Lull)> {
        self.lulls.get(&life).into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryBucket;

    /// The heartbeat that follows the `earlier` lulls. Its voter has seen the archive reach the first of the `new`.
    fn next(earlier: &[Lull], new: &[(u64, i64)], now: i64) -> Vec<Lull> {
        let lull = |(place, &(after, until))| Lull {
            life: Timeline::first(7),
            after: LogIndex(after),
            until: Timestamp(until),
            quorum: 2,
            is_archived: place == 0,
        };
        let mut heartbeat = Heartbeat {
            lulls: new.iter().enumerate().map(lull).collect(),
            ..Heartbeat::default()
        };
        heartbeat.repeat(earlier, &BTreeSet::from([7]), Timestamp(now));
        heartbeat.lulls
    }

    fn idle_until(lulls: &[Lull], end: u64) -> Option<i64> {
        lulls
            .iter()
            .filter(|it| it.after.0 <= end)
            .map(|it| it.until.0)
            .max()
    }

    #[test]
    fn a_lull_is_not_withdrawn_when_the_world_goes_on_and_its_archive_does_not() {
        let mut lulls = next(&[], &[(3, 10), (5, 100)], 100);
        for step in 1..50 {
            let (archived, now) = (if step < 9 { 3 } else { 5 }, 100 + step as i64);
            lulls = next(&lulls, &[(archived, 10), (5 + step, now)], now);

            assert_eq!(idle_until(&lulls, 5), Some(100));
            assert!(lulls.len() <= 2 + MAX_REPEATED_LULLS);
        }

        assert_eq!(next(&lulls, &[(54, 200)], 200).len(), 1);
    }

    #[test]
    fn nor_when_its_copy_falls_silent_unless_the_clock_has_been_put_back() {
        let lulls = next(&[], &[(5, 100)], 100);

        assert_eq!(idle_until(&next(&lulls, &[], 101), 5), Some(100));
        assert_eq!(idle_until(&next(&lulls, &[], 99), 5), None);
    }

    #[test]
    fn a_heartbeat_that_is_on_its_way_does_not_hide_that_the_archive_was_emptied() {
        let (bucket, cluster, node) = (MemoryBucket::default(), FoundingId::UNNAMED, NodeId(1));
        let exists = || Heartbeat::exists(&bucket, cluster, node).unwrap();
        let write = |is_first| {
            Heartbeat::default()
                .write(&bucket, cluster, node, is_first)
                .unwrap()
        };
        write(true);
        assert!(exists());

        bucket.contents().clear();
        write(false);

        assert!(!exists());
    }
}
