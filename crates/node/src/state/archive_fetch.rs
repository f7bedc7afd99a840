//! Getting back from the archive a proven snapshot, and the entries that lead from it to this copy's log.
//!
//! It is the last resort of a copy that has lost its own: one that needs a state, or a primary with a peer that is
//! behind its log. The copy is then as it was before it trimmed, and goes on in the usual way.
//!
//! **Only what is of this copy's history is taken.** That is whatever comes before an entry that the copy has
//! compared with the archive's, or sent there, and that the archive still has. The entries come first, the last of
//! them first, so the log must also have the snapshot's own entry before any of its files is written.
//!
//! If they are too many to hold, the snapshot is [made again](super::archive_replay) instead. That takes the memory of a
//! state. A copy that has one and no room for a second [gives way](super::giving_way).

use std::sync::Arc;

use reprise_actor::{Effect, Pending, Report};
use reprise_archive::{Archive, Origin};
use reprise_limits::MAX_RETRY_WAIT;
use reprise_snapshot::{Proof, Receiver, Snapshot, SnapshotError};
use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};
use reprise_wal::{Archived, Entry, Folder};

use super::archive_replay::{ArchiveReplay, UNPROVEN};
use super::fetch::{Stored, store};
use super::transfer::Piece;
use super::{Sources, StateManager};
use crate::commit::delivery::Delivery;
use crate::host::backlog::Share;
use crate::host::context::Context;
use crate::limits::{MAX_UNFLUSHED_BYTES, TRIES_PER_ARCHIVED_SNAPSHOT};

/// Entries, and the one before them.
type Earlier = (EntryId, Vec<Entry>);
pub(super) type Job<T> = Pending<Result<T, String>>;

#[derive(Default)]
pub(super) struct ArchiveFetch {
    step: Step,
    /// How many attempts have ended. Every few, an older snapshot is tried.
    tries: usize,
    /// The last that was reported.
    problem: Option<String>,
    /// The entries that have been put back, and their part of all that the node has.
    bytes: u64,
    share: Share,
    /// The entry before those.
    first: Option<LogIndex>,
    /// No state could be proven by making it again, so the entries may take all the memory that is free.
    must_hold_log: bool,
    /// The size of the copy's own state, if it has one.
    state_bytes: Option<u64>,
    /// The commit when there was last no room for a second state, if entries were waiting beyond it.
    stuck_at: Option<LogIndex>,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Waiting(Moment),
    Finding(Job<Option<Origin>>),
    Found(Origin),
    /// The entries that end at this one.
    FetchingEntries(Origin, LogIndex, Job<Earlier>),
    Reading(Arc<dyn Folder>, Box<Receiver>, Job<Vec<Piece>>),
    Storing(Arc<dyn Folder>, Pending<Result<Stored, SnapshotError>>),
    ArchiveReplay(ArchiveReplay),
}

enum Borrowed {
    Entries(Earlier),
    Snapshot(Snapshot),
    /// Nothing, for as long as the copy keeps its own state.
    NoRoom,
}

impl StateManager {
    /// Returns entries for the log to begin with.
    pub(crate) fn borrow(
        &mut self,
        archive: Option<(&Archive, Archived)>,
        is_peer_behind: bool,
        sources: Sources<'_>,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) -> Option<Earlier> {
        let has_failed = archive.is_none() || self.archive_fetch.problem.is_some();
        self.review_giving_way(has_failed, sources, delivery, context);
        let (is_needed, is_quiet) = match &self.restore {
            Some(restore) => (
                restore.has_asked_in_vain(),
                restore.is_fetching_entries() && !self.saver.is_busy(),
            ),
            None => (
                is_peer_behind && self.snapshot_store.cannot_lend(),
                !self.saver.is_tidying(),
            ),
        };
        let Some(archive) = archive.filter(|_| is_needed && !self.is_outdated) else {
            let is_over = match &self.archive_fetch.step {
                Step::Storing(_, job) => job.has_ended(),
                Step::ArchiveReplay(archive_replay) => archive_replay.abandon(context),
                _ => true,
            };
            if is_over {
                self.archive_fetch.reset(sources.log.base().index);
                if self.snapshot_store.dispensable().is_some() {
                    (self.archive_fetch.tries, self.archive_fetch.must_hold_log) = (0, false);
                }
                self.snapshot_store.expect(None);
                self.snapshot_store.is_being_added_to = false;
            }
            return None;
        };
        if (!is_quiet || self.fetched_entries.is_some()) && !self.archive_fetch.is_writing() {
            return None;
        }
        if let Step::Found(Some((_, snapshot))) = &self.archive_fetch.step {
            self.snapshot_store.expect(Some(snapshot));
        }

        self.archive_fetch.state_bytes =
            (self.restore.is_none()).then(|| delivery.progress().bytes);
        let borrowed = self.archive_fetch.advance(archive, sources, context);
        self.snapshot_store.is_being_added_to = self.archive_fetch.is_writing();
        match borrowed? {
            Borrowed::NoRoom => self.begin_to_give_way(sources, context),
            Borrowed::Entries(earlier) => return Some(earlier),
            Borrowed::Snapshot(snapshot) => match &mut self.restore {
                Some(restore) => restore.look_again(context),
                None if sources.has_committed(snapshot.label()) => {
                    self.snapshot_store.mend(snapshot)
                }
                None => {}
            },
        }
        None
    }
}

