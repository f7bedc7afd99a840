//! Resuming views on other threads, a round at a time.
//!
//! When a node is lost, thousands of its players come here at once, and each resume is as much work
//! as a hundred transactions. So those who are waiting are taken together: the tables are frozen once
//! for all of them, jobs work out once what each feed has had, and what changes meanwhile is kept by feed.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_actor::{Effect, Missed, Permit, Reader, Ticket, ToViews, Watch};
use reprise_query::{Budget, FeedChanges, FeedId, Feeds, LiveQuery, Loader, Past, SharedResumes};
use reprise_types::probe::planted;
use reprise_types::{Bytes, Position};
use rustc_hash::FxHashMap;

use super::Place;
use super::queue::Queue;
use crate::limits::{
    MAX_LOAD_BACKLOG_BYTES, MAX_WAITING_RESUMES, RESUME_ROWS_FACTOR, RESUMES_PER_JOB,
    RESUMES_PER_ROUND, VOUCHED_RESUME_ROWS_FACTOR,
};

#[derive(Default)]
pub(super) struct Resumes {
    waiting: Queue<(Position, Permit)>,
    /// Those of the present round that are still with a job.
    running: BTreeMap<Ticket, Resume>,
    /// The operations of their feeds since the round began. A feed that has lost some is absent.
    backlog: FxHashMap<FeedId, Vec<u8>>,
    backlog_bytes: usize,
}

/// A view whose feeds have been opened.
pub(super) struct Resume {
    pub watch: Watch,
    pub permit: Permit,
    pub feeds: Vec<FeedId>,
}

/// What a job needs of one.
struct Task {
    ticket: Ticket,
    queries: Arc<[LiveQuery]>,
    feeds: Vec<FeedId>,
    permit: Permit,
    past: Past,
    loaders: Vec<Loader>,
    budget: Budget,
}

impl Resumes {
    pub(super) fn has_room(&self) -> bool {
        self.waiting.len() < MAX_WAITING_RESUMES
    }

    pub(super) fn add(&mut self, from: Position, watch: Watch, permit: Permit) {
        self.waiting.push(watch, (from, permit));
    }

    pub(super) fn hurry(&mut self, ticket: Ticket) {
        if let Some(turn) = self.waiting.turn_of(ticket) {
            let (mut watch, with) = self.waiting.take(turn);
            watch.holds_replies = true;
            self.waiting.push(watch, with);
        }
    }

    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(super) fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// The next to join a round that has `size` so far, once the last round is over.
    pub(super) fn take_due(&mut self, size: usize) -> Option<(Position, Watch, Permit)> {
        let has_room = self.running.is_empty() && size < RESUMES_PER_ROUND;
        let (turn, _) = self.waiting.first().filter(|_| has_room)?;
        let (watch, (from, permit)) = self.waiting.take(turn);
        Some((from, watch, permit))
    }

    pub(super) fn begin_round(
        &mut self,
        mut round: Vec<(Resume, Past, Vec<Loader>)>,
        place: &Place,
        reader: &Reader<'_>,
        effects: &mut Vec<Effect>,
    ) {
        // What is found for one position may serve later ones.
        round.sort_by_key(|(resume, ..)| resume.watch.resume_from);
        let (mut tasks, shared) = (Vec::new(), Arc::<SharedResumes>::default());
        for (resume, past, loaders) in round {
            let ticket = resume.watch.ticket;
            let factor = resume
                .watch
                .held
                .as_ref()
                .map_or(RESUME_ROWS_FACTOR, |_| VOUCHED_RESUME_ROWS_FACTOR);
            tasks.push(Task {
                budget: Budget {
                    rows: reader.inline.rows * factor,
                    ..reader.inline.clone()
                },
                ticket,
                queries: resume.watch.queries.clone(),
                feeds: resume.feeds.clone(),
                permit: resume.permit.clone(),
                past,
                loaders,
            });
            (self.backlog).extend(resume.feeds.iter().map(|&feed| (feed, Vec::new())));
            self.running.insert(ticket, resume);
        }
        while !tasks.is_empty() {
            let share = tasks.drain(..tasks.len().min(RESUMES_PER_JOB));
            effects.push(job(share.collect(), shared.clone(), place.clone(), reader));
        }
    }

    pub(super) fn keep(&mut self, changes: &FeedChanges) {
        if self.backlog.is_empty() || planted("resume-misses-later-changes") {
            return;
        }
        for (feed, operations) in changes.iter() {
            if let Some(backlog) = self.backlog.get_mut(&feed) {
                backlog.extend_from_slice(operations);
                self.backlog_bytes += operations.len();
            }
        }
        for feed in changes.overrun() {
            self.backlog.remove(feed);
        }
        if self.backlog_bytes > MAX_LOAD_BACKLOG_BYTES {
            self.backlog.clear();
        }
    }

    pub(super) fn take_waiting(&mut self, ticket: Ticket) -> Option<Watch> {
        let turn = self.waiting.turn_of(ticket)?;
        Some(self.waiting.take(turn).0)
    }

    pub(super) fn take_running(&mut self, ticket: Ticket) -> Option<Resume> {
        let resume = self.running.remove(&ticket);
        if self.running.is_empty() {
            (self.backlog, self.backlog_bytes) = Default::default();
        }
        resume
    }

    pub(super) fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.waiting.tickets().chain(self.running.keys().copied())
    }

    pub(super) fn into_running(self) -> impl Iterator<Item = Resume> {
        self.running.into_values()
    }

    /// Brings what a job found up to the present.
    pub(super) fn end(&mut self, ticket: Ticket, missed: Missed, open: &Feeds) -> (Resume, Missed) {
        let feeds = &self.running[&ticket].feeds;
        let join = |(early, feed): (Bytes, &FeedId)| {
            let later = self.backlog.get(feed)?;
            let totals = open.withheld_totals(*feed).transpose().ok()?;
            Some(
                [&early[..], totals.as_ref().unwrap_or(later)]
                    .concat()
                    .into(),
            )
        };
        let missed = missed.and_then(|it| it.into_iter().zip(feeds).map(join).collect());
        (self.take_running(ticket).expect("each has one job"), missed)
    }
}

/// It is vital, since no other round could begin if it never answered.
fn job(tasks: Vec<Task>, shared: Arc<SharedResumes>, place: Place, reader: &Reader<'_>) -> Effect {
    let (world, catalog_version, tables) =
        (reader.world, reader.catalog_version, reader.tables.clone());
    Effect::vital_job(world, "resume views", move || {
        let resume = |task: &Task| {
            let read = |left: &mut _| {
                let Task {
                    past,
                    queries,
                    loaders,
                    feeds,
                    ..
                } = task;
                past.resume_sharing(&tables, queries, loaders, feeds, &shared, left)
            };
            (task.ticket, task.permit.spend(task.budget.clone(), read))
        };
        let views = tasks.iter().map(resume).collect();
        place.tell_self(ToViews::Resumed {
            catalog_version,
            views,
        })
    })
}
