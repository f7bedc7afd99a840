//! The nemesis: it deals faults to a local cluster, one episode after another.
//!
//! After each it mends everything and waits until every copy of every world has caught up. That is
//! both the test of liveness and what keeps it inside the fault model, in which only one copy at a
//! time has lost anything.

mod directory;
mod episodes;
mod folders;
mod keeper;
mod lives;
mod machines;
mod network;
mod nodes;
mod proxy;
mod upheavals;

use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_harness::wait_for;

use crate::http::{Http, PATIENCE};
use crate::limits::{PROGRESS, RECOVERY};
use crate::record::{Note, Role, Time, now};
use episodes::EPISODES;
pub(crate) use keeper::Keeper;
use lives::LIVES;
pub(crate) use lives::SABOTAGE;
use machines::MACHINES;
pub(crate) use network::{Links, Network};
pub(crate) use nodes::Nodes;
use upheavals::UPHEAVALS;

const FOUNDERS: usize = 3;
/// With those that join them.
const FLEET: usize = 6;

pub(crate) struct Nemesis<'a> {
    nodes: Nodes,
    worlds: Vec<Http>,
    module: &'a [u8],
    random: ChaCha8Rng,
    episode: &'static str,
    /// When the last fault was mended.
    pub mended: Time,
    /// If the world under test is the ledger.
    pub keeper: Option<Arc<Keeper>>,
}

impl<'a> Nemesis<'a> {
    pub(crate) fn new(nodes: Nodes, worlds: &[String], module: &'a [u8], seed: u64) -> Self {
        let http = |world: &String| Http::new(&nodes.target, world, PATIENCE);
        Self {
            worlds: worlds.iter().map(http).collect(),
            nodes,
            module,
            random: ChaCha8Rng::seed_from_u64(seed),
            episode: "",
            mended: now(),
            keeper: None,
        }
    }

    /// Deals episodes whose names contain `only` from a shuffled deck, so that none is left to
    /// chance. It stops early if the cluster does not recover, since a further fault might be unfair.
    pub(crate) fn rage(&mut self, duration: Duration, only: &str) -> Result<()> {
        let started = Instant::now();
        let mut dealer = self.random.clone();
        let episodes = if self.keeper.is_some() {
            LIVES
        } else if self.nodes.target.is_fleet {
            UPHEAVALS
        } else {
            EPISODES
        };
        let more = MACHINES.iter().filter(|_| self.nodes.target.twin.is_some());
        let mut deck = Vec::from_iter(episodes.iter().chain(more));
        deck.retain(|it| it.0.contains(only));
        // Only a build with debug assertions has a poison input.
        deck.retain(|it| !it.0.starts_with("rewind") || cfg!(debug_assertions));
        anyhow::ensure!(!deck.is_empty(), "no episode's name contains `{only}`");
        loop {
            deck.shuffle(&mut dealer);
            for (name, episode) in &deck {
                // What one episode draws depends on timing, and must not change the next.
                self.random = ChaCha8Rng::from_rng(&mut dealer);
                self.hold(200..1000);
                println!("{:8.3} s  {name}", now() as f64 / 1e6);
                self.episode = name;
                self.nodes.recorder.note(Note::Episode((*name).into()));
                episode(self)?;
                let has_recovered =
                    self.recover()? && (self.keeper.is_none() || self.audit().is_some());
                if !has_recovered || started.elapsed() > duration {
                    return Ok(());
                }
            }
        }
    }

    /// Ends the nodes, and the record of faults.
    pub(crate) fn finish(mut self) -> Result<()> {
        self.nodes.kill(&Vec::from_iter(0..self.nodes.count()))
    }