impl ArchiveFetch {
    /// Entries that were put back count for as long as the log has them. A snapshot that has failed would fail again.
    pub(super) fn reset(&mut self, base: LogIndex) {
        let old = std::mem::take(self);
        if old.first.is_some_and(|first| base <= first) {
            (self.bytes, self.share, self.first) = (old.bytes, old.share, old.first);
        }
        (self.must_hold_log, self.tries) = (old.must_hold_log, old.tries);
    }

    /// Whether a job is writing snapshots' files.
    pub(super) fn is_writing(&self) -> bool {
        match &self.step {
            Step::ArchiveReplay(archive_replay) => archive_replay.is_writing(),
            step => matches!(step, Step::Storing(..)),
        }
    }

    pub(super) fn is_replaying_archive(&self) -> bool {
        matches!(self.step, Step::ArchiveReplay(_))
    }

    fn advance(
        &mut self,
        archive: (&Archive, Archived),
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) -> Option<Borrowed> {
        let step = std::mem::take(&mut self.step);
        let (step, borrowed) =
            self.next(step, archive, sources, context)
                .unwrap_or_else(|problem| {
                    self.must_hold_log |= problem == UNPROVEN;
                    if self.problem.replace(problem.clone()).as_ref() != Some(&problem) {
                        let (world, problem) = (
                            context.world,
                            format!("the archive cannot lend one: {problem}"),
                        );
                        context.report(Report::SnapshotFailed { world, problem });
                    }
                    (self.rest(context), None)
                });
        self.step = step;
        borrowed
    }

    fn next(
        &mut self,
        step: Step,
        (archive, known): (&Archive, Archived),
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) -> Result<(Step, Option<Borrowed>), String> {
        let base = sources.log.base();
        let next = match step {
            // Peers are nearer, and get the first chance.
            Step::Idle => Step::Waiting(context.wake_after(context.tuning().node_lost)),
            Step::Waiting(until) if !context.has_come(until) => step,
            Step::Waiting(_) | Step::Found(_) if known.compared < base.index => {
                self.tries = 0;
                return Err("it is not known to have this copy's history".to_owned());
            }
            Step::Waiting(_) => {
                let (archive, tried) = (archive.clone(), self.tries / TRIES_PER_ARCHIVED_SNAPSHOT);
                let find = move || archive.origin(base.index, known, tried);
                Step::Finding(ask("find an archived snapshot", context, find))
            }
            Step::Finding(ref job) => match job.take().transpose()? {
                None => step,
                Some(Some(origin)) => {
                    context.again();
                    Step::Found(origin)
                }
                Some(None) => {
                    self.tries = 0;
                    return Err(format!(
                        "it has no other that leads to entry {}",
                        base.index
                    ));
                }
            },
            Step::Found(origin) => self.pursue(origin, (archive, known), sources, context)?,
            Step::FetchingEntries(origin, last, job) => match job.take().transpose()? {
                None => Step::FetchingEntries(origin, last, job),
                Some(earlier) => return self.put_back(origin, last, earlier, sources, context),
            },
            Step::Reading(source, receiver, job) => match job.take().transpose()? {
                None => Step::Reading(source, receiver, job),
                Some(pieces) => Step::Storing(
                    source,
                    context.spawn("receive a snapshot", || store(receiver, pieces)),
                ),
            },
            Step::Storing(source, job) => {
                match job.take().transpose().map_err(|it| it.to_string())? {
                    None => Step::Storing(source, job),
                    Some(Stored::More(receiver)) => read(source, receiver, context),
                    Some(Stored::Done(snapshot)) => {
                        reached("node: a snapshot is taken from the archive");
                        return Ok(self.finish(snapshot, context));
                    }
                }
            }
            Step::ArchiveReplay(mut archive_replay) => {
                match archive_replay.advance((archive, known), sources, context)? {
                    None => Step::ArchiveReplay(archive_replay),
                    Some(snapshot) => {
                        reached("node: a snapshot is made again from the archive");
                        return Ok(self.finish(snapshot, context));
                    }
                }
            }
        };
        Ok((next, None))
    }

    /// The entries that end at `last` have come.
    fn put_back(
        &mut self,
        origin: Origin,
        last: LogIndex,
        earlier: Earlier,
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) -> Result<(Step, Option<Borrowed>), String> {
        // A peer's may have been put back meanwhile.
        let base = sources.log.base();
        let is_wanted = last == base.index;
        if is_wanted && !self.count(earlier.0, &earlier.1, base, context)? {
            return Ok(self.remake(origin, sources, context));
        }
        context.again();
        let entries = is_wanted.then_some(Borrowed::Entries(earlier));
        Ok((Step::Found(origin), entries))
    }

