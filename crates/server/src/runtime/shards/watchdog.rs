//! Moves a shard to another thread when a world's turn overruns on it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, Thread, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use reprise_os::clock::ThreadClock;
use reprise_types::Moment;

use super::shard::Shard;
use crate::limits::{LONGEST_SHARD_WAIT, SHARD_OVERRUN};
use crate::runtime::clock;

#[derive(Default)]
pub(super) struct Watchdog {
    stands: Mutex<Vec<Weak<Stand>>>,
    /// Whether a turn has begun since the last look. If not, the watchdog sleeps until one does.
    has_news: AtomicBool,
    is_parked: AtomicBool,
    thread: OnceLock<Thread>,
}

/// Where one thread sets its shard down.
pub(super) struct Stand {
    thread: ThreadId,
    clock: ThreadClock,
    held: Mutex<Option<Held>>,
    watchdog: Arc<Watchdog>,
}

/// A shard whose thread is taking a turn.
struct Held {
    shard: Box<Shard>,
    began_at: Moment,
    /// The thread's own clock when the watchdog first saw the turn.
    had_run: Option<Duration>,
}

impl Watchdog {
    pub(super) fn start() -> io::Result<Arc<Self>> {
        let watchdog = Arc::new(Self::default());
        let (own, builder) = (watchdog.clone(), thread::Builder::new());
        let spawned = (builder.name("watchdog".to_owned())).spawn(move || own.watch())?;
        watchdog.thread.get_or_init(|| spawned.thread().clone());
        Ok(watchdog)
    }

    /// Makes a stand for the present thread.
    pub(super) fn stand(self: &Arc<Self>) -> Arc<Stand> {
        let stand = Arc::new(Stand {
            thread: thread::current().id(),
            clock: ThreadClock::current(),
            held: Mutex::default(),
            watchdog: self.clone(),
        });
        let mut stands = self.stands.lock();
        stands.retain(|it| it.strong_count() > 0);
        stands.push(Arc::downgrade(&stand));
        stand
    }

    fn watch(&self) {
        loop {
            let had_news = self.has_news.swap(false, SeqCst);
            let stands = Vec::from_iter(self.stands.lock().iter().filter_map(Weak::upgrade));
            let now = clock::steady();
            match stands.iter().filter_map(|it| it.relieve(now)).min() {
                Some(next) => thread::sleep(next.since(now)),
                None if had_news => thread::sleep(SHARD_OVERRUN),
                None => {
                    self.is_parked.store(true, SeqCst);
                    if !self.has_news.load(SeqCst) {
                        thread::park();
                    }
                    self.is_parked.store(false, SeqCst);
                }
            }
        }
    }

    fn note_turn(&self) {
        if !self.has_news.swap(true, SeqCst) && self.is_parked.load(SeqCst) {
            self.thread.get().inspect(|it| it.unpark());
        }
    }
}

impl Held {
    /// The earliest that the turn can have overrun.
    fn limit(&mut self, clock: &ThreadClock, now: Moment) -> Moment {
        let overrun = self.shard.overrun;
        let Some(has_run) = self.shard.excuses_waiting().then(|| clock.read()).flatten() else {
            return self.began_at + overrun;
        };
        let used = has_run.saturating_sub(*self.had_run.get_or_insert(has_run));
        (now + overrun.saturating_sub(used)).min(self.began_at + LONGEST_SHARD_WAIT)
    }
}

impl Stand {
    /// Takes a turn, and returns the shard unless another thread has it by then.
    pub(super) fn set_down(&self, shard: Box<Shard>, turn: impl FnOnce()) -> Option<Box<Shard>> {
        *self.held.lock() = Some(Held {
            shard,
            began_at: clock::steady(),
            had_run: None,
        });
        self.watchdog.note_turn();
        turn();
        self.held.lock().take().map(|it| it.shard)
    }

    /// Takes the shard away if its turn has overrun. Otherwise it returns when a turn that is under way will have.
    fn relieve(&self, now: Moment) -> Option<Moment> {
        let mut held = self.held.lock();
        let limit = held.as_mut()?.limit(&self.clock, now);
        let Some(Held { shard, .. }) = held.take_if(|_| limit <= now) else {
            return Some(limit);
        };
        // The lock keeps the thread in this task until it has been marked.
        shard.threads().set_aside(self.thread);
        drop(held);
        shard.start();
        None
    }
}
