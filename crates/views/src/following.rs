//! A view actor whose world has a module.

use std::collections::VecDeque;
use std::sync::Arc;

use reprise_actor::{
    Advance, CatalogVersion, Dated, Effect, FromExecutor, LaneId, Published, Ran, ReadLimiter,
    Reader, ReplicatorEvent, SampleOutcome, SampleRequest, SampleRound, Samples, Switch,
    ToExecutor, ToGateway, ToReplicator, ToViews, Watch,
};
use reprise_query::{Catalog, ChangeLog, LiveQuery, Passage};
use reprise_store::{Mirror, Tables};
use reprise_types::Moment;
use reprise_types::probe::{planted, reached};

use super::Place;
use super::audit::FeedAudit;
use super::lanes::{Lanes, Prompt, Request};
use super::laps::Laps;
use super::rows::Rows;
use super::sampler::{LastChanges, Sampler, Task};
use super::watches::Watches;
use crate::limits::MAX_MERGED_BYTES;

pub(super) struct Following {
    place: Place,
    at: Dated,
    catalog_version: CatalogVersion,
    /// The catalog version in which `watches` began. Feeds outlive an upgrade.
    first_catalog_version: CatalogVersion,
    /// Those of the prompt lane.
    watches: Watches,
    lanes: Lanes,
    /// What the executor has run and this has yet to follow, as one, with all of the changes beside it.
    queued: Option<Ran>,
    queued_changes: Vec<Arc<ChangeLog>>,
    queued_bytes: usize,
    rows: Rows,
    /// Requests that wait for a table to be mirrored. A connection has one at a time.
    waiting: VecDeque<ToViews>,
    laps: Laps,
    read_limiter: ReadLimiter,
    /// The gateways plan by it. It is kept here to be audited.
    catalog: Arc<Catalog>,
    feed_audit: FeedAudit,
    last_changes: LastChanges,
    seed: u64,
}

impl Following {
    /// Tells the gateways that every feed has ended.
    pub(super) fn new(
        place: Place,
        published: &Published,
        seed: u64,
        effects: &mut Vec<Effect>,
    ) -> Self {
        let (catalog_version, at) = (published.catalog_version, published.at);
        let news = || ToGateway::Catalog(catalog_version, published.catalog.clone());
        effects.extend(place.gateways().map(|gateway| place.tell(gateway, news())));
        Self {
            watches: Watches::new(place.clone(), LaneId::PROMPT, at.position, seed),
            lanes: Lanes::new(place.clone(), published.read_limiter.meter().clone(), seed),
            queued: None,
            queued_changes: Vec::new(),
            queued_bytes: 0,
            place,
            at,
            catalog_version,
            first_catalog_version: catalog_version,
            rows: Rows::default(),
            waiting: VecDeque::new(),
            laps: Laps::default(),
            read_limiter: published.read_limiter.clone(),
            catalog: published.catalog.clone(),
            feed_audit: FeedAudit::default(),
            last_changes: LastChanges::default(),
            seed,
        }
    }

    /// Goes on under a new schema. The gateways ask again for the changes of view that are dropped.
    pub(super) fn switch(
        &mut self,
        published: &Published,
        passage: &Arc<Passage>,
        effects: &mut Vec<Effect>,
    ) {
        (self.catalog_version, self.at) = (published.catalog_version, published.at);
        std::mem::replace(&mut self.catalog, published.catalog.clone()).audit();
        self.waiting.clear();
        self.laps.clear();
        self.last_changes = LastChanges::default();
        let ended = self
            .watches
            .carry_over(passage, self.at.position)
            .into_iter();
        let ended = ended.map(|feed| (LaneId::PROMPT, feed));
        let switch = Arc::new(Switch {
            catalog_version: self.catalog_version,
            position: self.at.position,
            catalog: published.catalog.clone(),
            passage: passage.clone(),
            ended: ended
                .chain(self.lanes.carry_over(passage, self.at))
                .collect(),
        });
        self.rows
            .want_only(self.watches.feeds().tables().chain(self.lanes.tables()));
        self.rows.restart(published.tables.clone(), effects);

        let place = &self.place;
        let tell = |gateway| place.tell(gateway, ToGateway::Switched(switch.clone()));
        effects.extend(place.gateways().map(tell));
    }

    pub(super) fn on_audited(
        &mut self,
        world_bytes: usize,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        self.watches.age(world_bytes, self.at.position, now);
        self.catalog.audit();
        let has_more = self.feed_audit.begin(self.watches.feeds());
        effects.extend(has_more.then(|| self.place.tell_self(ToViews::AuditMore)));
    }

