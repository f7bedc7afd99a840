//! Moves a shard to another thread when a world's turn overruns on it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, Thread, ThreadId};

use parking_lot::Mutex;
use reprise_types::Moment;

use super::shard::Shard;
use crate::limits::SHARD_OVERRUN;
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
    /// The shard, and when the turn will have overrun.
    shard: Mutex<Option<(Box<Shard>, Moment)>>,
    watchdog: Arc<Watchdog>,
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
            shard: Mutex::default(),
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

impl Stand {
    /// Takes a turn, and returns the shard unless another thread has it by then.
    pub(super) fn set_down(&self, shard: Box<Shard>, turn: impl FnOnce()) -> Option<Box<Shard>> {
        let limit = clock::steady() + shard.overrun;
        *self.shard.lock() = Some((shard, limit));
        self.watchdog.note_turn();
        turn();
        self.shard.lock().take().map(|(shard, _)| shard)
    }

    /// Takes the shard away if its turn has overrun. Otherwise it returns when a turn that is under way will have.
    fn relieve(&self, now: Moment) -> Option<Moment> {
        let mut held = self.shard.lock();
        let Some((shard, _)) = held.take_if(|(_, limit)| *limit <= now) else {
            return held.as_ref().map(|&(_, limit)| limit);
        };
        // The lock keeps the thread in this task until it has been marked.
        shard.threads().set_aside(self.thread);
        drop(held);
        shard.start();
        None
    }
}
