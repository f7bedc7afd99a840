//! An executor that has a state.

mod editions;
mod revisions;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use reprise_disk::Entry;
use reprise_disk::snapshot::Label;
use reprise_query::Budget;
use reprise_types::input::Batch;
use reprise_types::upgrade::Standing;
use reprise_types::{
    Digest, Error, Identity, LogIndex, LogLine, Moment, Revision, WorldId, whereabouts, wire,
};
use reprise_world::{Output, World};

use self::editions::is_step_of_upgrade;
use super::checks::{Checks, Divergence, Jury};
use super::offenders::{self, Offenders};
use super::quotas::{Permit, Purpose, Quotas};
use super::reader::Reader;
use super::views::Views;
use super::{Edition, Incarnation, State, ToExecutor};
use crate::gateway::{Advance, Done, Ticket, ToGateway};
use crate::limits::{
    FIRST_UNANNOUNCED, MAX_INLINE_BYTES, MAX_LOG_LINES, MAX_UNANNOUNCED, REPLAY_US_PER_POSITION,
};
use crate::listing::Listing;
use crate::metrics::CopyMeter;
use crate::replicator::{Effort, Fault, Progress, ToReplicator};
use crate::{Effect, GatewayEvent, Process, ReplicatorEvent, Report};

pub(super) struct Running {
    pub world: World,
    /// The world, and the last entry that it has run.
    applied: Label,
    process: Arc<Process>,
    seed: u64,
    /// What the entries after `announced` did.
    output: Output,
    announced: Option<LogIndex>,
    /// The first actions of a flush have waited longest for the disks, and decide the tail. So they
    /// are announced soon, and those behind them in larger and cheaper runs.
    unannounced_limit: usize,
    /// When the last turn ended. Entries that were handed over before that have found it behind.
    rested_at: Option<Moment>,
    effort: Effort,
    checks: Checks,
    /// `None` until the world has a module.
    views: Option<Views>,
    edition: Edition,
    /// The edition in which `views` began. Feeds outlive an upgrade.
    views_since: Edition,
    /// What the gateways were last told of it.
    upgrade: Option<Arc<Standing>>,
    /// The hash of the tables, and the revision, when the directory last told the other actors.
    listed: Option<(Digest, Revision)>,
    logs: VecDeque<LogLine>,
    /// When the first of the entries after `announced` was handed over.
    waiting_since: Option<Moment>,
    quotas: Quotas,
    offenders: Offenders,
    meter: Arc<CopyMeter>,
}

impl Running {
    pub(super) fn new(id: WorldId, process: Arc<Process>, seed: u64, state: State) -> Self {
        let State {
            incarnation,
            world,
            index,
            epoch,
            roster,
            suspicion,
        } = state;
        let checks = Checks::new(
            Jury {
                node: process.config.node,
                roster,
            },
            suspicion,
        );
        Self {
            world: *world,
            applied: Label {
                world: id,
                index,
                epoch,
                roster,
            },
            meter: process.metrics.meter(id),
            process,
            seed,
            output: Output::default(),
            announced: None,
            unannounced_limit: FIRST_UNANNOUNCED,
            rested_at: None,
            effort: Effort::default(),
            checks,
            views: None,
            edition: Edition {
                incarnation,
                publishes: 0,
            },
            views_since: Edition::default(),
            upgrade: None,
            listed: None,
            logs: VecDeque::new(),
            waiting_since: None,
            quotas: Quotas::default(),
            offenders: Offenders::default(),
        }
    }

    pub(super) fn incarnation(&self) -> Incarnation {
        self.edition.incarnation
    }

    pub(super) fn begin(&mut self, effects: &mut Vec<Effect>) -> Result<(), Fault> {
        match self.world.is_published() {
            true => self.replan(None, effects),
            false => Ok(()),
        }
    }

