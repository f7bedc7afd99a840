//! Getting back from the archive a proven snapshot, and the entries that lead from it to this copy's log.
//!
//! It is the last resort of a copy that has lost its own: one that needs a state, or a primary with a peer that is
//! behind its log. The copy is then as it was before it trimmed, and goes on in the usual way.
//!
//! **Only what is of this copy's history is taken.** That is whatever comes before an entry that the copy has
//! compared with the archive's, or sent there, and that the archive still has. The entries come first, the last of
//! them first, so the log must also have the snapshot's own entry before any of its files is written.
//!
//! If they are too many to hold, the snapshot is [made again](super::remaking) instead. That takes the memory of a
//! state. A copy that has one and no room for a second [gives way](super::giving_way).

use std::sync::Arc;

use reprise_actor::limits::MAX_RETRY_WAIT;
use reprise_actor::{Effect, Pending, Report};
use reprise_archive::{Archive, Origin};
use reprise_snapshot::{Proof, Receiver, Snapshot, SnapshotError};
use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};
use reprise_wal::{Archived, Entry, Folder};

use super::fetch::{Stored, store};
use super::remaking::{Remaking, UNPROVEN};
use super::transfer::Piece;
use super::{Keeper, Sources};
use crate::backup::Share;
use crate::commit::delivery::Delivery;
use crate::limits::{MAX_UNFLUSHED_BYTES, TRIES_PER_ARCHIVED_SNAPSHOT};
use crate::replicator::turn::Turn;

/// Entries, and the one before them.
type Earlier = (EntryId, Vec<Entry>);
pub(super) type Job<T> = Pending<Result<T, String>>;

#[derive(Default)]
pub(super) struct Borrowing {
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
    Recalling(Origin, LogIndex, Job<Earlier>),
    Reading(Arc<dyn Folder>, Box<Receiver>, Job<Vec<Piece>>),
    Storing(Arc<dyn Folder>, Pending<Result<Stored, SnapshotError>>),
    Remaking(Remaking),
}

enum Borrowed {
    Entries(Earlier),
    Snapshot(Snapshot),
    /// Nothing, for as long as the copy keeps its own state.
    NoRoom,
}

impl Keeper {
    /// Returns entries for the log to begin with.
    pub(crate) fn borrow(
        &mut self,
        archive: Option<(&Archive, Archived)>,
        is_peer_behind: bool,
        sources: Sources<'_>,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) -> Option<Earlier> {
        let has_failed = archive.is_none() || self.borrowing.problem.is_some();
        self.review_giving_way(has_failed, sources, delivery, turn);
        let (is_needed, is_quiet) = match &self.restore {
            Some(restore) => (
                restore.has_asked_in_vain(),
                restore.is_recalling() && !self.saver.is_busy(),
            ),
            None => (
                is_peer_behind && self.shelf.cannot_lend(),
                !self.saver.is_tidying(),
            ),
        };
        let Some(archive) = archive.filter(|_| is_needed && !self.is_outdated) else {
            let is_over = match &self.borrowing.step {
                Step::Storing(_, job) => job.has_ended(),
                Step::Remaking(remaking) => remaking.abandon(turn),
                _ => true,
            };
            if is_over {
                self.borrowing.reset(sources.log.base().index);
                if self.shelf.dispensable().is_some() {
                    (self.borrowing.tries, self.borrowing.must_hold_log) = (0, false);
                }
                self.shelf.expect(None);
                self.shelf.is_being_added_to = false;
            }
            return None;
        };
        if (!is_quiet || self.recalled.is_some()) && !self.borrowing.is_writing() {
            return None;
        }
        if let Step::Found(Some((_, snapshot))) = &self.borrowing.step {
            self.shelf.expect(Some(snapshot));
        }

        self.borrowing.state_bytes = (self.restore.is_none()).then(|| delivery.progress().bytes);
        let borrowed = self.borrowing.advance(archive, sources, turn);
        self.shelf.is_being_added_to = self.borrowing.is_writing();
        match borrowed? {
            Borrowed::NoRoom => self.begin_to_give_way(sources, turn),
            Borrowed::Entries(earlier) => return Some(earlier),
            Borrowed::Snapshot(snapshot) => match &mut self.restore {
                Some(restore) => restore.look_again(turn),
                None if sources.has_committed(snapshot.label()) => self.shelf.mend(snapshot),
                None => {}
            },
        }
        None
    }
}

