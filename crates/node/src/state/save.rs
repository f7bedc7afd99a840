//! Taking snapshots: when, how fast, and reading each back before it counts.

use std::time::Duration;

use rand::Rng;
use reprise_actor::{Effort, Pending, Progress, Report, ToExecutor, Tuning};
use reprise_limits::MAX_RETRY_WAIT;
use reprise_snapshot::{
    self as snapshot, Check, Label, Proof, Snapshot, SnapshotError, Step as Written, Writer,
};
use reprise_types::limits::LEAST_CAP_BYTES;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment};
use reprise_world::Frozen;

use super::replay_time::{Reading, ReplayTime};
use super::shards::Shards;
use super::snapshot_store::SnapshotStore;
use crate::commit::delivery::Delivery;
use crate::host::DiskNeed;
use crate::host::context::Context;
use crate::limits::{
    CHECK_JOB_BYTES, MAX_SNAPSHOT_LOG_BYTES, SMALL_LOG_DIVISOR, SMALL_LOG_REPLAYS,
    WORLD_BYTES_PER_FREE_BYTE,
};

#[derive(Default)]
pub(super) struct Saver {
    step: Step,
    /// What the next snapshot builds on.
    previous: Option<Snapshot>,
    /// What the executor had done when the last one was begun.
    saved: Option<Effort>,
    /// What the rows weighed in `previous`, and in the one that is being taken.
    saved_bytes: u64,
    frozen_bytes: u64,
    replay_time: ReplayTime,
    /// From when a log that is long only beside its small world is reason enough for another.
    small_log_at: Option<Moment>,
    /// Someone needs one from this entry or later.
    wanted: Option<LogIndex>,
    /// The same, for someone who cannot wait for a majority.
    wanted_unproven: Option<LogIndex>,
    /// Whether a majority has confirmed the state that is being frozen or written.
    is_confirmed: bool,
    /// The state has been given up, so the present job is the last.
    is_cancelled: bool,
    /// A snapshot did not confirm the state's hashes, and the fault may be the state's.
    has_doubt: bool,
    rest_until: Option<Moment>,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Freezing(Pending<(Label, Frozen)>),
    Writing(Pending<Result<Written, SnapshotError>>, Moment),
    Resting(Box<Writer>),
    Reading(Snapshot, Box<Check>, Shards),
    Checking(Snapshot, Pending<Result<(), SnapshotError>>),
    Tidying(Pending<Result<(), SnapshotError>>),
}

impl From<Option<Snapshot>> for Saver {
    fn from(previous: Option<Snapshot>) -> Self {
        Self {
            saved_bytes: previous.as_ref().map_or(0, Snapshot::loaded_bytes),
            previous,
            ..Self::default()
        }
    }
}

impl Saver {
    pub(super) fn want(&mut self, first: LogIndex) {
        self.wanted = Some(self.wanted.map_or(first, |wanted| wanted.min(first)));
    }

    /// The same, unless one is wanted already. Returns whether that is news.
    pub(super) fn want_now(&mut self, executed: LogIndex) -> bool {
        let is_news = self.wanted.is_none_or(|it| it > executed);
        self.want(executed);
        is_news
    }

    pub(super) fn want_unproven(&mut self, first: LogIndex) {
        self.wanted_unproven = Some(self.wanted_unproven.map_or(first, |it| it.min(first)));
    }

    /// Whether it has taken the state at this entry for someone who cannot wait, or has no need to.
    pub(super) fn has_frozen(&self, entry: LogIndex) -> bool {
        let is_saved = (self.previous.as_ref()).is_some_and(|it| it.label().index >= entry);
        is_saved || !self.is_confirmed && self.is_busy() && !self.is_tidying()
    }

    fn is_urgent(&self, delivery: &Delivery) -> bool {
        (self.wanted_unproven).is_some_and(|first| first <= delivery.progress().index)
    }

    /// A copy with nothing to restart from does not wait: its own word is better than none.
    fn can_await_majority(&self, snapshot_store: &SnapshotStore, delivery: &Delivery) -> bool {
        !self.is_urgent(delivery) && !snapshot_store.is_bare()
    }

