//! The feeds that a view actor's clients watch, and bringing a new watcher up to date.
//!
//! A gateway gets a feed's first rows in the same stream as its later changes, so nothing is missed
//! or seen twice. If the rows are read on another thread, the changes made meanwhile wait here.

mod adoption;
mod eviction;
mod loading;
mod slices;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{
    Done, Effect, FirstRows, FrozenViews, GatewayId, LaneId, Missed, Permit, Purpose, ReadLimiter,
    Reader, Tallied, Ticket, ToGateway, ToViews, Unloaded, Watch, Watching,
};
use reprise_query::{
    ChangeLog, Cost, FeedChanges, FeedId, Feeds, History, LiveQuery, Loader, Passage, Past, Watcher,
};
use reprise_store::Tables;
use reprise_types::probe::{planted, reached};
use reprise_types::{Bytes, ErrorCode, Identity, Moment, Position, SessionId};

use self::loading::{Load, Loading, join};
use self::slices::{Slices, watcher_of};
use super::Place;
use super::laps::{is_slow_to_plan, opening_cost, weight};
use super::recorder::Recorder;
use super::refusals::{Restoring, refused};
use super::resumes::{Resume, Resumes};
use super::unindexed::Unindexed;
use crate::limits::{
    AGEING_INTERVAL, BATCHING_HISTORY_DIVISOR, BUFFER_BYTES_PER_HISTORY_BYTE,
    CRAMPED_HISTORY_BYTES, FRESH_HISTORY, INLINE_RELOADS_PER_TURN, LAP_ROWS,
    LEAST_BATCHING_HISTORY_BYTES, LEAST_HISTORY_BYTES, LEAST_VIEW_ROWS, MAX_BUFFER_BYTES,
    MAX_HISTORY_BYTES, MAX_LOAD_JOBS, RECORDED_BYTES_PER_INLINE_ROW, RESUMES_PER_LOAD,
    ROWS_PER_RESUME,
};

const TOO_BUSY: &str = "the view changes faster than it can be loaded; watch less";

pub(super) struct Watches {
    place: Place,
    lane: LaneId,
    feeds: Feeds,
    recorder: Recorder,
    /// What that takes, and what comes with it, when it was last aged.
    cost: Tallied,
    /// Where the world stood each time that the history was aged, the oldest first.
    ageing: VecDeque<(Position, Moment)>,
    /// The processor time that its watchers have taken since costs were last cleared.
    busy: Duration,
    /// How many feeds each gateway holds.
    held: Vec<usize>,
    unindexed: Unindexed,
    /// How many views have been loaded in place of a resume in this turn.
    reloads: usize,
    loading: BTreeMap<Ticket, Loading>,
    /// Views that need a job too, and wait for one of those to end. They have no feeds yet.
    queued: VecDeque<(Watch, Permit)>,
    frozen_views: FrozenViews,
    resumes: Resumes,
    /// Changes of view that begin again in another lane, once their jobs here have ended.
    interrupted: BTreeMap<Ticket, Watch>,
    slices: Slices,
    /// A view from this position or before may have come from a copy that was wrong.
    doubted: Option<Position>,
    /// That of the latest upgrade.
    switched_at: Position,
}

impl Watches {
    pub(super) fn new(place: Place, lane: LaneId, position: Position, seed: u64) -> Self {
        let config = &place.process.config;
        let mut watches = Self {
            feeds: place.new_feeds(lane, seed),
            recorder: Recorder::new(
                History::new(History::with_spare_room(MAX_HISTORY_BYTES)),
                config.tuning.inline_rows * RECORDED_BYTES_PER_INLINE_ROW,
            ),
            cost: place.process.changes.open(),
            ageing: VecDeque::new(),
            busy: Duration::ZERO,
            held: vec![0; config.gateways.into()],
            unindexed: Unindexed::default(),
            reloads: 0,
            loading: BTreeMap::new(),
            queued: VecDeque::new(),
            frozen_views: FrozenViews::new(&place.process.frozen),
            resumes: Resumes::default(),
            interrupted: BTreeMap::new(),
            slices: Slices::default(),
            doubted: None,
            switched_at: Position(0),
            place,
            lane,
        };
        watches
            .recorder
            .history()
            .record(position, position, &[], []);
        watches
    }

