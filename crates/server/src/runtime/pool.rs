//! A few threads that share tasks. The one that slept last wakes first, so that a lone busy world
//! stays on one thread and keeps its caches. All but one start only when a task would otherwise wait, and
//! end when they have long had none.
//!
//! No price can bound a turn's real time. So in a pool [with stand-ins](Pool::with_stand_ins), a thread
//! whose turn overruns while tasks wait is replaced, and ends with that turn. There is then at most
//! one extra thread for each task.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, mpsc};
use std::thread::{self, Thread, ThreadId};

use parking_lot::Mutex;
use reprise_metrics::Histogram;
use reprise_types::Moment;

use crate::limits::{IDLE_THREAD_LIFETIME, OVERRUN, OVERRUNS_BEFORE_DEMOTION, PAUSES_PER_POLL};
use crate::runtime::{clock, cores};

/// Returns whether it wants another turn, after the tasks that are waiting.
pub(crate) type Task = Box<dyn FnMut() -> bool + Send>;

/// Starts the threads that pools come to need. A new thread inherits the priority of the one that starts it,
/// so this cannot be left to whoever has a task, who may have been demoted.
static STARTER: LazyLock<mpsc::Sender<Pool>> = LazyLock::new(|| {
    let (sender, pools) = mpsc::channel::<Pool>();
    thread::spawn(move || {
        for pool in pools {
            if pool.waiting() > 0 && !pool.add_thread().unwrap_or(false) {
                pool.wake_watcher();
            }
        }
    });
    sender
});

thread_local! {
    /// The turns that this thread has begun, if it is a pool's.
    static TURNS: OnceCell<Arc<AtomicU64>> = const { OnceCell::new() };
}