    /// Changes that have queued are followed together, so a view actor does less for each as it gets busier.
    pub(super) fn on_ran(&mut self, mut ran: Ran, now: Moment, effects: &mut Vec<Effect>) {
        if let Some(mut earlier) = self.queued.take() {
            earlier.notices.append(&mut ran.notices);
            (ran.notices, ran.waiting_since) = (earlier.notices, earlier.waiting_since);
            ran.ran_for += earlier.ran_for;
        }
        self.queued_bytes += ran.changes.bytes();
        self.queued_changes.push(ran.changes.clone());
        self.queued = Some(ran);
        if self.queued_bytes >= MAX_MERGED_BYTES {
            self.follow_queued(now, effects);
        }
    }

    /// Must come before anything else that reads the tables or speaks to a gateway.
    pub(super) fn follow_queued(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        let Some(mut ran) = self.queued.take() else {
            return;
        };
        let (logs, from) = (std::mem::take(&mut self.queued_changes), self.at);
        (self.at, self.queued_bytes) = (ran.at, 0);
        self.last_changes.note(&logs, ran.at.position);
        self.feed_audit
            .before_changes(self.watches.feeds(), &self.place.audits, now);
        let tables = self.rows.follow(&logs, || {
            let problem = "a row, as a view actor had it".to_owned();
            let verdict = ToReplicator::Corrupted(self.catalog_version.generation, problem);
            effects.push(Effect::Replicator(ReplicatorEvent::Local(
                self.place.world,
                verdict,
            )));
        });
        let changes = tables.map(|tables| self.watches.advance(tables, &logs));
        let advance = Advance {
            at: ran.at,
            waiting_since: ran.waiting_since,
            ran_for: ran.ran_for,
            changes: changes.unwrap_or_default(),
            notices: std::mem::take(&mut ran.notices),
        };
        self.hand_out(from, advance, now, effects);

        self.lanes
            .on_changes(&logs, ran.waiting_since, &mut self.watches, now, effects);
        logs.iter()
            .for_each(|log| self.watches.remember(log, effects));
        (self.watches).age(ran.world_bytes, ran.at.position, ran.waiting_since);

        let (feeds, tuning) = (self.watches.feeds(), &self.place.process.config.tuning);
        let is_batching = self.place.process.waiting_writes.is_batching();
        if self
            .rows
            .is_due_to_restart(&ran, feeds.len(), tuning, is_batching)
        {
            if !self.has_waiting_views() {
                self.rows.want_only(feeds.tables());
            }
            self.ask_for_tables(effects);
        }
    }

    /// Those whom it was too costly to take `from` the last position to this one leave first, to be taken there by another lane.
    fn hand_out(&mut self, from: Dated, advance: Advance, now: Moment, effects: &mut Vec<Effect>) {
        if !advance.changes.overrun().is_empty() {
            let views = self.watches.evict(advance.changes.overrun(), effects);
            self.lanes.take_evicted(views, from, now, effects);
        }
        (self.place).hand_out(advance, |it| self.watches.is_watched_by(it), effects);
    }

    pub(super) fn on_tables(&mut self, tables: Tables, now: Moment, effects: &mut Vec<Effect>) {
        if let Some(old) = self.rows.take_written() {
            reached("views: a mirror starts again");
            effects.push(self.audit(old, tables.clone()));
        }
        self.rows.restart(tables, effects);
        for request in std::mem::take(&mut self.waiting) {
            self.serve(request, now, effects);
        }
    }

    /// Has a job compare a mirror with the executor's tables at the same position, and then free it.
    fn audit(&self, mirror: Mirror, tables: Tables) -> Effect {
        let (world, generation) = (self.place.world, self.catalog_version.generation);
        Effect::vital_job(world, "audit a mirror", move || {
            let verdict = match mirror.difference(&tables) {
                Some(table) if !planted("trust-any-mirror") => {
                    let problem = format!("table `{table}`, as a view actor has it");
                    ToReplicator::Corrupted(generation, problem)
                }
                _ => ToReplicator::Wake,
            };
            Effect::Replicator(ReplicatorEvent::Local(world, verdict))
        })
    }

    /// A view that began elsewhere may have a wrong copy's rows in it.
    pub(super) fn on_invalidate_views(&mut self, effects: &mut Vec<Effect>) {
        self.watches.doubt(self.at.position);
        let place = &self.place;
        effects.extend(
            place
                .gateways()
                .map(|it| place.tell(it, ToGateway::InvalidateViews)),
        );
    }

    pub(super) fn flip_bit(&mut self, choice: u64) -> Option<String> {
        self.rows.flip_bit(choice)
    }

