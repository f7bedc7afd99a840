//! An executor that has a state.

mod announcing;
mod catalog_versions;
mod corruption;
mod failed_timers;
mod handover;
mod logs;
mod revisions;
mod scouting;
mod serving;
mod snapshots;
mod timer_slack;

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use reprise_actor::metrics::CopyMeter;
use reprise_actor::{
    CatalogVersion, DirectoryAuditor, DirectorySnapshot, DisconnectCosts, Divergence, Effect,
    Effort, Fault, FrozenViews, Offenders, Process, Promise, ReadLimiter, Report, State,
    StateGeneration, Stopwatch, Timings,
};
use reprise_query::Event;
use reprise_snapshot::Label;
use reprise_store::prefetch_whole;
use reprise_types::input::{Batch, Input};
use reprise_types::upgrade::Standing;
use reprise_types::{BatchDecoder, LogIndex, Moment, Position, WorldId, whereabouts};
use reprise_wal::Entry;
use reprise_world::limits::MAX_PART_BYTES;
use reprise_world::{Frozen, GuestBytes, Output, World};

use self::catalog_versions::is_step_of_upgrade;
use self::handover::Handover;
use self::scouting::Scouting;
use self::timer_slack::TimerSlack;
use super::candidates::Candidates;
use super::checks::{Checks, HashQuorum};
use super::timings::{Summing, apply_timed};
use crate::limits::{
    FIRST_UNANNOUNCED, LEAST_UNANNOUNCED_TIME, LONG_ENTRY, MAX_QUICK_UNANNOUNCED, MAX_UNANNOUNCED,
    REPLAY_US_PER_POSITION,
};

pub(super) struct Running {
    pub world: World,
    /// The world, and the last entry that it has run.
    applied: Label,
    process: Arc<Process>,
    decoder: BatchDecoder,
    /// The entries that it has been given and has yet to begin, and when it was given them.
    given: (std::vec::IntoIter<Entry>, Moment),
    /// The batch of `applied` while only a part of it has run, and how many of its inputs have.
    unfinished: Option<(Entry, Batch, usize)>,
    /// What the entries after `announced` did.
    output: Output,
    /// What that weighs.
    output_bytes: usize,
    timings: Timings,
    departures: DisconnectCosts,
    announced: Option<LogIndex>,
    /// The first actions of a flush have waited longest for the disks, and decide the tail. So they
    /// are announced soon, and those behind them in larger and cheaper runs.
    unannounced_limit: usize,
    /// When the last turn ended. Entries that were handed over before that have found it behind.
    rested_at: Option<Moment>,
    effort: Effort,
    timer_slack: TimerSlack,
    /// How many it has run. A position cannot say, since it leaps.
    pub transactions: u64,
    checks: Checks,
    /// The request for a snapshot, while it waits for a majority's hashes.
    wanted_snapshot: Option<(Candidates, Promise<(Label, Frozen)>)>,
    handover: Handover,
    scouting: Scouting,
    catalog_version: CatalogVersion,
    /// What the gateways were last told of it.
    upgrade: Option<Arc<Standing>>,
    /// What the directory last told the other actors.
    directory: Option<DirectorySnapshot>,
    directory_auditor: DirectoryAuditor,
    /// What it said when a majority last had its hashes.
    agreed_directory: Option<DirectorySnapshot>,
    logs: logs::Logs,
    /// The position that the state was loaded at.
    logs_since: Position,
    /// When the first of the entries after `announced` was handed over.
    waiting_since: Option<Moment>,
    read_limiter: ReadLimiter,
    frozen_views: FrozenViews,
    offenders: Offenders,
    /// How many failed timers the metrics last said were kept, and discarded.
    failed_timer_counts: Option<(u64, u64)>,
    /// Whether the metrics may be following a repeating timer that has failed.
    may_have_failing_repeats: bool,
    /// What the metrics were last told of the outbox.
    reported_outside: Option<Arc<reprise_world::outside::Outside>>,
    /// What the node was last told is free for guests.
    free_for_guests: Option<GuestBytes>,
    pub(crate) meter: Arc<CopyMeter>,
}