#[derive(Clone, Default)]
pub(crate) struct Pool(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    name: &'static str,
    stack_bytes: usize,
    /// The most threads that it has, not counting those that have been replaced.
    width: usize,
    /// How many it has, with those that are starting.
    threads: usize,
    /// Each with when it came.
    tasks: VecDeque<(Moment, Task)>,
    waits: Histogram,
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
    pub(crate) fn start(name: &'static str, width: usize, stack_bytes: usize) -> io::Result<Self> {
        let pool = Self(Arc::new(Mutex::new(State {
            name,
            stack_bytes,
            width,
            ..State::default()
        })));
        LazyLock::force(&STARTER);
        pool.add_thread().map(|_| pool)
    }

    /// A pool in which no task keeps another from a thread.
    pub(crate) fn with_stand_ins(
        name: &'static str,
        threads: usize,
        stack_bytes: usize,
    ) -> io::Result<Self> {
        let pool = Self::start(name, threads, stack_bytes)?;
        let (watched, builder) = (pool.clone(), thread::Builder::new());
        let watch = move || watched.watch();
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

    pub(crate) fn add_waits_to(&self, sum: &Histogram) {
        sum.absorb(&self.0.lock().waits);
    }

    /// A task that keeps its thread on purpose says this as each of its short turns begins.
    pub(crate) fn note_turn() {
        TURNS.with(|turns| turns.get().map(|turns| turns.fetch_add(1, Relaxed)));
    }

    pub(crate) fn push(&self, task: Task) {
        let now = clock::steady();
        let mut state = self.0.lock();
        state.tasks.push_back((now, task));
        let (sleeper, has_room) = (state.asleep.pop(), state.threads < state.width);
        drop(state);
        match sleeper {
            Some(thread) => thread.unpark(),
            None if has_room => _ = STARTER.send(self.clone()),
            None => self.wake_watcher(),
        }
    }

    /// Counts a thread as replaced, because its task has overrun and left the rest of its work to another.
    pub(crate) fn set_aside(&self, thread: ThreadId) {
        let mut state = self.0.lock();
        let worker = state.workers.iter_mut().find(|it| it.id == thread);
        if worker.is_some_and(|it| !std::mem::replace(&mut it.is_replaced, true)) {
            state.threads -= 1;
        }
        drop(state);
        self.wake_watcher();
    }

    fn wake_watcher(&self) {
        let watcher = self.0.lock().watcher.clone();
        watcher.inspect(|thread| thread.unpark());
    }

    /// Returns whether there was room for one.
    fn add_thread(&self) -> io::Result<bool> {
        let mut state = self.0.lock();
        if state.threads >= state.width {
            return Ok(false);
        }
        state.threads += 1;
        let (pool, builder) = (self.clone(), thread::Builder::new());
        let builder = builder
            .name(state.name.to_owned())
            .stack_size(state.stack_bytes);
        drop(state);
        let spawned = crate::spawn_detached(builder, move || pool.work());
        spawned
            .map(|()| true)
            .inspect_err(|_| self.0.lock().threads -= 1)
    }

    fn work(&self) {
        cores::leave_reserved_cores();
        let me = thread::current();
        self.0.lock().workers.push(Worker::current());
        let (mut unfinished, mut idle_since) = (None, None);
        loop {
            let mut state = self.0.lock();
            let place = state.workers.iter().position(|it| it.id == me.id());
            let place = place.expect("only a worker takes itself off the list");
            // Parking may end for no reason, which leaves this thread on the list.
            state.asleep.retain(|thread| thread.id() != me.id());
            if !state.may_go_on(place) {
                state.workers.swap_remove(place);
                drop(state);
                return unfinished.into_iter().for_each(|task| self.push(task));
            }

            let now = clock::steady();
            state.tasks.extend(unfinished.take().map(|it| (now, it)));
            state.workers[place].is_busy = !state.tasks.is_empty();
            if let Some((came_at, mut task)) = state.tasks.pop_front() {
                state.waits.record(now.since(came_at));
                Self::note_turn();
                drop(state);
                (unfinished, idle_since) = (task().then_some(task), None);
                continue;
            }

            if state.threads > 1 && now >= *idle_since.get_or_insert(now) + IDLE_THREAD_LIFETIME {
                state.threads -= 1;
                return drop(state.workers.swap_remove(place));
            }
            state.asleep.push(me.clone());
            drop(state);
            thread::park_timeout(IDLE_THREAD_LIFETIME);
        }
    }

    fn watch(&self) {
        loop {
            let mut state = self.0.lock();
            state.replace_overrunning();
            let waiting = state.tasks.len();
            let is_calm = waiting == 0 && !state.workers.iter().any(Worker::awaits_demotion);
            let wanted = if state.asleep.is_empty() { waiting } else { 0 };
            drop(state);

            // One that cannot be started, as when the system is short of memory, is tried again.
            (0..wanted).find(|_| !self.add_thread().unwrap_or(false));
            match is_calm {
                true => thread::park(),
                false => thread::sleep(OVERRUN),
            }
        }
    }
}

/// Polls a flag until it is set, for a task that keeps its thread.
pub(crate) fn spin(flag: &AtomicBool, until: Moment) {
    while !flag.load(Relaxed) && clock::steady() < until {
        Pool::note_turn();
        pause();
    }
}

/// Waits for a moment between two polls, in a way that leaves the physical core to its other hardware thread.
pub(crate) fn pause() {
    (0..PAUSES_PER_POLL).for_each(|_| std::hint::spin_loop());
}

impl State {
    /// A thread that was replaced is taken back if there is room for it, unless it has lost its priority.
    fn may_go_on(&mut self, place: usize) -> bool {
        let worker = &mut self.workers[place];
        if worker.awaits_demotion() && self.threads < self.width {
            (worker.is_replaced, worker.overruns) = (false, 0);
            self.threads += 1;
        }
        !worker.is_replaced
    }

    fn replace_overrunning(&mut self) {
        for worker in &mut self.workers {
            let turns = worker.turns.load(Relaxed);
            let has_moved = std::mem::replace(&mut worker.turns_seen, turns) != turns;
            if worker.overruns >= OVERRUNS_BEFORE_DEMOTION {
                continue;
            }
            if has_moved || !worker.is_busy {
                worker.overruns = 0;
            } else if worker.is_replaced {
                worker.overruns += 1;
                if worker.overruns == OVERRUNS_BEFORE_DEMOTION {
                    worker.demote();
                }
            } else if self.threads + self.tasks.len() > self.width + self.asleep.len() {
                (worker.is_replaced, self.threads) = (true, self.threads - 1);
            }
        }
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
    fn threads_start_only_for_tasks_that_would_wait_and_end_when_they_are_idle() {
        let pool = Pool::start("test", 4, 1 << 20).unwrap();
        assert_eq!(pool.0.lock().threads, 1);

        let all_running = Arc::new(std::sync::Barrier::new(5));
        for barrier in std::iter::repeat_n(all_running.clone(), 4) {
            pool.submit(move || {
                barrier.wait();
                false
            });
        }
        all_running.wait();
        while pool.0.lock().workers.len() != 1 {
            thread::sleep(OVERRUN);
        }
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
        while pool.0.lock().workers.len() > 2 {
            thread::yield_now();
        }
    }
}
