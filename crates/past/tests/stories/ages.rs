//! An age is counted on the reader's clock, and a world's past is dated by the nodes'.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use reprise_archive::{Archive, Bucket, Heartbeat, Lull, MemoryBucket};
use reprise_past::{Past, Point, Unrecorded};
use reprise_types::{Bytes, FoundingId, NodeId, Timestamp};

use crate::studio::Studio;

/// It has a date for each file.
struct Dated(Arc<MemoryBucket>, BTreeMap<String, Timestamp>);

impl Bucket for Dated {
    fn date(&self, path: &str) -> io::Result<Option<Timestamp>> {
        Ok(Some(self.1[path]))
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        self.0.get(path)
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.0.files(folder, after)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.folders(folder)
    }

    fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        unreachable!("a replay only reads")
    }

    fn remove(&self, _: &[String]) -> io::Result<()> {
        unreachable!("a replay only reads")
    }
}

/// A bank has a transfer every ten seconds for a minute, and the store dates each file by the second at which the nodes
/// sent it. Says whether an age that means the 35th second on the store's clock is refused.
fn is_refused(date: impl Fn(u64) -> u64) -> bool {
    let mut studio = Studio::bank(2);
    let (start, mut dates) = (studio.now, BTreeMap::new());
    let at = |second| start + Duration::from_secs(second);
    for second in (0..=60).step_by(10) {
        studio.now = at(second);
        studio.transfer(0, 1, 1);
        let lull = Lull {
            life: studio.archive().life(),
            after: studio.last,
            until: studio.now,
            quorum: 1,
            is_archived: true,
        };
        let (interval, lulls) = (Duration::from_secs(5), vec![lull]);
        let heartbeat = Heartbeat { interval, lulls };
        (heartbeat.write(&*studio.bucket, FoundingId(1), NodeId(1), false)).unwrap();
        dates.retain(|path: &String, _| !path.starts_with('.'));
        for path in studio.bucket.contents().keys() {
            dates.entry(path.clone()).or_insert(at(date(second)));
        }
    }
    let bucket = Arc::new(Dated(studio.bucket.clone(), dates));
    let past = Past {
        recording: Box::new(Archive::new(bucket, "world", studio.archive().life())),
        ..studio.past()
    };
    let (time, now) = (at(35), at(1000));
    let refusal = past.state_at(Point::Ago { time, now }).err();
    refusal.is_some_and(|it| matches!(it.downcast().unwrap(), Unrecorded::Behind(19)))
}

#[test]
fn an_age_is_refused_if_the_nodes_clocks_were_slow() {
    assert!(is_refused(|second| second + 20));
}

#[test]
fn but_not_if_the_archive_was_down_or_has_been_copied() {
    assert!(!is_refused(|second| second));
    assert!(!is_refused(|second| second.max(50)));
    assert!(!is_refused(|_| 80));
    assert!(!is_refused(|_| 900));
}