    /// Goes on under a new schema, and returns the feeds that cannot. Views that were being loaded
    /// or resumed are dropped, for their gateways to ask again.
    pub(super) fn carry_over(&mut self, passage: &Passage, position: Position) -> Vec<FeedId> {
        self.drop_changes_of_view();
        self.switched_at = position;
        self.recorder.history().clear();
        self.recorder.history().record(position, position, &[], []);
        self.feeds.carry_over(passage)
    }

    pub(super) fn drop_changes_of_view(&mut self) {
        for (ticket, loading) in std::mem::take(&mut self.loading) {
            self.release(ticket, &loading.feeds);
        }
        for Resume { watch, feeds, .. } in std::mem::take(&mut self.resumes).into_running() {
            self.release(watch.ticket, &feeds);
        }
        self.stop_opening();
        self.queued.clear();
        self.interrupted.clear();
    }

    pub(super) fn doubt(&mut self, through: Position) {
        self.doubted = Some(through);
    }

    pub(super) fn is_watched_by(&self, gateway: GatewayId) -> bool {
        self.held[usize::from(gateway.0)] > 0
    }

    pub(super) fn feeds(&self) -> &Feeds {
        &self.feeds
    }

    pub(super) fn flip_bit(&mut self) -> Option<()> {
        self.feeds.flip_bit()
    }

    /// Whether any view has yet to open its feeds, to be resumed or loaded.
    pub(super) fn has_waiting_views(&self) -> bool {
        self.resumes.has_waiting() || !self.queued.is_empty()
    }

    pub(super) fn has_loads_out(&self) -> bool {
        !self.loading.is_empty()
    }

    /// Whether a round could begin.
    pub(super) fn has_due_resumes(&self) -> bool {
        self.resumes.has_waiting() && !self.resumes.is_running()
    }

    pub(super) fn hurry(&mut self, ticket: Ticket) {
        self.resumes.hurry(ticket);
    }

    pub(super) fn remember(&mut self, changes: &Arc<ChangeLog>, effects: &mut Vec<Effect>) {
        self.recorder.record(changes, effects);
    }

    /// What has happened to a query's tables since a position, if that is still known.
    pub(super) fn past_of(&mut self, query: &LiveQuery, since: Position) -> Option<Past> {
        (self.recorder.history()).since_for(since, std::slice::from_ref(query))
    }

    /// A node has a hundred worlds, most of them small, and cannot keep a full history for each.
    pub(super) fn age(&mut self, world_bytes: usize, position: Position, now: Moment) {
        if (self.ageing.back()).is_none_or(|&(_, at)| now >= at + AGEING_INTERVAL) {
            let stale = (self.ageing).partition_point(|&(_, at)| now >= at + FRESH_HISTORY);
            let through = self.ageing.drain(..stale).next_back().unwrap_or_default().0;
            let is_batching = self.place.process.waiting_writes.is_batching();
            let sharers = usize::from(self.place.process.config.view_actors);
            let bytes = History::with_spare_room(match self.place.process.is_short_of_memory() {
                true => CRAMPED_HISTORY_BYTES,
                false if is_batching => {
                    LEAST_BATCHING_HISTORY_BYTES.max(world_bytes / BATCHING_HISTORY_DIVISOR)
                }
                false => LEAST_HISTORY_BYTES.max(world_bytes),
            });
            let bytes = self.recorder.age(bytes / sharers, through);
            self.ageing.push_back((position, now));
            let beside = (bytes * BUFFER_BYTES_PER_HISTORY_BYTE).min(MAX_BUFFER_BYTES);
            self.cost.set((bytes + beside) as u64);
        }
    }

