//! Thousands of clients on a few threads, each with the real client's core and its own WebSocket.

mod alarm;
mod crew;
mod door;
mod frames;
mod greeting;
mod notebook;
mod socket;
mod wire;
mod worker;

use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use reprise_client::{Core, Event};
use reprise_harness::{MachineTime, Usage};
use reprise_types::{Bytes, Moment};

use crate::meter::GeneratorUsage;
use crate::venue::Venue;
pub(crate) use crew::Crew;
pub(crate) use door::{Door, Secured};
pub(crate) use greeting::greet;
use notebook::Notebook;
pub(crate) use wire::WireUsage;
use worker::Worker;

/// How long calls have to settle once the bots have stopped making them.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);

/// What decides a client's calls, and writes down what comes of them.
pub(crate) trait Bot: Send + 'static {
    /// What the bots of one thread write in.
    type Notes: Default + Send + 'static;

    /// When it next wants to join or to act.
    fn due(&self) -> Option<Moment>;

    /// Makes a client, when it is due and has none.
    fn join(&mut self, now: Moment) -> Core;

    /// Does one thing that is due.
    fn act(&mut self, core: &mut Core, now: Moment);

    /// Sees each frame before its client does, and may spare it some of the work.
    fn screen(&self, frame: &[u8]) -> Bytes {
        Bytes::copy_from_slice(frame)
    }

    /// Is offered each frame before that. If it does all that the frame calls for, its client never sees it.
    fn absorb(&mut self, _frame: &[u8], _notes: &mut Self::Notes) -> bool {
        false
    }

    /// Whether its thread should nap while it is busy, in place of being woken for each frame.
    fn naps(&self) -> bool {
        false
    }

    /// Hears from its client. After `Closed` it has none.
    fn observe(&mut self, event: Event, core: &mut Core, notes: &mut Self::Notes, now: Moment);

    /// Whether all its calls are settled.
    fn is_settled(&self) -> bool;
}

/// Bots at play. They are stopped when this is dropped.
pub(crate) struct Swarm<B: Bot> {
    control: Arc<Control>,
    notes: Vec<Arc<Mutex<Notebook<B::Notes>>>>,
    /// How each worker ended, once it has.
    endings: Vec<Receiver<Result<()>>>,
    bots: PhantomData<B>,
}

/// Where one share of a swarm's bots is played.
#[derive(Clone, Copy)]
pub(crate) enum Seating<'a> {
    /// On a thread of its own, which may have a core of its own.
    Thread(Option<usize>),
    Crew(&'a Crew),
}

#[derive(Default)]
struct Control {
    /// Bots make no more calls, and leave when theirs are settled.
    is_draining: AtomicBool,
    /// Bots leave at once.
    is_stopped: AtomicBool,
    bytes_received: AtomicU64,
    frames_received: AtomicU64,
    wire: Mutex<WireUsage>,
}

impl<B: Bot> Swarm<B> {
    pub(crate) fn start(venue: &Venue, bots: impl IntoIterator<Item = B>) -> Result<Self> {
        Self::start_at(
            &Door::of(venue)?,
            &vec![Seating::Thread(None); venue.threads],
            bots,
        )
    }

    /// The bots are dealt out evenly among the `threads`.
    pub(crate) fn start_at(
        door: &Door,
        threads: &[Seating<'_>],
        bots: impl IntoIterator<Item = B>,
    ) -> Result<Self> {
        let mut shares: Vec<Vec<B>> = threads.iter().map(|_| Vec::new()).collect();
        for (number, bot) in bots.into_iter().enumerate() {
            shares[number % threads.len()].push(bot);
        }

        let mut swarm = Self {
            control: Arc::default(),
            notes: Vec::new(),
            endings: Vec::new(),
            bots: PhantomData,
        };
        for (bots, &seating) in shares.into_iter().zip(threads) {
            let count = bots.len();
            let mut worker = Worker::new(bots, door.clone(), swarm.control.clone())?;
            let notes = Arc::<Mutex<Notebook<B::Notes>>>::default();
            swarm.notes.push(notes.clone());
            let (ended, ending) = mpsc::channel();
            swarm.endings.push(ending);
            match seating {
                Seating::Thread(core) => {
                    let thread = std::thread::Builder::new().name("bots".to_owned());
                    thread.spawn(move || ended.send(worker.run(core, &notes)))?;
                }
                Seating::Crew(crew) => {
                    let mut events = worker::events();
                    let task = move || match worker.glance(&mut events, &notes) {
                        Ok(true) => true,
                        end => {
                            _ = ended.send(end.map(drop));
                            false
                        }
                    };
                    crew.assign(count, Box::new(task))?;
                }
            }
        }
        Ok(swarm)
    }

    /// What it has received so far, and what its process and its machine have used.
    pub(crate) fn usage(&self) -> Result<GeneratorUsage> {
        Ok(GeneratorUsage {
            cpu: Usage::of(std::process::id())?.cpu,
            bytes_received: self.control.bytes_received.load(Ordering::Relaxed),
            frames_received: self.control.frames_received.load(Ordering::Relaxed),
            wire: *self.control.wire.lock().expect("nothing panics with it"),
            machine: MachineTime::now()?,
        })
    }

    /// What each thread has written since this was last called.
    pub(crate) fn take_notes(&self) -> Vec<B::Notes> {
        let notes = self.notes.iter().filter_map(|notes| notes.lock().ok());
        notes.flat_map(|mut notes| notes.tear_out()).collect()
    }

    /// Lets calls settle, has every bot leave, and returns the rest of the notes.
    pub(crate) fn finish(mut self) -> Result<Vec<B::Notes>> {
        self.control.is_draining.store(true, Ordering::Relaxed);
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        for ending in self.endings.drain(..) {
            match ending.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(result) => result?,
                Err(RecvTimeoutError::Disconnected) => bail!("a bot panicked"),
                Err(RecvTimeoutError::Timeout) => {
                    bail!("waited {DRAIN_TIMEOUT:?} for the last calls to settle")
                }
            }
        }
        Ok(self.take_notes())
    }
}

impl<B: Bot> Drop for Swarm<B> {
    fn drop(&mut self) {
        self.control.is_stopped.store(true, Ordering::Relaxed);
    }
}
