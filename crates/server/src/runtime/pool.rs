//! A few threads that share tasks. The one that slept last wakes first, so that a lone busy world
//! stays on one thread and keeps its caches.
//!
//! No price can bound a turn's real time. So in a pool [with stand-ins](Pool::with_stand_ins), a thread
//! whose turn overruns while tasks wait is replaced, and ends with that turn. There is then at most
//! one extra thread for each task.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, Thread, ThreadId};

use parking_lot::Mutex;

use crate::limits::{OVERRUN, OVERRUNS_BEFORE_DEMOTION};

/// Returns whether it wants another turn, after the tasks that are waiting.
type Task = Box<dyn FnMut() -> bool + Send>;

thread_local! {
    /// The turns that this thread has begun, if it is a pool's.
    static TURNS: OnceCell<Arc<AtomicU64>> = const { OnceCell::new() };
}

#[derive(Clone, Default)]
pub(crate) struct Pool(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    tasks: VecDeque<Task>,
    asleep: Vec<Thread>,
    workers: Vec<Worker>,
    /// The thread that looks for turns that overrun, while tasks wait.
    watcher: Option<Thread>,
}

struct Worker {
    id: ThreadId,
    #[cfg(target_os = "linux")]
    system_id: rustix::thread::Pid,
    is_busy: bool,
    is_replaced: bool,
    turns: Arc<AtomicU64>,
    /// What that was at the watcher's last look, and for how many looks it has been so.
    turns_seen: u64,
    overruns: u32,
}

impl Pool {
    pub(crate) fn start(name: &str, threads: usize, stack_bytes: usize) -> io::Result<Self> {
        let pool = Self::default();
        (0..threads).try_for_each(|_| pool.add_thread(name, stack_bytes))?;
        Ok(pool)
    }

    /// A pool in which no task keeps another from a thread.
    pub(crate) fn with_stand_ins(
        name: &'static str,
        threads: usize,
        stack_bytes: usize,
    ) -> io::Result<Self> {
        let pool = Self::start(name, threads, stack_bytes)?;
        let (watched, builder) = (pool.clone(), thread::Builder::new());
        let watch = move || watched.watch(name, stack_bytes);
        let watcher = builder.name("stand-ins".to_owned()).spawn(watch)?;
        pool.0.lock().watcher = Some(watcher.thread().clone());
        Ok(pool)
    }

    pub(crate) fn submit(&self, task: impl FnMut() -> bool + Send + 'static) {
        self.push(Box::new(task));
    }

    pub(crate) fn waiting(&self) -> usize {
        self.0.lock().tasks.len()
    }

    /// A task that keeps its thread on purpose says this as each of its short turns begins.
    pub(crate) fn note_turn() {
        TURNS.with(|turns| turns.get().map(|turns| turns.fetch_add(1, Relaxed)));
    }

    fn push(&self, task: Task) {
        let sleeper = {
            let mut state = self.0.lock();
            state.tasks.push_back(task);
            state.asleep.pop().or_else(|| state.watcher.clone())
        };
        sleeper.inspect(|thread| thread.unpark());
    }

    fn add_thread(&self, name: &str, stack_bytes: usize) -> io::Result<()> {
        let (pool, builder) = (self.clone(), thread::Builder::new());
        let builder = builder.name(name.to_owned()).stack_size(stack_bytes);
        builder.spawn(move || pool.work()).map(drop)
    }

    fn work(&self) {
        let me = thread::current();
        self.0.lock().workers.push(Worker::current());
        let mut unfinished = None;
        loop {
            let mut state = self.0.lock();
            let place = state.workers.iter().position(|it| it.id == me.id());
            let place = place.expect("only a worker takes itself off the list");
            // Parking may end for no reason, which leaves this thread on the list.
            state.asleep.retain(|thread| thread.id() != me.id());
            if state.workers[place].is_replaced {
                state.workers.swap_remove(place);
                drop(state);
                return unfinished.into_iter().for_each(|task| self.push(task));
            }

            state.tasks.extend(unfinished.take());
            state.workers[place].is_busy = !state.tasks.is_empty();
            if let Some(mut task) = state.tasks.pop_front() {
                Self::note_turn();
                drop(state);
                unfinished = task().then_some(task);
            } else {
                state.asleep.push(me.clone());
                drop(state);
                thread::park();
            }
        }
    }

