//! Runs jobs so that no world's can keep another's waiting for long.
//!
//! One world may have hundreds of queries to run, or a large snapshot to load. It gets all the threads
//! but one, and the rest of its jobs wait in a lane of its own and not in the pool's queue.
//! Modules are compiled in the same way, with a lane for each token.
//!
//! A read for a client first waits for a turn among its share's, whichever worlds they are of. So one
//! address or token has only a few in the lanes. An issued token's can be long, and all of those share a lane.

use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use reprise_limits::ShareId;
use reprise_types::WorldId;
use rustc_hash::FxHashMap;

use crate::runtime::pool::Pool;

type Work = Box<dyn FnOnce() + Send>;
type Lanes<Key> = FxHashMap<Key, Lane>;

/// Usually by world. What is done for no world in particular then shares a lane.
pub(crate) struct Jobs<Key = Option<WorldId>> {
    pool: Pool,
    /// How many of one lane's jobs may be in the pool.
    width: usize,
    lanes: Arc<Mutex<Lanes<Key>>>,
}

/// The reads of each share.
pub(crate) struct Readers {
    /// How many of them may have a turn at once.
    width: usize,
    lanes: Arc<Mutex<Lanes<ShareId>>>,
}

/// Passes to the share's next read when it is dropped.
pub(crate) struct Turn(Arc<Mutex<Lanes<ShareId>>>, ShareId);

#[derive(Default)]
struct Lane {
    in_pool: usize,
    waiting: VecDeque<Work>,
}

impl<Key: Copy + Eq + Hash + Send + 'static> Jobs<Key> {
    /// The pool must have more threads than `width`.
    pub(crate) fn new(pool: Pool, width: usize) -> Self {
        let lanes = Arc::default();
        Self { pool, width, lanes }
    }

    /// How many have yet to begin.
    pub(crate) fn waiting(&self) -> usize {
        let lanes = self.lanes.lock();
        self.pool.waiting() + lanes.values().map(|it| it.waiting.len()).sum::<usize>()
    }

    /// Those in the pool's queue, and not in a lane.
    pub(crate) fn add_waits_to(&self, sum: &reprise_metrics::Histogram) {
        self.pool.add_waits_to(sum);
    }

    pub(crate) fn submit(&self, key: Key, work: impl FnOnce() + Send + 'static) {
        let Some(work) = enter(&mut self.lanes.lock(), key, self.width, Box::new(work)) else {
            return;
        };
        let (lanes, mut next) = (self.lanes.clone(), Some(work));
        self.pool.submit(move || {
            next.take().into_iter().for_each(|work| work());
            next = successor(&mut lanes.lock(), key);
            next.is_some()
        });
    }
}

impl Readers {
    pub(crate) fn new(width: usize) -> Self {
        let lanes = Arc::default();
        Self { width, lanes }
    }

    /// How many have yet to get a turn.
    pub(crate) fn waiting(&self) -> usize {
        self.lanes.lock().values().map(|it| it.waiting.len()).sum()
    }

    /// Calls `begin` once the share has a turn, perhaps on another thread.
    pub(crate) fn submit(&self, share: ShareId, begin: impl FnOnce(Turn) + Send + 'static) {
        let lanes = self.lanes.clone();
        let begin = Box::new(move || begin(Turn(lanes, share)));
        let first = enter(&mut self.lanes.lock(), share, self.width, begin);
        first.into_iter().for_each(|begin| begin());
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let next = successor(&mut self.0.lock(), self.1);
        next.into_iter().for_each(|begin| begin());
    }
}

/// Gives the job back, unless it must wait.
fn enter<Key: Eq + Hash>(
    lanes: &mut Lanes<Key>,
    key: Key,
    width: usize,
    work: Work,
) -> Option<Work> {
    let lane = lanes.entry(key).or_default();
    if lane.in_pool == width {
        lane.waiting.push_back(work);
        return None;
    }
    lane.in_pool += 1;
    Some(work)
}

/// The job that takes the place of one that has ended.
fn successor<Key: Eq + Hash>(lanes: &mut Lanes<Key>, key: Key) -> Option<Work> {
    let lane = lanes.get_mut(&key)?;
    let next = lane.waiting.pop_front();
    lane.in_pool -= usize::from(next.is_none());
    if lane.in_pool == 0 {
        lanes.remove(&key);
    }
    next
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_world_whose_jobs_are_stuck_holds_up_no_other_and_loses_none() {
        let jobs = Jobs::new(Pool::start("test", 3, 1 << 20).unwrap(), 2);
        let (gate, (sender, ended)) = (Arc::new(Mutex::new(())), mpsc::channel());
        let shut = gate.lock();
        for _ in 0..100 {
            let (gate, sender) = (gate.clone(), sender.clone());
            jobs.submit(Some(WorldId(1)), move || {
                drop(gate.lock());
                sender.send("stuck").unwrap();
            });
        }

        jobs.submit(Some(WorldId(2)), move || sender.send("other").unwrap());
        assert_eq!(ended.recv_timeout(Duration::from_secs(60)), Ok("other"));
        drop(shut);
        assert_eq!(ended.iter().count(), 100);
    }

    #[test]
    fn a_party_has_only_so_many_turns_at_once_and_another_does_not_wait_for_them() {
        let (readers, (sender, begun)) = (Readers::new(2), mpsc::channel());
        let [greedy, other] = [1, 2].map(|it| ShareId::Identity(reprise_types::Identity(it)));
        for share in [greedy, greedy, greedy, other] {
            let sender = sender.clone();
            readers.submit(share, move |turn| _ = sender.send(turn));
        }

        let mut turns = Vec::from_iter(begun.try_iter());
        assert_eq!(
            Vec::from_iter(turns.iter().map(|it| it.1)),
            [greedy, greedy, other]
        );
        turns.remove(0);
        assert_eq!(begun.try_recv().unwrap().1, greedy);
        drop(turns);
        assert!(readers.lanes.lock().is_empty());
    }
}