    pub(super) fn flip_bit_in_feed(&mut self) -> Option<()> {
        self.watches.flip_bit()
    }

    pub(super) fn on_request(&mut self, request: ToViews, now: Moment, effects: &mut Vec<Effect>) {
        match request {
            ToViews::Release {
                ticket,
                catalog_version,
                lane,
                feeds,
            } => {
                return match lane {
                    _ if catalog_version < self.first_catalog_version => {}
                    LaneId::PROMPT => self.watches.release(ticket, &feeds),
                    _ => self.lanes.release(lane, ticket, feeds),
                };
            }
            ToViews::RoundEnded(lane) => return self.lanes.on_round_ended(lane, effects),
            ToViews::RoundWritten(lane, gateway) => return self.lanes.on_written(lane, gateway),
            ToViews::Sample(round) => return effects.push(self.sample(round, now)),
            ToViews::Sampled(samples) => return effects.push(self.pass_on(samples)),
            ToViews::GatewayFull => return self.lanes.on_gateway_full(now),
            ToViews::Watch(watch) if watch.catalog_version == self.catalog_version => {
                if let Some(watch) = self.laps.admit(watch) {
                    self.on_watch(watch, now, effects);
                }
                return;
            }
            ToViews::Hurry(ticket) => {
                self.laps.hurry(ticket);
                return self.watches.hurry(ticket);
            }
            ToViews::AuditMore => {
                let has_more = self.feed_audit.go_on(self.watches.feeds());
                return effects.extend(has_more.then(|| self.place.tell_self(ToViews::AuditMore)));
            }
            ToViews::NextLap => {
                self.do_slice(effects);
                let due =
                    (self.laps).begin(self.waiting.is_empty(), self.watches.is_opening(), now);
                return (due.into_iter()).for_each(|watch| self.on_watch(watch, now, effects));
            }
            ToViews::Loaded {
                catalog_version, ..
            }
            | ToViews::Resumed {
                catalog_version, ..
            } if catalog_version == self.catalog_version => {}
            // Their gateways have since been told of a new schema, and know what became of these.
            _ => return,
        }
        self.serve(request, now, effects);
    }

    fn sample(&mut self, round: SampleRound, now: Moment) -> Effect {
        // A query's feed keeps its tables in the mirror, but the last of its watchers may have gone since it was due.
        let is_current = round.catalog_version == self.catalog_version;
        let task = |it: &SampleRequest| match is_current && self.rows.has_all(it.query.tables()) {
            true => (self.last_changes).task(it, &mut self.watches, self.at.position),
            false => Task::Answer(SampleOutcome::Skipped),
        };
        let tasks = Vec::from_iter(round.requests.iter().map(task));
        let needs_job = tasks.iter().any(|it| !matches!(it, Task::Answer(_)));
        let Some(tables) = self.rows.mirrored().filter(|_| needs_job) else {
            let answer = |task| match task {
                Task::Answer(outcome) => outcome,
                _ => unreachable!("its tables are mirrored"),
            };
            return self.pass_on(Samples {
                gateway: round.gateway,
                number: round.number,
                position: self.at.position,
                outcomes: tasks.into_iter().map(answer).collect(),
            });
        };
        let sampler = Sampler {
            place: self.place.clone(),
            tables: tables.clone(),
            position: self.at.position,
            catalog: self.catalog.clone(),
            read_limiter: self.read_limiter.clone(),
            secret: self.seed,
            now,
        };
        sampler.job(round, tasks)
    }

    fn pass_on(&self, samples: Samples) -> Effect {
        (self.place).tell(samples.gateway, ToGateway::Sampled(Box::new(samples)))
    }

    fn do_slice(&mut self, effects: &mut Vec<Effect>) {
        if let Some(tables) = self.rows.tables() {
            let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
            let reader = Reader::new(world, tables, self.at, self.catalog_version, tuning);
            effects.extend(self.watches.do_slice(&reader));
            self.watches.tell_of_displaced(effects);
        }
    }

    /// In a quiet world, the next change would otherwise wait for every feed that has been opened since the last.
    pub(super) fn bind_new(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        // A load that is out may yet be refused, and its feeds are then best left unbound.
        let is_due = self.watches.is_opening() || !self.watches.has_loads_out();
        let tables = self.rows.tables().filter(|_| is_due);
        let changes = tables.and_then(|tables| self.watches.bind_new(tables));
        if let Some(changes) = changes.filter(|it| !it.is_empty()) {
            let advance = Advance {
                at: self.at,
                waiting_since: now,
                ran_for: Default::default(),
                changes,
                notices: Default::default(),
            };
            self.hand_out(self.at, advance, now, effects);
        }
    }