    /// What its watchers have cost since that was last cleared. Matching is measured, if there is a clock.
    pub(super) fn cost(&self) -> Cost {
        let nominal = self.feeds.cost();
        let measured = self
            .place
            .thread_clock
            .map(|_| self.busy.as_nanos() as usize);
        Cost {
            matching: measured.unwrap_or(nominal.matching),
            ..nominal
        }
    }

    /// Returns the time that was measured.
    pub(super) fn clear_costs(&mut self) -> Duration {
        self.feeds.clear_costs();
        std::mem::take(&mut self.busy)
    }

    fn timed<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let clock = self.place.thread_clock.unwrap_or(Duration::default);
        let (began_at, result) = (clock(), work(self));
        self.busy += clock().saturating_sub(began_at);
        result
    }

    pub(super) fn advance(&mut self, tables: &Tables, changes: &[Arc<ChangeLog>]) -> FeedChanges {
        #[cfg(debug_assertions)]
        super::audit::sabotage(&mut self.feeds);
        let changes = self.timed(|it| it.feeds.advance_by(tables, changes.iter().map(Arc::as_ref)));
        self.keep(changes)
    }

    /// Follows a batch with no changes in it, if some feeds are waiting for one.
    pub(super) fn bind_new(&mut self, tables: &Tables) -> Option<FeedChanges> {
        let changes = (self.feeds.has_unbound()).then(|| self.feeds.advance(tables, &[], []))?;
        Some(self.keep(changes))
    }

    /// This follows whatever opens feeds, so that no one is given a feed that has stopped unannounced.
    pub(super) fn tell_of_displaced(&mut self, effects: &mut Vec<Effect>) {
        if let Some(changes) = self.feeds.take_displaced().map(|it| self.keep(it)) {
            let news = || ToGateway::Displaced(self.lane, changes.overrun().to_vec());
            effects.extend(self.place.gateways().map(|it| self.place.tell(it, news())));
        }
    }

    fn keep(&mut self, changes: FeedChanges) -> FeedChanges {
        if !planted("load-misses-changes") {
            self.loading
                .values_mut()
                .for_each(|loading| loading.keep(&changes));
        }
        self.resumes.keep(&changes);
        changes
    }

    /// Those whose feeds these changes have overrun, and whom no gateway yet knows to watch them.
    pub(super) fn overrun_newcomers(&self, changes: &FeedChanges) -> BTreeSet<Identity> {
        if changes.overrun().is_empty() {
            return BTreeSet::new();
        }
        let overrun = BTreeSet::from_iter(changes.overrun());
        let loading = self
            .loading
            .values()
            .map(|it| (it.watch.viewer.identity(), &it.feeds));
        let early = self.slices.early.values();
        let early = early.filter(|it| it.first_of_many_lost(&self.feeds).is_some());
        loading
            .filter(|(_, feeds)| feeds.iter().any(|it| overrun.contains(it)))
            .map(|(viewer, _)| viewer)
            .chain(early.map(|it| it.viewer))
            .collect()
    }

    /// Begins a change of view, if its player may read.
    pub(super) fn admit(
        &mut self,
        watch: Watch,
        read_limiter: &ReadLimiter,
        reader: &Reader<'_>,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) -> Option<Effect> {
        let tuning = &self.place.process.config.tuning;
        let permit = read_limiter.permit(watch.viewer, watch.purpose, tuning, now, effects);
        match permit.map(|it| it.sent_to(watch.recipient.clone())) {
            // A first view is loaded once, so moving its watcher afterwards would save nothing.
            Ok(permit) if watch.purpose == Purpose::FirstView => self.watch(watch, permit, reader),
            Ok(permit) => self.timed(|it| it.watch(watch, permit, reader)),
            Err(error) => Some(watch.ticket.done(reader.world, Done::Watching(Err(error)))),
        }
    }

    fn watch(&mut self, watch: Watch, permit: Permit, reader: &Reader<'_>) -> Option<Effect> {
        permit.charge(opening_cost(&watch));
        let weight = weight(&watch);
        if weight > LAP_ROWS {
            self.open_in_slices(watch, permit);
            return None;
        }
        // A round of resumes opens many views at once.
        if weight > LEAST_VIEW_ROWS && watch.resume_from.is_some() {
            self.hold_early(&watch, 0);
        }
        self.begin(watch, permit, reader)
    }

    fn begin(&mut self, watch: Watch, permit: Permit, reader: &Reader<'_>) -> Option<Effect> {
        match watch.resume_from {
            Some(from) if self.lane == LaneId::PROMPT && self.resumes.has_room() => {
                self.resumes.add(from, watch, permit)
            }
            _ => return self.load(watch, permit, reader),
        }
        None
    }

    /// Begins a round of resumes, if one is due.
    pub(super) fn resume(&mut self, reader: &Reader<'_>, effects: &mut Vec<Effect>) {
        let (mut round, mut size) = (Vec::new(), 0);
        self.reloads = 0;
        while let Some((from, watch, permit)) = self.resumes.take_due(size) {
            size += 1 + weight(&watch) / ROWS_PER_RESUME;
            let Some(past) = self.recorder.history().since_for(from, &watch.queries) else {
                let effect = self.load(watch, permit, reader);
                size += RESUMES_PER_LOAD * usize::from(!matches!(effect, Some(Effect::Run(_))));
                effects.extend(effect);
                continue;
            };
            match self.open(&watch) {
                Ok(feeds) => {
                    let loaders = self.loaders(&watch, &feeds);
                    round.push((
                        Resume {
                            watch,
                            permit,
                            feeds,
                        },
                        past,
                        loaders,
                    ))
                }
                Err(refusal) => effects.push(watch.ticket.done(reader.world, refused(refusal))),
            }
        }
        self.resumes
            .begin_round(round, &self.place, reader, effects);
    }

    pub(super) fn on_resumed(
        &mut self,
        ticket: Ticket,
        missed: Missed,
        reader: &Reader<'_>,
    ) -> Option<Effect> {
        if let Some(again) = self.begin_again(ticket) {
            return Some(again);
        }
        let (
            Resume {
                watch,
                permit,
                feeds,
            },
            missed,
        ) = self.resumes.end(ticket, missed, &self.feeds);
        // This is asked last, since a doubt may have come while the job was at work.
        let Some(missed) = missed.filter(|_| watch.resume_from > self.doubted) else {
            reached("node: a resume is given up for a reload");
            self.release(ticket, &feeds);
            return self.load(watch, permit, reader);
        };
        reached("node: a view is resumed");
        let watching = self.watching(feeds, missed, reader);
        Some(ticket.done(reader.world, Done::Watching(Ok(watching))))
    }

    /// There is no effect if it has to wait for a job.
    fn load(&mut self, watch: Watch, permit: Permit, reader: &Reader<'_>) -> Option<Effect> {
        let is_for_a_job =
            self.is_one_of_many_reloads(&watch, &permit) || is_slow_to_plan(&watch.queries);
        self.fill(watch, permit, is_for_a_job, reader)
    }

    /// After a restart there may be no history, and every player's view must be loaded. This thread cannot do
    /// that for thousands, so jobs do, as long as they leave room for large queries.
    fn is_one_of_many_reloads(&mut self, watch: &Watch, permit: &Permit) -> bool {
        self.reloads += usize::from(watch.resume_from.is_some());
        watch.resume_from.is_some()
            && self.lane == LaneId::PROMPT
            && self.reloads > INLINE_RELOADS_PER_TURN
            && self.loading.len() < MAX_LOAD_JOBS
            && permit.check_room_for_job().is_ok()
    }

    /// Whether a view that needs a job should wait for one that is out. If there is none, it is refused.
    fn must_wait_for_job(&self, permit: &Permit) -> bool {
        let is_full = self.loading.len() >= MAX_LOAD_JOBS || permit.check_room_for_job().is_err();
        is_full && !self.loading.is_empty()
    }

    /// Opens a view's feeds, and loads their rows.
    fn fill(
        &mut self,
        watch: Watch,
        permit: Permit,
        is_for_a_job: bool,
        reader: &Reader<'_>,
    ) -> Option<Effect> {
        let feeds = match self.open(&watch) {
            Ok(feeds) => feeds,
            Err(refusal) => return Some(watch.ticket.done(reader.world, refused(refusal))),
        };
        let restoring = Restoring::of(&watch);
        let (ticket, load) = (watch.ticket, self.plan_load(&watch, &feeds));
        let loading = Loading::new(watch, feeds, reader.at.position, load.past.is_some());

        let inline = || load.run_inline(reader.tables, reader.inline.clone(), &permit);
        if let Some(rows) = (!is_for_a_job).then(inline).flatten() {
            let rows = rows.map_err(|it| restoring.refusal(it));
            return Some(self.finish(ticket, loading, rows, reader));
        }
        if self.must_wait_for_job(&permit) && permit.check_own_jobs().is_ok() {
            reached("views: a view waits its turn for a job");
            self.release(ticket, &loading.feeds);
            self.queued.push_back((loading.watch, permit));
            return None;
        }
        let (place, catalog_version) = (self.place.clone(), reader.catalog_version);
        let job = reader.elsewhere(permit, &self.frozen_views, move |tables, budget, permit| {
            let rows = load.run(tables, budget, permit);
            place.tell_self(ToViews::Loaded {
                ticket,
                catalog_version,
                rows: rows.map_err(|it| restoring.refusal(it)),
            })
        });
        Some(match job {
            Ok(mut job) => {
                // It panics if it finds a plan corrupted.
                if let Effect::Run(job) = &mut job {
                    job.vital_to = Some(reader.world);
                }
                self.loading.insert(ticket, loading);
                job
            }
            Err(error) => self.finish(ticket, loading, Err(error.into()), reader),
        })
    }

    /// Rows can be read again and events cannot, so a view that is not resumed whole may still have those.
    /// Only a client that vouches for its rows can be told of this.
    fn plan_load(&mut self, watch: &Watch, feeds: &[FeedId]) -> Load {
        // A view that is being restored is not carried across an upgrade, so its rows have the old shape.
        let has_this_schema = watch.resume_from.is_none_or(|it| it >= self.switched_at);
        let held = watch.held.clone().filter(|_| has_this_schema);
        let mut load = Load {
            queries: watch.queries.clone(),
            loaders: self.loaders(watch, feeds),
            held,
            past: None,
        };
        let from = watch
            .resume_from
            .filter(|&it| load.held.is_some() && Some(it) > self.doubted);
        load.past = from.and_then(|it| self.recorder.history().since_for(it, &load.on_events()));
        load
    }

    fn loaders(&mut self, watch: &Watch, feeds: &[FeedId]) -> Vec<Loader> {
        let holds = feeds.iter().zip(watch.queries.iter());
        holds
            .map(|(&id, query)| self.feeds.loader(id, query))
            .collect()
    }

    pub(super) fn on_loaded(
        &mut self,
        ticket: Ticket,
        rows: Result<FirstRows, Unloaded>,
        reader: &Reader<'_>,
        effects: &mut Vec<Effect>,
    ) {
        effects.extend(match self.loading.remove(&ticket) {
            Some(loading) => Some(self.finish(ticket, loading, rows, reader)),
            None => self.begin_again(ticket),
        });
        while let Some((_, permit)) = self.queued.front()
            && !self.must_wait_for_job(permit)
            && let Some((watch, permit)) = self.queued.pop_front()
        {
            effects.extend(self.fill(watch, permit, true, reader));
        }
    }

    fn open(&mut self, watch: &Watch) -> Result<Vec<FeedId>, Unloaded> {
        let Some(early) = self.slices.early.remove(&watch.ticket) else {
            return self.open_whole(watch);
        };
        if early.is_whole(watch, &self.feeds) {
            self.held[usize::from(watch.ticket.gateway().0)] += watch.queries.len();
            return Ok(early.into_feeds());
        }
        let opened = match early.first_of_many_lost(&self.feeds) {
            None => self.open_whole(watch),
            culprit => {
                let error = ErrorCode::Throttled.because(TOO_BUSY);
                Err(Unloaded { error, culprit })
            }
        };
        self.close(watch.ticket, early.into_feeds());
        opened
    }

    fn open_whole(&mut self, watch: &Watch) -> Result<Vec<FeedId>, Unloaded> {
        let opened = self.open_queries(watcher_of(watch), watch.session, &watch.queries);
        // What a query counts for depends on the other feeds, so the same view may have fitted before.
        opened.map_err(|refusal| match refusal.error.code.is_transient() {
            true => refusal.error.into(),
            false => Restoring::of(watch).refusal(refusal),
        })
    }

    fn open_queries(
        &mut self,
        watcher: Watcher,
        session: SessionId,
        queries: &[LiveQuery],
    ) -> Result<Vec<FeedId>, Unloaded> {
        let ticket = Ticket(watcher.connection);
        let mut feeds = Vec::with_capacity(queries.len());
        let opened = queries.iter().try_for_each(|query| {
            feeds.push(self.feeds.open_for(watcher, query.clone())?);
            Ok(())
        });
        self.held[usize::from(ticket.gateway().0)] += feeds.len();
        self.feeds.note_session(ticket.0, session);

        let counted = self.unindexed.add(watcher.principal, &feeds, &self.feeds);
        let costliest = |&place: &usize| self.feeds.unindexed_comparisons(feeds[place]);
        let (error, culprit) = match (counted, opened) {
            (Ok(()), Ok(())) => return Ok(feeds),
            (Err(error), _) => (error, (0..feeds.len()).max_by_key(costliest)),
            (_, Err(error)) => (error, Some(feeds.len())),
        };
        self.release(ticket, &feeds);
        Err(Unloaded { error, culprit })
    }

    fn finish(
        &mut self,
        ticket: Ticket,
        mut loading: Loading,
        rows: Result<FirstRows, Unloaded>,
        reader: &Reader<'_>,
    ) -> Effect {
        let backlog = loading
            .take_backlog(&self.feeds)
            .ok_or_else(|| ErrorCode::Throttled.because(TOO_BUSY));
        let done = match rows.and_then(|rows| Ok((rows, backlog?))) {
            Ok((
                FirstRows {
                    rows,
                    kept,
                    has_events,
                },
                mut backlog,
            )) => {
                // Events that are not resumed start at the swap.
                let feeds = backlog.iter_mut().zip(loading.watch.queries.iter());
                let is_lost = loading.is_resuming_events && !has_events;
                feeds
                    .filter(|it| is_lost && it.1.is_on_events())
                    .for_each(|it| it.0.clear());
                Done::Watching(Ok(Watching {
                    resumed: false,
                    read_at: loading.read_at,
                    kept,
                    has_every_event: has_events && loading.watch.resume_from > self.doubted,
                    ..self.watching(loading.feeds, join(rows, backlog), reader)
                }))
            }
            Err(refusal) => {
                self.release(ticket, &loading.feeds);
                refused(refusal)
            }
        };
        ticket.done(reader.world, done)
    }

    /// The answer for a view that is resumed.
    fn watching(
        &self,
        feeds: Vec<FeedId>,
        operations: Vec<Bytes>,
        reader: &Reader<'_>,
    ) -> Watching {
        Watching {
            at: reader.at,
            read_at: reader.at.position,
            catalog_version: reader.catalog_version,
            lane: self.lane,
            resumed: true,
            kept: Vec::new(),
            has_every_event: true,
            feeds: feeds.into_iter().zip(operations).collect(),
        }
    }
}