    pub(super) fn cancel(&mut self) {
        self.is_cancelled = true;
    }

    pub(super) fn is_busy(&self) -> bool {
        !matches!(self.step, Step::Idle)
    }

    /// Whether it is at a step that needs no other copy.
    pub(super) fn is_writing(&self) -> bool {
        !matches!(self.step, Step::Idle | Step::Freezing(_))
    }

    pub(super) fn is_tidying(&self) -> bool {
        matches!(self.step, Step::Tidying(_))
    }

    pub(super) fn take_doubt(&mut self) -> bool {
        std::mem::take(&mut self.has_doubt)
    }

    /// How much log is worth keeping for a peer that has fallen behind.
    pub(super) fn longest_log(&self, tuning: &Tuning) -> u64 {
        self.log_bytes_between(tuning) * 3
    }

    /// Whether a peer whose log ends at `held` would be back much sooner by fetching the snapshot of this entry.
    pub(super) fn is_quicker_to_fetch(
        &self,
        held: LogIndex,
        snapshot: LogIndex,
        tuning: &Tuning,
    ) -> bool {
        let saving = |it: &Snapshot| {
            self.replay_time
                .saved_by_fetching(held, snapshot, it.disk_bytes())
        };
        self.previous
            .as_ref()
            .is_some_and(|it| saving(it) > tuning.snapshot_replay / 2)
    }

    fn log_bytes_between(&self, tuning: &Tuning) -> u64 {
        let size = self.previous.as_ref().map_or(0, Snapshot::disk_bytes);
        (size / 4)
            .min(MAX_SNAPSHOT_LOG_BYTES)
            .max(tuning.snapshot_log_bytes)
    }

    pub(super) fn advance(
        &mut self,
        snapshot_store: &mut SnapshotStore,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        let step = std::mem::take(&mut self.step);
        if self.is_cancelled {
            match step {
                Step::Idle => {}
                Step::Writing(ref job, _) if !job.has_ended() => self.step = step,
                Step::Tidying(ref job) if !job.has_ended() => self.step = step,
                step => context.discard(step),
            }
            return;
        }
        if self
            .rest_until
            .is_some_and(|until| !context.has_come(until))
        {
            self.step = step;
            return;
        }

        self.step = self
            .next(step, snapshot_store, delivery, context)
            .unwrap_or_else(|error| {
                reached("node: a snapshot fails");
                context.report(Report::SnapshotFailed {
                    world: context.world,
                    problem: error.to_string(),
                });
                if error.is_damage() {
                    (self.previous, self.has_doubt) = (None, true);
                }
                snapshot_store.clutter();
                self.want(LogIndex(1));
                self.rest_until = Some(context.wake_after(MAX_RETRY_WAIT));
                Step::Idle
            });
    }