    fn watch(&self, name: &str, stack_bytes: usize) {
        // Those that could not be started, as when the system is short of memory, are tried again.
        let mut owed = 0;
        loop {
            let mut state = self.0.lock();
            owed += state.replace_overrunning();
            let is_calm =
                state.tasks.is_empty() && !state.workers.iter().any(Worker::awaits_demotion);
            drop(state);

            while owed > 0 && self.add_thread(name, stack_bytes).is_ok() {
                owed -= 1;
            }
            match is_calm && owed == 0 {
                true => thread::park(),
                false => thread::sleep(OVERRUN),
            }
        }
    }
}

impl State {
    /// Returns how many new threads that calls for.
    fn replace_overrunning(&mut self) -> usize {
        let mut replaced = 0;
        for worker in &mut self.workers {
            let turns = worker.turns.load(Relaxed);
            if std::mem::replace(&mut worker.turns_seen, turns) != turns || !worker.is_busy {
                worker.overruns = 0;
                continue;
            }
            if worker.is_replaced {
                worker.overruns = worker.overruns.saturating_add(1);
                if worker.overruns == OVERRUNS_BEFORE_DEMOTION {
                    worker.demote();
                }
            } else if replaced < self.tasks.len() {
                (worker.is_replaced, replaced) = (true, replaced + 1);
            }
        }
        replaced
    }
}

impl Worker {
    fn current() -> Self {
        Self {
            id: thread::current().id(),
            #[cfg(target_os = "linux")]
            system_id: rustix::thread::gettid(),
            is_busy: false,
            is_replaced: false,
            turns: TURNS.with(|turns| turns.get_or_init(Arc::default).clone()),
            turns_seen: 0,
            overruns: 0,
        }
    }

    fn awaits_demotion(&self) -> bool {
        self.is_replaced && self.overruns < OVERRUNS_BEFORE_DEMOTION
    }

    /// Only Linux gives each thread a priority of its own. If it refuses, nothing is lost.
    fn demote(&self) {
        #[cfg(target_os = "linux")]
        {
            let niceness = crate::limits::OVERRUN_NICENESS;
            _ = rustix::process::setpriority_process(Some(self.system_id), niceness);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_task_that_never_finishes_starves_no_other() {
        let pool = Pool::start("test", 1, 1 << 20).unwrap();
        let (sender, receiver) = mpsc::channel();
        let busy = sender.clone();
        pool.submit(move || busy.send("busy").is_ok());
        pool.submit(move || sender.send("brief").is_err());
        assert!(receiver.iter().any(|name| name == "brief"));
    }

    #[test]
    fn turns_that_never_end_keep_no_task_from_a_thread_and_their_stand_ins_are_not_kept() {
        let pool = Pool::with_stand_ins("test", 2, 1 << 20).unwrap();
        let (gate, (sender, receiver)) = (Arc::new(Mutex::new(())), mpsc::channel());
        let shut = gate.lock();
        for _ in 0..10 {
            let (gate, sender, mut turns) = (gate.clone(), sender.clone(), 0);
            pool.submit(move || {
                drop(gate.lock());
                turns += 1;
                turns < 3 || sender.send("stuck").is_err()
            });
        }

        pool.submit(move || sender.send("brief").is_err());
        let timeout = std::time::Duration::from_secs(60);
        assert_eq!(receiver.recv_timeout(timeout), Ok("brief"));
        drop(shut);
        assert_eq!(receiver.iter().count(), 10);
        while pool.0.lock().workers.len() != 2 {
            thread::yield_now();
        }
    }
}