impl Running {
    pub(super) fn new(id: WorldId, process: Arc<Process>, state: State) -> Self {
        let State {
            generation,
            world,
            index,
            epoch,
            configuration,
            is_proven,
            voters,
            suspicion,
        } = state;
        let mut checks = Checks::new(
            HashQuorum {
                node: process.config.node,
                configuration,
                founders: voters,
            },
            suspicion,
        );
        if is_proven {
            checks.begin_from_proof(&world);
        }
        let meter = process.metrics.meter(id);
        Self {
            logs_since: world.position(),
            timer_slack: TimerSlack::new(world.time()),
            world: *world,
            applied: Label {
                world: id,
                index,
                epoch,
                configuration,
            },
            read_limiter: ReadLimiter::new(id, meter.clone()),
            frozen_views: FrozenViews::new(&process.frozen),
            meter,
            process,
            decoder: BatchDecoder::default(),
            given: Default::default(),
            unfinished: None,
            output: Output::default(),
            output_bytes: 0,
            timings: Timings::new(),
            departures: DisconnectCosts::new(),
            announced: None,
            unannounced_limit: FIRST_UNANNOUNCED,
            rested_at: None,
            effort: Effort::default(),
            transactions: 0,
            checks,
            wanted_snapshot: None,
            handover: Handover::default(),
            scouting: Scouting::default(),
            catalog_version: CatalogVersion {
                generation,
                publishes: 0,
            },
            upgrade: None,
            directory: None,
            directory_auditor: DirectoryAuditor::default(),
            agreed_directory: None,
            logs: Default::default(),
            waiting_since: None,
            offenders: Offenders::default(),
            free_for_guests: None,
            failed_timer_counts: None,
            may_have_failing_repeats: true,
            reported_outside: None,
        }
    }

    pub(super) fn generation(&self) -> StateGeneration {
        self.catalog_version.generation
    }

    pub(super) fn begin(&mut self, effects: &mut Vec<Effect>) -> Result<(), Fault> {
        if self.world.is_published() {
            self.replan(None, effects)?;
        }
        self.add_upgrade_predicates();
        self.add_restore_predicates();
        self.list(effects)?;
        // No entry may follow for as long as the directory is down.
        if self.agreed_directory.is_some() {
            self.announce(effects);
        }
        Ok(())
    }

    /// Takes entries, for [`go_on`](Self::go_on) to run.
    pub(super) fn accept(&mut self, first: LogIndex, entries: Vec<Entry>, at: Moment) {
        // It has as a rule gone cold since its last turn.
        prefetch_whole(self);
        assert_eq!(first.0, self.applied.index.0 + 1, "entries arrive in order");
        if self
            .rested_at
            .take_if(|rested_at| *rested_at <= at)
            .is_some()
        {
            self.unannounced_limit = FIRST_UNANNOUNCED;
        }
        self.given = (entries.into_iter(), at);
    }

    /// Whether it has yet to run all that it has accepted.
    pub(super) fn has_more(&self) -> bool {
        self.unfinished.is_some() || self.given.0.len() > 0
    }

    /// Runs what it has accepted. It stops early, even within an entry, once it has handed over so
    /// much that it may have to wait for its view actors.
    ///
    /// It breaks off after a long entry, whose timings should be sent at once: until the scheduler has them, it
    /// lets more such calls into the log as if they were cheap.
    pub(super) fn go_on(
        &mut self,
        stopwatch: &mut dyn Stopwatch,
        effects: &mut Vec<Effect>,
    ) -> Result<ControlFlow<()>, Fault> {
        while self.has_more() {
            let measured = self.effort.measured;
            if self.unfinished.is_none() {
                self.begin_entry(effects)?;
            }
            whereabouts::enter(self.applied.world, self.applied.index);
            self.waiting_since.get_or_insert(self.given.1);
            // A few bytes of log can stand for a whole import, in any number of worlds at once.
            let mut to_run = (self.unfinished.iter()).flat_map(|(_, it, done)| &it.inputs[*done..]);
            let process = (to_run.any(Input::completes_import)).then(|| self.process.clone());
            let _alone = process.as_ref().map(|it| it.importing.lock());
            if let Some(unfinished) = self.unfinished.take() {
                self.run(unfinished, stopwatch, effects)?;
            }

            let is_long = self.effort.measured > measured + LONG_ENTRY;
            if is_long || self.output_bytes > MAX_PART_BYTES {
                self.list(effects)?;
                self.announce(effects);
                return Ok(if is_long { Break(()) } else { Continue(()) });
            }
            if self.has_enough_to_announce() {
                self.unannounced_limit = MAX_UNANNOUNCED.min(self.unannounced_limit * 3);
                self.list(effects)?;
                self.announce(effects);
            }
        }
        self.list(effects).map(Continue)
    }

    /// Each announcement wakes two other threads. So a world that is behind, and whose calls are very quick, gathers more.
    fn has_enough_to_announce(&self) -> bool {
        let count = self.handover.changes.len() + self.output.notices.len();
        let is_hasty = self.unannounced_limit == MAX_UNANNOUNCED
            && self.effort.measured < self.handover.measured + LEAST_UNANNOUNCED_TIME;
        count
            > if is_hasty {
                MAX_QUICK_UNANNOUNCED
            } else {
                self.unannounced_limit
            }
    }