impl Borrowing {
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
            Step::Remaking(remaking) => remaking.is_writing(),
            step => matches!(step, Step::Storing(..)),
        }
    }

    pub(super) fn is_remaking(&self) -> bool {
        matches!(self.step, Step::Remaking(_))
    }

    fn advance(
        &mut self,
        archive: (&Archive, Archived),
        sources: Sources<'_>,
        turn: &mut Turn<'_>,
    ) -> Option<Borrowed> {
        let step = std::mem::take(&mut self.step);
        let (step, borrowed) = self
            .next(step, archive, sources, turn)
            .unwrap_or_else(|problem| {
                self.must_hold_log |= problem == UNPROVEN;
                if self.problem.replace(problem.clone()).as_ref() != Some(&problem) {
                    let (world, problem) = (
                        turn.world,
                        format!("the archive cannot lend one: {problem}"),
                    );
                    turn.report(Report::SnapshotFailed { world, problem });
                }
                (self.rest(turn), None)
            });
        self.step = step;
        borrowed
    }

    fn next(
        &mut self,
        step: Step,
        (archive, known): (&Archive, Archived),
        sources: Sources<'_>,
        turn: &mut Turn<'_>,
    ) -> Result<(Step, Option<Borrowed>), String> {
        let base = sources.log.base();
        let next = match step {
            // Peers are nearer, and get the first chance.
            Step::Idle => Step::Waiting(turn.wake_after(turn.tuning().node_lost)),
            Step::Waiting(until) if !turn.has_come(until) => step,
            Step::Waiting(_) | Step::Found(_) if known.compared < base.index => {
                self.tries = 0;
                return Err("it is not known to have this copy's history".to_owned());
            }
            Step::Waiting(_) => {
                let (archive, tried) = (archive.clone(), self.tries / TRIES_PER_ARCHIVED_SNAPSHOT);
                let find = move || archive.origin(base.index, known, tried);
                Step::Finding(ask("find an archived snapshot", turn, find))
            }
            Step::Finding(ref job) => match job.take().transpose()? {
                None => step,
                Some(Some(origin)) => {
                    turn.again();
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
            Step::Found(origin) => self.pursue(origin, (archive, known), sources, turn)?,
            Step::Recalling(origin, last, job) => match job.take().transpose()? {
                None => Step::Recalling(origin, last, job),
                Some(earlier) => return self.put_back(origin, last, earlier, sources, turn),
            },
            Step::Reading(source, receiver, job) => match job.take().transpose()? {
                None => Step::Reading(source, receiver, job),
                Some(pieces) => Step::Storing(
                    source,
                    turn.spawn("receive a snapshot", || store(receiver, pieces)),
                ),
            },
            Step::Storing(source, job) => {
                match job.take().transpose().map_err(|it| it.to_string())? {
                    None => Step::Storing(source, job),
                    Some(Stored::More(receiver)) => read(source, receiver, turn),
                    Some(Stored::Done(snapshot)) => {
                        reached("node: a snapshot is taken from the archive");
                        return Ok(self.finish(snapshot, turn));
                    }
                }
            }
            Step::Remaking(mut remaking) => {
                match remaking.advance((archive, known), sources, turn)? {
                    None => Step::Remaking(remaking),
                    Some(snapshot) => {
                        reached("node: a snapshot is made again from the archive");
                        return Ok(self.finish(snapshot, turn));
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
        turn: &mut Turn<'_>,
    ) -> Result<(Step, Option<Borrowed>), String> {
        // A peer's may have been put back meanwhile.
        let base = sources.log.base();
        let is_wanted = last == base.index;
        if is_wanted && !self.count(earlier.0, &earlier.1, base, turn)? {
            return Ok(self.remake(origin, sources, turn));
        }
        turn.again();
        let entries = is_wanted.then_some(Borrowed::Entries(earlier));
        Ok((Step::Found(origin), entries))
    }

    /// A world that still commits will prove a snapshot of its own, and must not be stopped for this one.
    fn remake(
        &mut self,
        origin: Origin,
        sources: Sources<'_>,
        turn: &mut Turn<'_>,
    ) -> (Step, Option<Borrowed>) {
        if self.state_bytes <= Some(free_bytes(turn)) {
            return (Step::Remaking(Remaking::begin(origin, turn)), None);
        }
        let stuck_at = Some(sources.commit).filter(|it| *it < sources.log.last().index);
        let is_stuck = std::mem::replace(&mut self.stuck_at, stuck_at) == stuck_at;
        let rest = Step::Waiting(turn.wake_after(turn.tuning().node_lost));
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
        turn: &mut Turn<'_>,
    ) -> Result<Step, String> {
        let start = (origin.as_ref()).map_or_else(EntryId::default, |it| it.1.label().into());
        let (base, writes) = (sources.log.base().index, &turn.host.writes);
        if start.index < base {
            if writes.is_full() || writes.unflushed_bytes() >= MAX_UNFLUSHED_BYTES {
                turn.wake_after(turn.tuning().peer_retry);
                return Ok(Step::Found(origin));
            }
            let archive = archive.clone();
            let recall = move || {
                let earlier = archive.ending_at(start, base);
                archive.confirm(known).and(earlier)
            };
            return Ok(Step::Recalling(
                origin,
                base,
                ask("recall archived entries", turn, recall),
            ));
        }

        let Some((source, snapshot)) = origin else {
            return Ok(self.rest(turn));
        };
        if snapshot.label().world != turn.world || !sources.has_committed(snapshot.label()) {
            return Err(format!(
                "its snapshot at entry {} is of another history",
                start.index
            ));
        }
        let (folder, manifest) = (turn.folder(), snapshot.manifest().clone());
        let begin = move || {
            store(
                Box::new(Receiver::new(folder, manifest, Proof::Proven)?),
                Vec::new(),
            )
        };
        Ok(Step::Storing(
            source,
            turn.spawn("receive a snapshot", begin),
        ))
    }

    /// Fails unless the entries end where the log begins. Says whether the node has the memory for them.
    fn count(
        &mut self,
        after: EntryId,
        entries: &[Entry],
        base: EntryId,
        turn: &Turn<'_>,
    ) -> Result<bool, String> {
        let index = LogIndex(after.index.0 + entries.len() as u64);
        if entries.last().map(|it| (index, it.epoch)) != Some((base.index, base.epoch)) {
            return Err(format!(
                "its entry {index} is not the one that this log goes on from"
            ));
        }
        let backlog = (turn.config().archiving.as_ref()).map_or(0, |it| it.backlog_bytes);
        let room = match self.must_hold_log {
            true => backlog.max(free_bytes(turn)),
            false => backlog,
        };
        let more: u64 = entries.iter().map(|it| it.data.len() as u64).sum();
        if self.share.set(self.bytes, &turn.host.borrowed) + more > room {
            return Ok(false);
        }
        reached("node: entries are taken from the archive");
        (self.bytes, self.first) = (self.bytes + more, Some(after.index));
        self.share.set(self.bytes, &turn.host.borrowed);
        Ok(true)
    }

    fn finish(&mut self, snapshot: Snapshot, turn: &mut Turn<'_>) -> (Step, Option<Borrowed>) {
        turn.again();
        (self.rest(turn), Some(Borrowed::Snapshot(snapshot)))
    }

    fn rest(&mut self, turn: &mut Turn<'_>) -> Step {
        self.tries += 1;
        Step::Waiting(turn.wake_after(MAX_RETRY_WAIT))
    }
}

fn free_bytes(turn: &Turn<'_>) -> u64 {
    turn.host.fullness.memory.map_or(0, |it| it.free_bytes)
}

fn read(source: Arc<dyn Folder>, receiver: Box<Receiver>, turn: &mut Turn<'_>) -> Step {
    let (from, snapshot) = (source.clone(), receiver.snapshot().clone());
    let numbers = Vec::from_iter(receiver.outstanding());
    let read = move || {
        let piece = |number| Ok((number, snapshot.read_piece(&*from, number)?.into()));
        numbers
            .into_iter()
            .map(piece)
            .collect::<Result<_, SnapshotError>>()
    };
    Step::Reading(source, receiver, ask("read archived pieces", turn, read))
}

/// Such a job may hang, so it writes nothing, and nothing waits for it.
pub(super) fn ask<T: Send + 'static, E: ToString>(
    name: &'static str,
    turn: &mut Turn<'_>,
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Job<T> {
    let (pending, promise) = Pending::new(turn.world);
    let work = move || promise.keep(work().map_err(|error| error.to_string()));
    turn.effects.push(Effect::remote_job(name, work));
    pending
}