    /// Mends everything, and returns whether every copy then caught up, and every node was ready.
    fn recover(&mut self) -> Result<bool> {
        self.nodes.network.heal()?;
        (0..self.nodes.count()).try_for_each(|node| self.nodes.revive(node))?;
        self.mended = now();
        let directory = self.nodes.target.is_fleet.then(|| self.directory());
        let last = self.worlds.last().map(|it| it.name().to_owned());
        let came = self.await_each("every copy to catch up after", RECOVERY, |world| {
            directory
                .as_ref()
                .is_none_or(|it| it.is_at_rest())
                .then_some(())?;
            let position = world.forget(rand::random_range(0..world.nodes()), 0)?;
            let is_whole = || world.is_whole_at(position).then_some(());
            wait_for("the copies", PATIENCE, is_whole).ok()?;
            // This is about whole nodes, so it is asked once, at the end.
            (Some(world.name()) != last.as_deref() || world.are_all_ready()).then_some(())
        });
        self.nodes.bury_the_dead()?;
        Ok(came)
    }

    /// Two sound copies can talk, so every world must commit, and then the fault lasts a while.
    fn endure(&mut self, faulty: usize) {
        self.await_commits(faulty);
        // Now and then, for long enough that the node's players are taken to have left.
        let is_long = self.random.random_ratio(1, 10);
        self.hold(if is_long { 5000..8000 } else { 0..1500 });
    }

    /// The worlds are asked side by side, so that the time spent on asking one is not counted against the next.
    fn await_commits(&mut self, faulty: usize) -> bool {
        let count = self.nodes.count();
        let sound: Vec<_> = (1..count).map(|step| (faulty + step) % count).collect();
        let commits = |world: &Http| {
            let attempt = || sound.iter().find_map(|node| world.forget(*node, 0));
            wait_for("a commit", PROGRESS, attempt).is_ok()
        };
        self.await_worlds("a commit during", PROGRESS, |worlds| {
            thread::scope(|scope| {
                let asking = Vec::from_iter(worlds.iter().map(|it| scope.spawn(|| commits(it))));
                (asking.into_iter()).all(|it| it.join().expect("no attempt panics"))
            })
        })
    }

    fn await_each(
        &mut self,
        what: &str,
        limit: Duration,
        attempt: impl Fn(&Http) -> Option<()>,
    ) -> bool {
        let started = Instant::now();
        let left = || limit.saturating_sub(started.elapsed());
        self.await_worlds(what, limit, |worlds| {
            (worlds.iter()).all(|world| wait_for(what, left(), || attempt(world)).is_ok())
        })
    }

    /// Records whether `wait` succeeded within the limit.
    fn await_worlds(
        &mut self,
        what: &str,
        limit: Duration,
        wait: impl FnOnce(&[Http]) -> bool,
    ) -> bool {
        let (since, started) = (now(), Instant::now());
        // An attempt that began in time may have ended too late.
        let came = wait(&self.worlds) && started.elapsed() <= limit;
        let what = format!("{what}: {}", self.episode);
        self.nodes.recorder.awaited(what, since, came);
        came
    }

    fn hold(&mut self, milliseconds: Range<u64>) {
        thread::sleep(Duration::from_millis(
            self.random.random_range(milliseconds),
        ));
    }

    fn any_node(&mut self) -> usize {
        self.random.random_range(0..self.nodes.count())
    }

    fn any_world(&mut self) -> Http {
        self.worlds
            .choose(&mut self.random)
            .expect("there are worlds")
            .clone()
    }

    /// The primary of some world.
    fn primary(&mut self) -> usize {
        let (world, fallback) = (self.any_world(), self.any_node());
        let is_primary = |node: &usize| {
            world
                .status(*node)
                .is_some_and(|it| it.0.role == Role::Primary)
        };
        (0..world.nodes()).find(is_primary).unwrap_or(fallback)
    }

    /// More often than not, a primary.
    fn victim(&mut self) -> usize {
        if self.random.random() {
            self.primary()
        } else {
            self.any_node()
        }
    }
}

fn others(node: usize) -> [usize; 2] {
    [(node + 1) % FOUNDERS, (node + 2) % FOUNDERS]
}