    fn begin_entry(&mut self, effects: &mut Vec<Effect>) -> Result<(), Fault> {
        let entry = self.given.0.next().expect("there is more");
        self.check_seal(&entry)?;
        let batch = (!entry.data.is_empty()).then(|| self.decoder.decode(&entry.data));
        if batch.iter().flatten().any(is_step_of_upgrade) {
            self.announce(effects);
        }
        if let Some(Ok(batch)) = &batch {
            self.warn_view_actors(batch, effects);
        }
        self.applied.index.0 += 1;
        self.applied.epoch = entry.epoch;
        whereabouts::enter(self.applied.world, self.applied.index);
        self.prefetch_entry();
        if let Some(batch) = batch {
            self.effort.log_bytes += entry.data.len() as u64;
            self.unfinished = Some((entry, batch.map_err(|error| self.fault(error))?, 0));
        }
        Ok(())
    }

    /// Runs the next part of a batch, which for most is all of it.
    fn run(
        &mut self,
        (sealed, batch, mut done): (Entry, Batch, usize),
        stopwatch: &mut dyn Stopwatch,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Fault> {
        let from = self.world.position();
        let (changes, events) = (self.output.changes.len(), self.output.events.len());
        let revision = self.world.revision();
        let entry = (self.applied.index, &batch);
        let applied = apply_timed(
            &mut self.world,
            entry,
            &mut done,
            &mut self.output,
            Summing {
                stopwatch,
                total: &mut self.effort.measured,
            },
            (&mut self.timings, &mut self.departures),
        );
        if self.world.revision() != revision {
            self.on_revised(effects)?;
        }
        let has_ended = applied.map_err(|fault| self.fault(fault))?;
        // Each call's arguments stayed in the entry until its turn came.
        self.check_seal(&sealed)?;
        self.output_bytes += self.output.part_bytes;
        let to = self.world.position();
        // A leap of positions is no work, and no view is resumed across it.
        let has_leapt = std::mem::take(&mut self.output.has_leapt);
        let from = if has_leapt { Position(to.0 - 1) } else { from };
        let positions = if self.output.published {
            1
        } else {
            to.0 - from.0
        };
        self.transactions += positions;
        self.effort.replay_us += positions * REPLAY_US_PER_POSITION;

        if std::mem::take(&mut self.output.published) {
            let plan = self
                .output
                .plan
                .take()
                .filter(|_| is_step_of_upgrade(&batch));
            self.timer_slack = TimerSlack::new(self.world.time());
            self.replan(plan, effects)?;
        } else {
            self.note_timers(changes);
            let events = self.output.events[events..].iter().map(|event| Event {
                table: event.table,
                row: &event.row,
                changes_before: event.changes_before - changes,
            });
            (self.handover.changes).push(from, to, &self.output.changes[changes..], events);
            // The next entry's changes then go where these were, which is in the cache.
            self.output.changes.truncate(changes);
        }

        self.add_upgrade_predicates();
        self.add_restore_predicates();
        self.checks.follow(&mut self.output.footprints);
        if !has_ended {
            self.unfinished = Some((sealed, batch, done));
            return Ok(());
        }
        self.decoder.recycle(batch.inputs);
        let has_checks = !batch.checks.is_empty();
        for check in batch.checks {
            let checked = self.checks.apply(check, self.applied.index, &self.world);
            checked.map_err(|divergence| self.diverged(divergence))?;
            self.applied.configuration = self.checks.configuration();
            self.settle_checks(effects);
        }
        if has_checks {
            self.offer_snapshot(effects);
        }
        Ok(())
    }

    /// Looks for timers among the changes from `first` on. Only a node that is batching gains by that.
    fn note_timers(&mut self, first: usize) {
        let delay = match self.process.waiting_writes.is_batching() {
            true => self
                .world
                .shortest_timer_delay(&self.output.changes[first..]),
            false => Some(Duration::ZERO),
        };
        self.timer_slack.on_entry(self.world.time(), delay);
    }

    fn settle_checks(&mut self, effects: &mut Vec<Effect>) {
        if let Some(first) = self.checks.settle() {
            let table = self
                .world
                .tables()
                .schema()
                .tables
                .get(usize::from(first.table.0));
            effects.push(Effect::Report(Report::FirstDifference {
                world: self.applied.world,
                position: first.position,
                table: table.map_or_else(|| first.table.to_string(), |table| table.name.clone()),
            }));
        }
    }

    fn fault(&self, problem: impl std::fmt::Display) -> Fault {
        let through = self.applied.index;
        Fault {
            reason: format!("entry {through} cannot be run: {problem}"),
            through,
            place: None,
            divergence: None,
            unknown_revision: None,
        }
    }

    fn diverged(&self, divergence: Divergence) -> Fault {
        Fault {
            reason: divergence.to_string(),
            through: self.applied.index,
            place: None,
            divergence: Some(Box::new(divergence)),
            unknown_revision: None,
        }
    }
}
