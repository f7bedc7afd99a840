//! A view actor whose world has a module.

use std::collections::VecDeque;
use std::sync::Arc;

use reprise_actor::{
    Advance, CatalogVersion, Done, Effect, Published, Ran, ReadLimiter, Reader, ReplicatorEvent,
    Switch, ToExecutor, ToGateway, ToReplicator, ToViews, Watch,
};
use reprise_query::{Catalog, LiveQuery, Passage};
use reprise_store::{Mirror, Tables};
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, Position};

use super::Place;
use super::audit::FeedAudit;
use super::laps::Laps;
use super::rows::Rows;
use super::watches::Watches;

pub(super) struct Following {
    place: Place,
    position: Position,
    catalog_version: CatalogVersion,
    /// The catalog version in which `watches` began. Feeds outlive an upgrade.
    first_catalog_version: CatalogVersion,
    watches: Watches,
    rows: Rows,
    /// Requests that wait for a table to be mirrored. A connection has one at a time.
    waiting: VecDeque<ToViews>,
    laps: Laps,
    read_limiter: ReadLimiter,
    /// The gateways plan by it. It is kept here to be audited.
    catalog: Arc<Catalog>,
    feed_audit: FeedAudit,
}

impl Following {
    /// Tells the gateways that every feed has ended.
    pub(super) fn new(
        place: Place,
        published: &Published,
        seed: u64,
        effects: &mut Vec<Effect>,
    ) -> Self {
        let (catalog_version, position) = (published.catalog_version, published.position);
        let news = || ToGateway::Catalog(catalog_version, published.catalog.clone());
        effects.extend(place.gateways().map(|gateway| place.tell(gateway, news())));
        Self {
            watches: Watches::new(place.clone(), position, seed),
            place,
            position,
            catalog_version,
            first_catalog_version: catalog_version,
            rows: Rows::default(),
            waiting: VecDeque::new(),
            laps: Laps::default(),
            read_limiter: published.read_limiter.clone(),
            catalog: published.catalog.clone(),
            feed_audit: FeedAudit::default(),
        }
    }

    /// Goes on under a new schema. The gateways ask again for the changes of view that are dropped.
    pub(super) fn switch(
        &mut self,
        published: &Published,
        passage: &Arc<Passage>,
        effects: &mut Vec<Effect>,
    ) {
        (self.catalog_version, self.position) = (published.catalog_version, published.position);
        std::mem::replace(&mut self.catalog, published.catalog.clone()).audit();
        self.waiting.clear();
        self.laps.clear();
        let switch = Arc::new(Switch {
            catalog_version: self.catalog_version,
            position: self.position,
            catalog: published.catalog.clone(),
            passage: passage.clone(),
            ended: self.watches.carry_over(passage, self.position),
        });
        self.rows.want_only(self.watches.feeds().tables());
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
        self.watches.age(world_bytes, self.position, now);
        self.catalog.audit();
        let has_more = self.feed_audit.begin(self.watches.feeds());
        effects.extend(has_more.then(|| self.place.tell_self(ToViews::AuditMore)));
    }

    pub(super) fn on_ran(&mut self, mut ran: Ran, now: Moment, effects: &mut Vec<Effect>) {
        self.position = ran.position;
        self.feed_audit.before_changes(self.watches.feeds(), now);
        let tables = self.rows.follow(&ran.changes, || {
            let problem = "a row, as a view actor had it".to_owned();
            let verdict = ToReplicator::Corrupted(self.catalog_version.generation, problem);
            effects.push(Effect::Replicator(ReplicatorEvent::Local(
                self.place.world,
                verdict,
            )));
        });
        let waited = now.since(ran.waiting_since);
        let changes = tables.map(|tables| self.watches.advance(tables, &ran.changes, waited));
        let advance = Advance {
            position: ran.position,
            waiting_since: ran.waiting_since,
            changes: changes.unwrap_or_default(),
            notices: std::mem::take(&mut ran.notices),
        };
        self.hand_out(advance, now, effects);

        self.watches.remember(&ran.changes);
        (self.watches).age(ran.world_bytes, ran.position, ran.waiting_since);

        let (feeds, tuning) = (self.watches.feeds(), &self.place.process.config.tuning);
        if self.rows.is_due_to_restart(&ran, feeds.len(), tuning) {
            if !self.has_waiting_views() {
                self.rows.want_only(feeds.tables());
            }
            self.ask_for_tables(effects);
        }
    }