    fn on_watch(&mut self, watch: Watch, now: Moment, effects: &mut Vec<Effect>) {
        (self.rows).want(watch.queries.iter().flat_map(LiveQuery::tables));
        self.serve(ToViews::Watch(watch), now, effects);
    }

    fn serve(&mut self, request: ToViews, now: Moment, effects: &mut Vec<Effect>) {
        if self.rows.tables().is_none() {
            reached("views: a change of view waits for a table");
            self.waiting.push_back(request);
            return self.ask_for_tables(effects);
        }
        let Some((request, tables)) = self.divert(request).zip(self.rows.tables()) else {
            return;
        };
        let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
        let reader = Reader::new(world, tables, self.at, self.catalog_version, tuning);
        let watches = &mut self.watches;
        match request {
            ToViews::Watch(watch) => {
                let effect = watches.admit(watch, &self.read_limiter, &reader, now, effects);
                effects.extend(effect);
            }
            ToViews::Loaded { ticket, rows, .. } => {
                watches.on_loaded(ticket, rows, &reader, effects)
            }
            ToViews::Resumed { views, .. } => {
                let finish = |(ticket, missed)| watches.on_resumed(ticket, missed, &reader);
                effects.extend(views.into_iter().filter_map(finish));
            }
            _ => unreachable!("it reads no table"),
        }
        self.watches.tell_of_displaced(effects);
    }

    /// Whether the executor's next news must wait for the other lanes.
    pub(super) fn must_defer(
        &mut self,
        news: &FromExecutor,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) -> bool {
        matches!(news, FromExecutor::Published(it) if it.passage.is_some())
            && self.lanes.delay_switch(now, effects)
    }

    pub(super) fn poll_lanes(&mut self, is_draining: bool, now: Moment, effects: &mut Vec<Effect>) {
        // A lane is given no view until the mirror has its tables, so it never waits for the executor.
        let Some(tables) = self.rows.mirrored().filter(|_| !self.lanes.is_empty()) else {
            return;
        };
        let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
        let prompt = Prompt {
            watches: &mut self.watches,
            reader: &Reader::new(world, tables, self.at, self.catalog_version, tuning),
            read_limiter: &self.read_limiter,
        };
        self.lanes.poll(prompt, is_draining, now, effects);
    }

    /// Hands a step of a change of view to its connection's lane, or gives it back if that is the prompt one.
    fn divert(&mut self, request: ToViews) -> Option<ToViews> {
        let (ToViews::Watch(Watch { ticket, .. }) | ToViews::Loaded { ticket, .. }) = request
        else {
            return Some(request);
        };
        let requests = self.lanes.requests_of(ticket);
        match (
            requests.filter(|_| !self.watches.is_interrupted(ticket)),
            request,
        ) {
            (Some(requests), ToViews::Watch(watch)) => requests.push(Request::Watch(watch)),
            (Some(requests), ToViews::Loaded { rows, .. }) => {
                requests.push(Request::Loaded(ticket, rows))
            }
            (_, request) => return Some(request),
        }
        None
    }

    pub(super) fn end_turn(&mut self, effects: &mut Vec<Effect>) {
        if let Some(tables) = self.rows.tables() {
            let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
            let reader = Reader::new(world, tables, self.at, self.catalog_version, tuning);
            self.watches.resume(&reader, effects);
        }
        self.watches.tell_of_displaced(effects);
        // A round in which every view had to be loaded has no job, whose end would begin the next.
        let has_work = self.watches.has_due_resumes() || self.watches.has_slices();
        if self.waiting.is_empty()
            && (self.laps).call_next(has_work && self.rows.tables().is_some())
        {
            effects.push(self.place.tell_self(ToViews::NextLap));
        }
        if self.watches.feeds().is_empty() && !self.has_waiting_views() {
            if self.rows.is_written() {
                self.rows.want_only(std::iter::empty());
                return self.ask_for_tables(effects);
            }
            self.rows.clear(effects);
        }
    }

    /// Whether the mirror must keep tables that the prompt lane's feeds may not read.
    fn has_waiting_views(&self) -> bool {
        !self.lanes.is_empty()
            || !self.waiting.is_empty()
            || self.watches.has_waiting_views()
            || self.watches.is_opening()
    }

    fn ask_for_tables(&mut self, effects: &mut Vec<Effect>) {
        if self.rows.ask() {
            let share = ToExecutor::Share(self.place.id);
            effects.push(self.place.tell_executor(share));
        }
    }
}
