//! The workers, which take the routine events and turns of steady, played worlds, several at the same time.
//! A node has none unless its [tuning](reprise_actor::Tuning::replicator_workers) asks for them.
//!
//! Such an event is posted as [`Mail`] to its world's worker. Once in a poll the replicator *forks*: each worker opens
//! its mail and gives its copies their turns, while all share a view of the node that none can change. It then *joins*
//! them, and takes their records, requests and effects in the order of the workers. So a node still has one log, one
//! life and one frame for each peer, and what it sends does not depend on which thread ran which worker.
//!
//! Nothing overtakes mail. Before any other event changes a copy that has mail, or the link that the mail came by,
//! the workers [open it](Replicator::open_mail). `journal/decisions/replicator-for-each-shard.md` has the reasons.

use std::mem;
use std::sync::{Mutex, PoisonError};

use reprise_actor::{Effect, Now};
use reprise_types::WorldId;
use reprise_types::probe::{planted, reached};
use rustc_hash::FxHashSet;

use super::Replicator;
use super::copies::Partition;
use super::dispatch::{Dispatcher, Followup, Mail};
use super::turn_queue::Share;
use crate::host::Host;
use crate::host::requests::{HostView, Requests};
use crate::host::shard::ShardState;
use crate::limits::MAX_UNFLUSHED_BYTES;

/// How a shell lends the replicator more threads.
pub trait Threads: Send {
    /// Calls `work` on this thread, and meanwhile on up to `helpers` others. Returns once every call has.
    fn run(&mut self, helpers: usize, work: &(dyn Fn() + Sync));
}

pub(super) struct Workers {
    all: Vec<Worker>,
    /// Without any, the workers run one after another.
    threads: Option<Box<dyn Threads>>,
    /// The worlds whose last turns found them steady and played.
    worlds: FxHashSet<WorldId>,
}

/// Its alignment keeps two threads off one cache line.
#[repr(align(128))]
struct Worker {
    mail: Vec<(WorldId, Mail)>,
    /// The worlds that need a turn. It may have repeats.
    due: Vec<WorldId>,
    shard: ShardState,
    requests: Requests,
    effects: Vec<Effect>,
    followups: Vec<(WorldId, Followup)>,
}

/// What all the workers see in one fork.
struct Fork<'a> {
    host: &'a Host,
    shard: &'a ShardState,
    now: Now,
    workers: usize,
    /// Whether they give turns too. If so, it says which worlds wait for a turn from the replicator itself.
    turns: Option<&'a (dyn Fn(WorldId) -> bool + Sync)>,
}

impl Workers {
    pub(super) fn new(count: usize, shard: &mut ShardState) -> Self {
        let worker = |_| Worker {
            mail: Vec::new(),
            due: Vec::new(),
            shard: shard.fork(),
            requests: Vec::new(),
            effects: Vec::new(),
            followups: Vec::new(),
        };
        Self {
            all: (0..count).map(worker).collect(),
            threads: None,
            worlds: FxHashSet::default(),
        }
    }

    pub(super) fn has(&self, world: WorldId) -> bool {
        self.worlds.contains(&world)
    }

    pub(super) fn set_has(&mut self, world: WorldId, has: bool) {
        match has && !self.all.is_empty() {
            true => self.worlds.insert(world),
            false => self.worlds.remove(&world),
        };
    }

    pub(super) fn are_idle(&self) -> bool {
        !self.all.iter().any(Worker::has_work)
    }
}

/// Does each task, on so many more threads if there are any. A thread takes the next as it finishes the last, so one
/// that is slow to wake holds up nothing.
fn share_out<T: Send>(
    threads: &mut Option<Box<dyn Threads>>,
    helpers: usize,
    tasks: impl Iterator<Item = T> + Send,
    work: impl Fn(T) + Sync,
) {
    let Some(threads) = threads.as_mut().filter(|_| helpers > 0) else {
        return tasks.for_each(work);
    };
    let tasks = Mutex::new(tasks);
    let next = || tasks.lock().unwrap_or_else(PoisonError::into_inner).next();
    threads.run(helpers, &|| std::iter::from_fn(next).for_each(&work));
}

impl Worker {
    fn has_work(&self) -> bool {
        !self.mail.is_empty() || !self.due.is_empty()
    }