    /// A world that still commits will prove a snapshot of its own, and must not be stopped for this one.
    fn remake(
        &mut self,
        origin: Origin,
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) -> (Step, Option<Borrowed>) {
        if self.state_bytes <= Some(free_bytes(context)) {
            return (
                Step::ArchiveReplay(ArchiveReplay::begin(origin, context)),
                None,
            );
        }
        let stuck_at = Some(sources.commit).filter(|it| *it < sources.log.last().index);
        let is_stuck = std::mem::replace(&mut self.stuck_at, stuck_at) == stuck_at;
        let rest = Step::Waiting(context.wake_after(context.tuning().node_lost));
        (
            rest,
            stuck_at.filter(|_| is_stuck).map(|_| Borrowed::NoRoom),
        )
    }

    /// Asks for more entries until the log reaches back to the origin, and then for its files.
    fn pursue(
        &mut self,
        origin: Origin,
        (archive, known): (&Archive, Archived),
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) -> Result<Step, String> {
        let start = (origin.as_ref()).map_or_else(EntryId::default, |it| it.1.label().into());
        let (base, writes) = (sources.log.base().index, &context.shard.writes);
        if start.index < base {
            if context.host.disk.is_full() || writes.unflushed_bytes() >= MAX_UNFLUSHED_BYTES {
                context.wake_after(context.tuning().peer_retry);
                return Ok(Step::Found(origin));
            }
            let archive = archive.clone();
            let fetch_entries = move || {
                let earlier = archive.ending_at(start, base);
                archive.confirm(known).and(earlier)
            };
            return Ok(Step::FetchingEntries(
                origin,
                base,
                ask("recall archived entries", context, fetch_entries),
            ));
        }

        let Some((source, snapshot)) = origin else {
            return Ok(self.rest(context));
        };
        if snapshot.label().world != context.world || !sources.has_committed(snapshot.label()) {
            return Err(format!(
                "its snapshot at entry {} is of another history",
                start.index
            ));
        }
        let (folder, manifest) = (context.folder(), snapshot.manifest().clone());
        let begin = move || {
            store(
                Box::new(Receiver::new(folder, manifest, Proof::Proven)?),
                Vec::new(),
            )
        };
        Ok(Step::Storing(
            source,
            context.spawn("receive a snapshot", begin),
        ))
    }

    /// Fails unless the entries end where the log begins. Says whether the node has the memory for them.
    fn count(
        &mut self,
        after: EntryId,
        entries: &[Entry],
        base: EntryId,
        context: &Context<'_>,
    ) -> Result<bool, String> {
        let index = LogIndex(after.index.0 + entries.len() as u64);
        if entries.last().map(|it| (index, it.epoch)) != Some((base.index, base.epoch)) {
            return Err(format!(
                "its entry {index} is not the one that this log goes on from"
            ));
        }
        let backlog = (context.config().archiving.as_ref()).map_or(0, |it| it.backlog_bytes);
        let room = match self.must_hold_log {
            true => backlog.max(free_bytes(context)),
            false => backlog,
        };
        let more: u64 = entries.iter().map(|it| it.data.len() as u64).sum();
        if self.share.set(self.bytes, &context.host.borrowed) + more > room {
            return Ok(false);
        }
        reached("node: entries are taken from the archive");
        (self.bytes, self.first) = (self.bytes + more, Some(after.index));
        self.share.set(self.bytes, &context.host.borrowed);
        Ok(true)
    }

    fn finish(
        &mut self,
        snapshot: Snapshot,
        context: &mut Context<'_>,
    ) -> (Step, Option<Borrowed>) {
        context.again();
        (self.rest(context), Some(Borrowed::Snapshot(snapshot)))
    }

    fn rest(&mut self, context: &mut Context<'_>) -> Step {
        self.tries += 1;
        Step::Waiting(context.wake_after(MAX_RETRY_WAIT))
    }
}

fn free_bytes(context: &Context<'_>) -> u64 {
    context.host.fullness.memory.map_or(0, |it| it.free_bytes)
}

fn read(source: Arc<dyn Folder>, receiver: Box<Receiver>, context: &mut Context<'_>) -> Step {
    let (from, snapshot) = (source.clone(), receiver.snapshot().clone());
    let numbers = Vec::from_iter(receiver.outstanding());
    let read = move || {
        let piece = |number| Ok((number, snapshot.read_piece(&*from, number)?.into()));
        numbers
            .into_iter()
            .map(piece)
            .collect::<Result<_, SnapshotError>>()
    };
    Step::Reading(source, receiver, ask("read archived pieces", context, read))
}

/// Such a job may hang, so it writes nothing, and nothing waits for it.
pub(super) fn ask<T: Send + 'static, E: ToString>(
    name: &'static str,
    context: &mut Context<'_>,
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Job<T> {
    let (pending, promise) = Pending::new(context.world);
    let work = move || promise.keep(work().map_err(|error| error.to_string()));
    context.effects.push(Effect::remote_job(name, work));
    pending
}