    fn hand_out(&mut self, advance: Advance, now: Moment, effects: &mut Vec<Effect>) {
        for viewer in self.watches.overrun_newcomers(&advance.changes) {
            effects.extend(self.read_limiter.penalise(viewer, now));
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
        self.watches.doubt(self.position);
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
                ref feeds,
                ..
            } => {
                if catalog_version >= self.first_catalog_version {
                    self.watches.release(ticket, feeds);
                }
                return;
            }
            ToViews::Watch(watch) if watch.catalog_version == self.catalog_version => {
                if let Some(watch) = self.laps.admit(watch) {
                    self.on_watch(watch, now, effects);
                }
                return;
            }
            ToViews::AuditMore => {
                let has_more = self.feed_audit.go_on(self.watches.feeds());
                return effects.extend(has_more.then(|| self.place.tell_self(ToViews::AuditMore)));
            }
            ToViews::NextLap => {
                self.do_slice(now, effects);
                let due = (self.laps).begin(self.waiting.is_empty(), self.watches.is_opening());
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

    fn do_slice(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        if let Some(tables) = self.rows.tables() {
            let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
            let reader = Reader::new(world, tables, self.position, self.catalog_version, tuning);
            effects.extend(self.watches.do_slice(&reader));
            self.tell_of_displaced(effects);
        }
        // In a quiet world, the next change would otherwise wait for those of every slice to be bound.
        let tables = self.rows.tables().filter(|_| self.watches.is_opening());
        let changes = tables.and_then(|tables| self.watches.bind_new(tables));
        if let Some(changes) = changes.filter(|it| !it.is_empty()) {
            let advance = Advance {
                position: self.position,
                waiting_since: now,
                changes,
                notices: Default::default(),
            };
            self.hand_out(advance, now, effects);
        }
    }

    fn on_watch(&mut self, watch: Watch, now: Moment, effects: &mut Vec<Effect>) {
        (self.rows).want(watch.queries.iter().flat_map(LiveQuery::tables));
        self.serve(ToViews::Watch(watch), now, effects);
    }

    fn serve(&mut self, request: ToViews, now: Moment, effects: &mut Vec<Effect>) {
        let Some(tables) = self.rows.tables() else {
            reached("views: a change of view waits for a table");
            self.waiting.push_back(request);
            return self.ask_for_tables(effects);
        };
        let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
        let reader = Reader::new(world, tables, self.position, self.catalog_version, tuning);
        let watches = &mut self.watches;
        match request {
            ToViews::Watch(watch) => {
                let asker = watch.viewer;
                let permit = (self.read_limiter).permit(asker, watch.purpose, tuning, now, effects);
                match permit.map(|it| it.sent_to(watch.recipient.clone())) {
                    Ok(permit) => effects.extend(watches.watch(watch, permit, &reader)),
                    Err(error) => {
                        effects.push(watch.ticket.done(world, Done::Watching(Err(error))))
                    }
                }
            }
            ToViews::Loaded { ticket, rows, .. } => {
                effects.extend(watches.on_loaded(ticket, rows, &reader))
            }
            ToViews::Resumed { views, .. } => {
                let finish = |(ticket, missed)| watches.on_resumed(ticket, missed, &reader);
                effects.extend(views.into_iter().map(finish));
            }
            ToViews::Release { .. } | ToViews::NextLap | ToViews::AuditMore => {
                unreachable!("it reads no table")
            }
        }
        self.tell_of_displaced(effects);
    }

    /// This follows whatever opens feeds, so that no one is given a feed that has stopped unannounced.
    fn tell_of_displaced(&mut self, effects: &mut Vec<Effect>) {
        if let Some(changes) = self.watches.take_displaced() {
            let (place, feeds) = (&self.place, changes.overrun());
            let tell = |gateway| place.tell(gateway, ToGateway::Displaced(feeds.to_vec()));
            effects.extend(place.gateways().map(tell));
        }
    }

    pub(super) fn end_turn(&mut self, effects: &mut Vec<Effect>) {
        if let Some(tables) = self.rows.tables() {
            let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
            let reader = Reader::new(world, tables, self.position, self.catalog_version, tuning);
            self.watches.resume(&reader, effects);
        }
        self.tell_of_displaced(effects);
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

    fn has_waiting_views(&self) -> bool {
        !self.waiting.is_empty() || self.watches.has_waiting_resumes() || self.watches.is_opening()
    }

    fn ask_for_tables(&mut self, effects: &mut Vec<Effect>) {
        if self.rows.ask() {
            let share = ToExecutor::Share(self.place.id);
            effects.push(self.place.tell_executor(share));
        }
    }
}
