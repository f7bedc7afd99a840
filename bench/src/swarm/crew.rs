//! Threads that have a core each, and share the bots of many worlds between them.
//!
//! A fleet has hundreds of worlds. With a sleeping thread for each, a node's `send` would pay for waking it, as it
//! would not for a player on another machine.

use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::{Context, Result};

use super::worker::{POLL_GAP, spin_until};
use crate::clock;

/// Takes one turn without waiting, and says whether there are more to take.
type Task = Box<dyn FnMut() -> bool + Send>;

/// Its threads end once it has been dropped and their tasks are over.
pub(crate) struct Crew {
    /// For each thread, how many bots it has been given.
    threads: Mutex<Vec<(usize, Sender<Task>)>>,
}

impl Crew {
    pub(crate) fn start(cores: &[usize]) -> Result<Self> {
        let start = |&core: &usize| {
            let (sender, arrivals) = mpsc::channel();
            let thread = std::thread::Builder::new().name("bots".to_owned());
            thread.spawn(move || work(core, &arrivals))?;
            Ok((0, sender))
        };
        let threads = cores.iter().map(start).collect::<Result<_>>()?;
        Ok(Self {
            threads: Mutex::new(threads),
        })
    }

    /// Gives a task to the thread with the fewest bots.
    pub(super) fn assign(&self, bots: usize, task: Task) -> Result<()> {
        let mut threads = self.threads.lock().expect("no holder panics");
        let lightest = threads.iter_mut().min_by_key(|(bots, _)| *bots);
        let (load, sender) = lightest.context("the players have no core")?;
        *load += bots;
        sender.send(task).ok().context("a thread of bots has ended")
    }
}

fn work(core: usize, arrivals: &Receiver<Task>) -> Result<()> {
    reprise_harness::keep_to_cores(&[core])?;
    while let Ok(first) = arrivals.recv() {
        let mut tasks = vec![first];
        while !tasks.is_empty() {
            let began = clock::now();
            tasks.extend(arrivals.try_iter());
            tasks.retain_mut(|task| task());
            // The threads that let players in and check worlds have only these cores too.
            std::thread::yield_now();
            spin_until(began + POLL_GAP);
        }
    }
    Ok(())
}
