//! Working on many worlds side by side.
//!
//! These are not `rayon`'s threads. A job compiles a module in parallel while it holds that module's lock, and a thread
//! of `rayon`'s that waits for such work takes another job meanwhile, which may want the same lock.

use std::collections::BTreeMap;
use std::io;
use std::panic::resume_unwind;
use std::sync::{Mutex, mpsc};
use std::thread::{self, ScopedJoinHandle};

use anyhow::Result;
use reprise_past::restore::{Jobs, Work};

/// How many jobs may wait at once for the archive or the cluster.
pub(crate) const REQUESTS: u8 = 32;

/// Runs a planner's jobs, with so many replays at a time.
pub(super) struct Threads(pub u8);

impl Jobs for Threads {
    fn run(&self, work: Work, count: usize, job: &(dyn Fn(usize) + Sync)) {
        let most = match work {
            Work::Fetch => REQUESTS,
            Work::Replay => self.0,
        };
        let run = |place| {
            job(place);
            Ok(())
        };
        side_by_side(0..count, most, run).expect("a thread can be started");
    }
}

/// Works on so many items at a time, and returns the results in order, or the first failure.
pub(crate) fn side_by_side<T: Send, R: Send>(
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    jobs: u8,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let items = items.into_iter().enumerate();
    let jobs = items.size_hint().1.unwrap_or(usize::MAX).min(jobs.into());
    let (items, (sender, results)) = (Mutex::new(items), mpsc::channel());
    let next = || items.lock().ok()?.next();
    let job = || {
        while let Some((place, item)) = next() {
            _ = sender.send((place, work(item)));
        }
    };
    thread::scope(|scope| {
        let builder = || thread::Builder::new().stack_size(reprise_server::STACK_BYTES);
        // Dropping a handle would detach its thread, which is not safe while that ends.
        let threads = Vec::from_iter((0..jobs).map(|_| builder().spawn_scoped(scope, job)));
        let join = |it: ScopedJoinHandle<()>| it.join().unwrap_or_else(|it| resume_unwind(it));
        let ends = Vec::from_iter(threads.into_iter().map(|it| it.map(join)));
        ends.into_iter().collect::<io::Result<()>>()
    })?;
    BTreeMap::from_iter(results.try_iter())
        .into_values()
        .collect()
}