    fn run(&mut self, copies: &mut Partition, fork: &Fork<'_>) {
        self.shard.follow(fork.shard);
        let mut dispatcher = Dispatcher {
            copies,
            host: HostView::shared(fork.host, &mut self.requests),
            shard: &mut self.shard,
            now: fork.now,
            effects: &mut self.effects,
            followups: &mut self.followups,
        };
        // No worker sees what the others add to the log, so each keeps to a part of the room that is left.
        let room = MAX_UNFLUSHED_BYTES.saturating_sub(fork.shard.writes.unflushed_bytes());
        let has_room = |it: &Dispatcher<'_>| it.shard.writes.unissued_bytes() < room / fork.workers;

        let mut returned = FxHashSet::default();
        for (world, mail) in self.mail.drain(..) {
            // Once one event has been returned, so are the world's later ones, or they would overtake it.
            let opened = match !returned.contains(&world) && has_room(&dispatcher) {
                true => dispatcher.open(world, mail),
                false => Err(mail),
            };
            match opened {
                Ok(needs_turn) => self.due.extend(needs_turn.then_some(world)),
                Err(mail) => {
                    reached("node: a worker returns mail");
                    returned.insert(world);
                    dispatcher.followups.push((world, Followup::Returned(mail)));
                }
            }
        }

        let Some(is_woken) = fork.turns else {
            return;
        };
        let mut share = Share::of_worker(&fork.host.process.config.tuning, fork.workers);
        self.due.sort_unstable();
        self.due.dedup();
        for world in self.due.drain(..) {
            let is_free = !returned.contains(&world) && !is_woken(world);
            if is_free && share.has_room() && has_room(&dispatcher) {
                reached("node: a worker gives a turn");
                let is_review = dispatcher.give_turn(world, true);
                share.spend_on_worker(is_review, dispatcher.host.kept_requests());
            } else {
                (dispatcher.followups).push((world, Followup::Returned(Mail::Wake)));
            }
        }
    }
}

impl Replicator {
    /// Lets its workers run at the same time.
    pub fn set_threads(&mut self, threads: Box<dyn Threads>) {
        self.workers.threads = Some(threads);
    }

    /// Gives a routine event to its world's worker, or to the copy at once if no worker has it.
    pub(super) fn post(&mut self, world: WorldId, mail: Mail, now: Now, effects: &mut Vec<Effect>) {
        if !self.workers.has(world) {
            return self.open(world, mail, now, effects);
        }
        self.copies.with_mail.insert(world);
        let worker = &mut self.workers.all[self.copies.worker_of(world)];
        worker.mail.push((world, mail));
    }

    /// Has the workers open all their mail. The turns that follow from it wait for the poll.
    pub(super) fn open_mail(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if !self.copies.with_mail.is_empty() {
            self.fork_and_join(false, now, effects);
        }
    }

    /// The same, before an event that can change only this world's copy.
    pub(super) fn open_mail_before(&mut self, world: WorldId, now: Now, effects: &mut Vec<Effect>) {
        if self.copies.with_mail.contains(&world) && !planted("event-overtakes-mail") {
            reached("node: an event waits for a worker's mail");
            self.open_mail(now, effects);
        }
    }

    /// Has the workers open their mail, and give a turn to each of their copies that has had only routine events.
    pub(super) fn run_workers(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let Workers { all, worlds, .. } = &mut self.workers;
        for world in self.routine.extract_if(.., |it| worlds.contains(it)) {
            all[self.copies.worker_of(world)].due.push(world);
        }
        if !self.workers.are_idle() {
            self.fork_and_join(true, now, effects);
        }
    }

    fn fork_and_join(&mut self, gives_turns: bool, now: Now, effects: &mut Vec<Effect>) {
        self.copies.with_mail.clear();
        let (woken, queue, are_all_woken) = (&self.woken, &self.queue, self.must_wake_active);
        let is_woken = |world| are_all_woken || woken.contains(&world) || queue.contains(world);
        let Workers { all, threads, .. } = &mut self.workers;
        let fork = Fork {
            host: &self.host,
            shard: &self.shard,
            now,
            workers: all.len(),
            turns: gives_turns.then_some(&is_woken),
        };
        let has_work = |it: &Worker| !it.mail.is_empty() || gives_turns && it.has_work();
        let busy = Vec::from_iter((0..all.len()).filter(|&it| has_work(&all[it])));
        let mail: usize = all.iter().map(|it| it.mail.len() + it.due.len()).sum();
        let threads_wanted = mail / self.host.process.config.tuning.events_per_thread;
        let helpers = threads_wanted.min(busy.len()).saturating_sub(1);
        let tasks = all.iter_mut().zip(self.copies.partitions_mut());
        let tasks = tasks.filter(|it| has_work(it.0));
        share_out(threads, helpers, tasks, |(worker, copies)| {
            worker.run(copies, &fork)
        });

        for &worker in &busy {
            let worker = &mut self.workers.all[worker];
            self.shard.join(&mut worker.shard);
            effects.append(&mut worker.effects);
            for (world, request) in worker.requests.drain(..) {
                self.host.carry_out(world, request, now.steady, effects);
            }
        }
        for worker in busy {
            let mut followups = mem::take(&mut self.workers.all[worker].followups);
            self.follow_up(&mut followups, now, effects);
            self.workers.all[worker].followups = followups;
        }
    }
}
