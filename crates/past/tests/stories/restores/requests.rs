//! What a restore asks of the store.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use reprise_archive::{Bucket, MemoryBucket};
use reprise_past::Point::End;
use reprise_past::restore::{Jobs, Recordings, Rule, Serial, Work};
use reprise_types::Bytes;

use super::operator::{all, names};
use super::{Fleet, needs, passes};
use crate::studio::RUNTIME;

/// Notes each request, with the number of names that it lists. It shows a `later` archive after the first request for
/// one folder.
#[derive(Default)]
struct Watched {
    bucket: Mutex<Arc<MemoryBucket>>,
    later: Option<(&'static str, Arc<MemoryBucket>)>,
    requests: Mutex<Vec<(String, usize)>>,
}

impl Watched {
    fn of(fleet: &Fleet) -> Self {
        Self {
            bucket: fleet.bucket.clone().into(),
            ..Self::default()
        }
    }

    fn ask<T>(
        &self,
        path: &str,
        ask: impl FnOnce(&MemoryBucket) -> io::Result<T>,
        count: fn(&T) -> usize,
    ) -> io::Result<T> {
        let mut bucket = self.bucket.lock().unwrap();
        if let Some((_, later)) = self.later.as_ref().filter(|it| path.starts_with(it.0)) {
            *bucket = later.clone();
        }
        let answer = ask(&bucket);
        self.requests
            .lock()
            .unwrap()
            .push((path.to_owned(), answer.as_ref().map_or(0, count)));
        answer
    }
}

impl Bucket for Watched {
    fn get(&self, path: &str) -> io::Result<Bytes> {
        self.ask(path, |it| it.get(path), |_| 0)
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.ask(folder, |it| it.files(folder, after), Vec::len)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.ask(folder, |it| it.folders(folder), Vec::len)
    }

    fn put(&self, path: &str, _: Bytes) -> io::Result<()> {
        panic!("a plan writes {path}")
    }

    fn remove(&self, paths: &[String]) -> io::Result<()> {
        panic!("a plan removes {paths:?}")
    }
}

/// Runs jobs in turn, and counts those that could have run beside another.
#[derive(Default)]
struct Counted(AtomicUsize);

impl Jobs for Counted {
    fn run(&self, work: Work, count: usize, job: &(dyn Fn(usize) + Sync)) {
        self.0.fetch_add(count, Ordering::Relaxed);
        Serial.run(work, count, job);
    }
}

/// The requests that a plan of every world makes, the names that those list, and the jobs that it offers.
fn cost(fleet: &mut Fleet) -> (usize, usize, usize) {
    fleet.directory.archive_snapshot();
    fleet.wait(60);
    fleet.heartbeat();
    let (bucket, jobs) = (Arc::new(Watched::of(fleet)), Arc::new(Counted::default()));
    let recordings = Recordings::new(Some(bucket.clone()), RUNTIME.clone(), jobs.clone());
    assert_eq!(
        recordings.plan(&all(End)).unwrap().worlds.len(),
        fleet.worlds.len()
    );
    let requests = bucket.requests.lock().unwrap();
    assert!(
        requests
            .iter()
            .all(|it| !it.0.is_empty() && !it.0.starts_with("match"))
    );
    (
        requests.len(),
        requests.iter().map(|it| it.1).sum(),
        jobs.0.load(Ordering::Relaxed),
    )
}

#[test]
fn neither_ended_matches_nor_the_log_before_a_snapshot_cost_a_restore_anything() {
    passes(|fleet| {
        let mut costs = Vec::new();
        for count in [1, 40] {
            for number in 0..count {
                let name = format!("match-{count}-{number}");
                fleet.publish(&name);
                fleet.ship("west", &name);
                fleet.ship(&name, "west");
                fleet.delete(&name);
            }
            fleet.game("west").archive_snapshot();
            costs.push(cost(fleet));
        }

        // Each round adds a snapshot to two listings, and the larger ones have a piece or two more.
        assert!(costs[1].0 < costs[0].0 + 5, "{costs:?}");
        assert!(costs[1].1 < costs[0].1 + 20, "{costs:?}");
    });
}

#[test]
fn each_further_world_costs_the_same_few_requests_and_may_be_read_beside_the_others() {
    passes(|fleet| {
        let costs = [0, 1, 2].map(|round| {
            (0..20).for_each(|it| fleet.publish(&format!("zone-{round}-{it}")));
            cost(fleet)
        });

        let [first, second] = [1, 2].map(|it| costs[it].0 - costs[it - 1].0);
        println!("20 more worlds took {first} requests");
        assert!(first == second && first <= 20 * 14, "{costs:?}");
        assert!(costs[2].2 - costs[1].2 >= 20 * 2, "{costs:?}");
    });
}

#[test]
fn a_drill_passes_however_long_play_goes_on_while_it_reads_the_archive() {
    needs(&[Rule::Drift], |fleet| {
        fleet.heartbeat();
        let early = MemoryBucket::default();
        early.contents().clone_from(&fleet.bucket.contents());
        for _ in 0..3 {
            fleet.ship("west", "east");
            fleet.ship("east", "west");
            fleet.wait(30);
        }
        fleet.heartbeat();
        let bucket = Watched {
            later: Some(("east", fleet.bucket.clone())),
            bucket: Arc::new(early).into(),
            ..Watched::default()
        };
        let recordings = Recordings::new(Some(Arc::new(bucket)), RUNTIME.clone(), Arc::new(Serial));
        let without = fleet.without.map(|_| Rule::Drift);

        let plan = recordings.plan(&reprise_past::restore::Request {
            without,
            ..all(End)
        });

        assert_eq!(names(&plan.unwrap()), ["east", "west"]);
    });
}