    fn next(
        &mut self,
        step: Step,
        snapshot_store: &mut SnapshotStore,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> Result<Step, SnapshotError> {
        Ok(match step {
            Step::Idle => self.begin(snapshot_store, delivery, context),
            // It may share the damaged block, and would then fail its check only when all the work is done.
            Step::Resting(_) | Step::Reading(..)
                if self.previous.is_some()
                    && snapshot_store.has_damage()
                    && !planted("build-on-damage") =>
            {
                reached("node: a snapshot that builds on a damaged one is given up");
                context.discard(step);
                snapshot_store.clutter();
                self.begin(snapshot_store, delivery, context)
            }
            Step::Freezing(_)
                if self.is_confirmed && !self.can_await_majority(snapshot_store, delivery) =>
            {
                context.discard(step);
                self.begin(snapshot_store, delivery, context)
            }
            Step::Freezing(ref frozen) => frozen.take().map_or(step, |it| self.write(it, context)),
            Step::Resting(writer) => Step::Writing(
                context.spawn("write a snapshot", || writer.step()),
                context.now(),
            ),
            Step::Writing(ref written, since) => match written.take().transpose()? {
                None => step,
                Some(Written::More(writer)) if self.jobs(delivery, context) > 1 => {
                    context.again();
                    Step::Resting(writer)
                }
                Some(Written::More(writer)) => {
                    self.rest_until = Some(context.rest_after(since));
                    Step::Resting(writer)
                }
                Some(Written::Done(snapshot)) => {
                    let (check, jobs) = Check::new(context.folder(), snapshot.clone());
                    context.again();
                    Step::Reading(snapshot, Box::new(check), Shards::new(jobs))
                }
            },
            Step::Reading(snapshot, check, mut shards) => {
                match shards
                    .advance(self.jobs(delivery, context), context)
                    .transpose()?
                {
                    None => Step::Reading(snapshot, check, shards),
                    Some(reads) => {
                        let checked =
                            context.spawn("check a snapshot", || check.finish(reads).map(drop));
                        Step::Checking(snapshot, checked)
                    }
                }
            }
            Step::Checking(ref snapshot, ref checked) => match checked.take().transpose()? {
                None => step,
                Some(()) => {
                    self.on_checked(snapshot, delivery, context);
                    snapshot_store.add(snapshot.clone(), self.is_confirmed);
                    context.again();
                    Step::Idle
                }
            },
            Step::Tidying(ref tidied) => match tidied.take().transpose()? {
                None => step,
                Some(()) => {
                    context.again();
                    Step::Idle
                }
            },
        })
    }

    fn on_checked(&mut self, snapshot: &Snapshot, delivery: &Delivery, context: &Context<'_>) {
        let is_met = |first: &mut LogIndex| *first <= snapshot.label().index;
        self.wanted.take_if(is_met);
        self.wanted_unproven.take_if(is_met);
        (self.previous, self.saved_bytes) = (Some(snapshot.clone()), self.frozen_bytes);
        let is_hurried = self.jobs(delivery, context) > 1;
        let longest_rest = is_hurried.then_some(context.tuning().snapshot_replay);
        self.replay_time.on_saved(context.now(), longest_rest);
    }

    fn begin(
        &mut self,
        snapshot_store: &mut SnapshotStore,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> Step {
        if !delivery.is_running() {
            return Step::Idle;
        }
        if snapshot_store.take_damage() {
            self.previous = None;
            self.want(LogIndex(1));
        }
        if let Some(mut kept) = snapshot_store.take_clutter() {
            kept.extend(self.previous.clone());
            let (folder, world) = (context.folder(), context.world);
            let tidy = move || snapshot::remove_unused(&*folder, world, &kept);
            return Step::Tidying(context.spawn("remove old snapshots", tidy));
        }

        let progress = delivery.progress();
        let is_wanted =
            self.is_urgent(delivery) || self.wanted.is_some_and(|first| first <= progress.index);
        let is_new = self
            .previous
            .as_ref()
            .is_none_or(|it| it.label().index < progress.index);
        let reading = Reading::of(progress, context.now());
        let catch_up = self.replay_time.by_next_snapshot(reading);
        let is_owed = is_new
            && (is_wanted
                || self.is_due(progress.effort, catch_up, context)
                || self.may_lift_cap(progress)
                || self.outweighs_rows(progress, context));
        // One that is not proven never will be, so another must follow it.
        if !is_owed && snapshot_store.unproven().is_none() {
            return Step::Idle;
        }
        self.replay_time.note(reading);
        self.frozen_bytes = progress.bytes;
        (self.saved, self.small_log_at) = (Some(progress.effort), None);
        let (frozen, promise) = Pending::new(context.world);
        self.is_confirmed = self.can_await_majority(snapshot_store, delivery);
        let proof = match self.is_confirmed {
            true => Proof::Proven,
            false => Proof::Unproven,
        };
        context.tell_executor(ToExecutor::Freeze(proof, promise));
        Step::Freezing(frozen)
    }

    /// How many jobs may read back the snapshot that is being taken. With several, it is in a hurry: the world is large,
    /// and has kept its thread so busy since it was frozen that each second of its age costs more than one to replay.
    fn jobs(&self, delivery: &Delivery, context: &Context<'_>) -> usize {
        let reading = Reading::of(delivery.progress(), context.now());
        let most = (context.tuning().load_jobs / 2).max(1);
        // A copy that is catching up has more need of its cores for that.
        match delivery.has_caught_up() && self.replay_time.is_busy(reading) {
            true => (self.frozen_bytes.div_ceil(CHECK_JOB_BYTES) as usize).clamp(1, most),
            false => 1,
        }
    }

    /// Whether the log has grown too long to replay, or too large to keep.
    fn is_due(&self, effort: Effort, catch_up: Duration, context: &Context<'_>) -> bool {
        let config = context.config();
        // Each node takes its first at a different point, which keeps the later ones apart too.
        let place = config.node.0 - 1;
        let thirds = if self.saved.is_none() {
            3 - place % 3
        } else {
            3
        };

        let saved = self.saved.unwrap_or_default();
        let replay_us = config.tuning.snapshot_replay.as_micros() as u64;
        // The estimate is a floor, which holds even while the copy rests from its last snapshot.
        let catch_up_us = (effort.replay_us - saved.replay_us).max(catch_up.as_micros() as u64);
        catch_up_us * 3 >= replay_us * thirds
            || (effort.log_bytes - saved.log_bytes) * 3
                >= self.log_bytes_between(&config.tuning) * thirds
    }

    /// Rows that have yet to be saved have room kept for them on disk, and may take as much again in the log.
    fn may_lift_cap(&self, progress: &Progress) -> bool {
        let unsaved = progress.bytes.saturating_sub(self.saved_bytes);
        progress.cap_bytes.is_some()
            && unsaved > LEAST_CAP_BYTES.max(progress.bytes / WORLD_BYTES_PER_FREE_BYTE)
    }

    pub(super) fn disk_need(&self, world_bytes: u64) -> DiskNeed {
        DiskNeed {
            world_bytes,
            snapshot_bytes: self.previous.as_ref().map_or(0, Snapshot::disk_bytes),
        }
    }

    /// Whether the log takes much memory beside the rows. The wait keeps a small, busy world from saving all the time.
    /// A module is often what tips it, and until the switch a snapshot would hold both that and the old one.
    fn outweighs_rows(&mut self, progress: &Progress, context: &mut Context<'_>) -> bool {
        let wait = context.tuning().snapshot_replay * SMALL_LOG_REPLAYS;
        let from = *(self.small_log_at)
            .get_or_insert_with(|| context.now() + context.jitter(wait.max(MAX_RETRY_WAIT)));
        let least = context.tuning().snapshot_log_bytes / SMALL_LOG_DIVISOR;
        let grown = progress.effort.log_bytes - self.saved.unwrap_or_default().log_bytes;
        grown >= least.max(progress.bytes / 4)
            && progress.upgrade.is_none()
            && context.has_come(from)
    }

    fn write(&self, (label, frozen): (Label, Frozen), context: &mut Context<'_>) -> Step {
        let (folder, previous) = (context.folder(), self.previous.clone());
        let (nonce, options) = (context.shard.random.random(), context.tuning().snapshots);
        let write =
            move || Writer::new(folder, label, frozen, previous.as_ref(), nonce, options).step();
        Step::Writing(context.spawn("write a snapshot", write), context.now())
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::upgrade::{Stage, Standing};
    use reprise_types::{Position, wire};

    use super::*;
    use crate::fixture::with_context;

    #[test]
    fn a_module_that_outweighs_a_small_world_is_saved_only_after_the_switch() {
        with_context(|context| {
            let mut saver = Saver {
                small_log_at: Some(context.now()),
                ..Saver::default()
            };
            let (began, stage) = (Position(1), Stage::Compiling(Vec::new()));
            // Only a world can make one.
            let candidate = wire::decode(&[0; 4]).unwrap();
            let mut progress = Progress {
                upgrade: Some((Standing { began, stage }.into(), candidate)),
                ..Progress::default()
            };
            progress.effort.log_bytes = context.tuning().snapshot_log_bytes / 2;

            assert!(!saver.outweighs_rows(&progress, context));
            progress.upgrade = None;
            assert!(saver.outweighs_rows(&progress, context));
        });
    }
}