    pub(super) fn apply(
        &mut self,
        first: LogIndex,
        entries: &[Entry],
        at: Moment,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Fault> {
        assert_eq!(first.0, self.applied.index.0 + 1, "entries arrive in order");
        if self
            .rested_at
            .take_if(|rested_at| *rested_at <= at)
            .is_some()
        {
            self.unannounced_limit = FIRST_UNANNOUNCED;
        }
        for entry in entries {
            let batch = (!entry.data.is_empty()).then(|| wire::decode(&entry.data));
            if batch.iter().flatten().any(is_step_of_upgrade) {
                self.announce(effects);
            }
            self.applied.index.0 += 1;
            self.applied.epoch = entry.epoch;
            whereabouts::enter(self.applied.world, self.applied.index);
            self.waiting_since.get_or_insert(at);
            if let Some(batch) = batch {
                let batch = batch.map_err(|error| self.fault(error))?;
                self.effort.log_bytes += entry.data.len() as u64;
                self.run(batch, effects)?;
            }
            if self.output.changes.len() + self.output.notices.len() > self.unannounced_limit {
                self.unannounced_limit = MAX_UNANNOUNCED.min(self.unannounced_limit * 3);
                self.announce(effects);
            }
        }
        Ok(())
    }

    fn run(&mut self, batch: Batch, effects: &mut Vec<Effect>) -> Result<(), Fault> {
        let from = self.world.position();
        let (changes, events) = (self.output.changes.len(), self.output.events.len());
        let revision = self.world.revision();
        let applied = self.world.apply(&batch, &mut self.output);
        if self.world.revision() != revision {
            self.on_revised(effects)?;
        }
        applied.map_err(|fault| self.fault(fault))?;
        let to = self.world.position();
        // A restored world opens with a leap of positions, which is no work.
        let positions = if self.output.published {
            1
        } else {
            to.0 - from.0
        };
        self.effort.replay_us += positions * REPLAY_US_PER_POSITION;

        if std::mem::take(&mut self.output.published) {
            let plan = self
                .output
                .plan
                .take()
                .filter(|_| is_step_of_upgrade(&batch));
            self.replan(plan, effects)?;
        } else if let Some(views) = &mut self.views {
            views.remember(
                from,
                to,
                &self.output.changes[changes..],
                &self.output.events[events..],
            );
        }

        self.checks.follow(&mut self.output.footprints);
        for check in batch.checks {
            let checked = self.checks.apply(check, self.applied.index, &self.world);
            checked.map_err(|divergence| self.diverged(divergence))?;
            self.applied.roster = self.checks.roster();
            self.settle_checks(effects);
        }
        Ok(())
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

    pub(super) fn end_turn(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        self.announce(effects);
        self.rested_at = Some(now);
        if let (reader, Some(views)) = self.reader() {
            views.resume(&reader, effects);
        }
    }

    /// Tells the gateways and the replicator what the latest entries did.
    pub(super) fn announce(&mut self, effects: &mut Vec<Effect>) {
        let Label { world, index, .. } = self.applied;
        if self.announced.replace(index) == Some(index) {
            return;
        }
        // Before anyone can see its effects, so that this node never agrees to fail one of its inputs.
        (self.process.breadcrumbs.reach(world)).fetch_max(index.0, Ordering::Relaxed);
        if world == WorldId::DIRECTORY {
            self.list(effects);
        }
        self.announce_upgrade(effects);
        if let Some(since) = self.waiting_since.take() {
            self.fan_out(since, effects);
            self.announce_bars(since, effects);
            (self.meter).on_work(self.world.tables().schema(), &self.output, since);
        }

        self.effort.work_us += (self.output.runs.iter())
            .map(|run| u64::from(run.work_us))
            .sum::<u64>();
        self.effort.replay_us += self
            .output
            .costs
            .iter()
            .map(|it| u64::from(it.work_us))
            .sum::<u64>();
        self.logs.extend(self.output.logs.drain(..));
        self.logs
            .drain(..self.logs.len().saturating_sub(MAX_LOG_LINES));
        self.output.clear();

        let progress = ToReplicator::Executed(Box::new(Progress {
            incarnation: self.incarnation(),
            index,
            position: self.world.position(),
            revision: self.world.revision(),
            next_due: self.world.next_due(),
            ration: self.world.ration(),
            processes: self.world.attached_processes().collect(),
            upgrade: (self.world.candidate())
                .and_then(|it| Some((self.upgrade.clone()?, it.clone()))),
            effort: self.effort,
            bytes: self.world.tables().logical_bytes(),
            checks: self.checks.progress(),
        }));
        effects.push(Effect::Replicator(ReplicatorEvent::Local(world, progress)));
    }

    fn list(&mut self, effects: &mut Vec<Effect>) {
        let gist = (self.world.tables().hash(), self.world.revision());
        if self.listed.replace(gist) != Some(gist) {
            let (world, listing) = (WorldId::DIRECTORY, Listing::of(&self.world));
            self.process.metrics.on_listed(&listing);
            let listed = ToReplicator::Listed(listing.clone());
            effects.push(Effect::Replicator(ReplicatorEvent::Local(world, listed)));
            let news = || ToGateway::Listed(listing.clone());
            self.process.tell_gateways(world, effects, news);
        }
    }

    fn fan_out(&mut self, waiting_since: Moment, effects: &mut Vec<Effect>) {
        let Process { config, boot, .. } = &*self.process;
        let notices = self.output.notices.drain(..);
        let notices = notices.filter(|it| (it.to.node, it.to.boot) == (config.node, *boot));
        let notices: Vec<_> = notices.collect();

        let views = self.views.as_mut();
        let changes = views.map(|views| views.advance(self.world.tables(), &self.output));
        let changes = changes.unwrap_or_default();
        let has_changes = changes.iter().next().is_some() || !changes.overrun().is_empty();
        let advance = Arc::new(Advance {
            position: self.world.position(),
            last_regular: self.world.last_regular(),
            waiting_since,
            changes,
            notices,
        });

        for gateway in config.gateway_ids() {
            let is_watching = self
                .views
                .as_ref()
                .is_some_and(|it| it.is_watched_by(gateway));
            let mut tickets = advance
                .notices
                .iter()
                .map(|notice| Ticket(notice.to.ticket));
            if has_changes && is_watching || tickets.any(|it| it.gateway() == gateway) {
                let news = ToGateway::Advanced(advance.clone());
                effects.push(Effect::Gateway(
                    gateway,
                    GatewayEvent::Local(self.applied.world, news),
                ));
            }
        }
    }

    /// Lets the gateways refuse what the world would only turn away.
    fn announce_bars(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        if self.output.bars.is_empty() {
            return;
        }
        let (world, schema) = (self.applied.world, self.world.tables().schema());
        for bar in &self.output.bars {
            effects.extend(
                self.offenders
                    .report(world, offenders::describe(bar, schema), now),
            );
        }
        let (time, bars) = (self.world.time(), Arc::<[_]>::from(&self.output.bars[..]));
        let news = || ToGateway::Barred(self.edition, time, bars.clone());
        self.process.tell_gateways(world, effects, news);
    }

    pub(super) fn serve(&mut self, request: ToExecutor, now: Moment, effects: &mut Vec<Effect>) {
        self.announce(effects);

        let (world, position) = (self.applied.world, self.world.position());
        let effect = match request {
            ToExecutor::Freeze(promise) => Some(promise.keep((self.applied, self.world.freeze()))),
            ToExecutor::Lend(promise) => Some(promise.keep(self.world.tables().clone())),
            ToExecutor::Sync(ticket) => Some(ticket.done(world, Done::Synced)),
            ToExecutor::Inspect(ticket) => Some(ticket.done(world, self.inspect())),
            ToExecutor::Logs { ticket, after } => {
                let lines = self
                    .logs
                    .iter()
                    .filter(|line| line.position > after)
                    .cloned();
                Some(ticket.done(world, Done::Logs(position, lines.collect())))
            }
            ToExecutor::Blame(viewer) => {
                self.quotas.penalise(viewer, now);
                self.meter.on_throttled_reader(viewer, now);
                let offence = format!("a live query of {viewer} was too costly to follow");
                self.offenders.report(world, offence, now)
            }
            ToExecutor::Query {
                ticket,
                edition,
                viewer,
                query,
            } => Some(match self.permit(viewer, Purpose::Other, now, effects) {
                Ok(permit) => self.reader().0.query(ticket, edition, permit, *query),
                Err(error) => ticket.done(world, Done::Queried(Err(error))),
            }),
            ToExecutor::Watch(watch) if watch.edition == self.edition => {
                match self.permit(watch.viewer, watch.purpose, now, effects) {
                    Ok(permit) => {
                        self.with_views(|views, reader| views.watch(watch, permit, reader))
                    }
                    Err(error) => Some(watch.ticket.done(world, Done::Watching(Err(error)))),
                }
            }
            ToExecutor::Loaded {
                ticket,
                edition,
                rows,
            } if edition == self.edition => {
                self.with_views(|views, reader| views.on_loaded(ticket, rows, reader))
            }
            ToExecutor::Resumed {
                edition,
                views: resumed,
            } if edition == self.edition => self.with_views(|views, reader| {
                let finish = |(ticket, missed)| views.on_resumed(ticket, missed, reader);
                effects.extend(resumed.into_iter().map(finish));
                None
            }),
            ToExecutor::Release {
                ticket,
                edition,
                viewer,
                feeds,
            } if edition >= self.views_since => self.with_views(|views, _| {
                views.release(ticket.gateway(), viewer, &feeds);
                None
            }),
            // Their gateways have since been told of a new schema, and know what became of these.
            ToExecutor::Watch(_)
            | ToExecutor::Loaded { .. }
            | ToExecutor::Resumed { .. }
            | ToExecutor::Release { .. } => None,
        };
        effects.extend(effect);
    }

    fn inspect(&self) -> Done {
        let world = &self.world;
        Done::Inspected(world.position(), world.hashes(), world.room())
    }

    fn permit(
        &mut self,
        viewer: Identity,
        purpose: Purpose,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) -> Result<Permit, Error> {
        let permit = self
            .quotas
            .permit(viewer, purpose, &self.process.config.tuning, now);
        permit.inspect_err(|_| {
            self.meter.on_throttled_reader(viewer, now);
            let offence = format!("the queries of {viewer} have been reading too much");
            effects.extend(self.offenders.report(self.applied.world, offence, now));
        })
    }

    fn with_views(
        &mut self,
        act: impl FnOnce(&mut Views, &Reader<'_>) -> Option<Effect>,
    ) -> Option<Effect> {
        let (reader, views) = self.reader();
        act(views?, &reader)
    }

    fn reader(&mut self) -> (Reader<'_>, Option<&mut Views>) {
        let reader = Reader {
            world: self.applied.world,
            tables: self.world.tables(),
            position: self.world.position(),
            edition: self.edition,
            inline: Budget {
                rows: self.process.config.tuning.inline_rows,
                bytes: MAX_INLINE_BYTES,
            },
        };
        (reader, self.views.as_mut())
    }
}
