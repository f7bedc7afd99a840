//! The planner starts no thread. Its caller says how many things may go on at once.

use std::sync::Mutex;

/// What some jobs mostly do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Each waits for a few requests to the archive.
    Fetch,
    /// Each holds a world in memory.
    Replay,
}

/// Runs jobs, side by side if it can.
pub trait Jobs: Send + Sync {
    /// Calls `job` once with each number below `count`, and returns when all have. A job may run others.
    fn run(&self, work: Work, count: usize, job: &(dyn Fn(usize) + Sync));
}

/// Runs each job in turn, on the caller's thread.
pub struct Serial;

impl Jobs for Serial {
    fn run(&self, _: Work, count: usize, job: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(job);
    }
}

/// What `job` makes of each item, in order.
pub(super) fn map<T: Sync, R: Send>(
    jobs: &dyn Jobs,
    work: Work,
    items: &[T],
    job: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    if items.len() < 2 {
        return items.iter().map(job).collect();
    }
    let results = Vec::from_iter(items.iter().map(|_| Mutex::new(None)));
    jobs.run(work, items.len(), &|place| {
        let result = job(&items[place]);
        *results[place].lock().expect("it is only assigned") = Some(result);
    });
    let result = |it: Mutex<Option<R>>| it.into_inner().ok().flatten();
    Vec::from_iter((results.into_iter()).map(|it| result(it).expect("every job has run")))
}
