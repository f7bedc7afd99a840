//! The queries that have `EVERY`: when each is due, and who is sent its samples.
//!
//! Equal queries share a *series* of samples. A watcher who has had the last one is sent the difference from that, and any
//! other the whole of the next. So one who has just come, or reads too slowly for every sample, needs nothing kept for them.
//!
//! A costly series delays no cheap one, since those of each size have rounds of their own. Within a size, players take [turns].

mod delivery;
mod turns;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Weak};

use reprise_actor::{
    SampleOutcome, SampleRequest, SampleRound, Samples, SightCheck, Ticket, ToViews,
};
use reprise_limits::Principal;
use reprise_query::{Digests, LiveQuery, Passage};
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Moment, Position, QueryId, WorldId};

pub(super) use self::delivery::Deliveries;
use self::turns::Turns;
use super::Gateway;
use crate::limits::{
    EARLY_SAMPLE_GAP, EARLY_SAMPLE_GAP_PER_ROW, LEAST_SAMPLE_ROUND_GAP,
    LEAST_UNSWEPT_SAMPLE_WATCHERS, MAX_SAMPLES_PER_ROUND, SAMPLE_SIZES, SAMPLE_TURN_ROWS,
    SIGHT_CHECK_GAP, SIGHT_CHECK_ROWS, UNPAID_SAMPLE_RETRY_US,
};

/// A view has one for each such query, and drops it to be sent no more.
pub(super) type Subscription = Arc<()>;

#[derive(Default)]
pub(super) struct Sampling {
    worlds: BTreeMap<WorldId, WorldSamples>,
    /// When each world may begin its next rounds.
    next_rounds: BTreeSet<(Moment, WorldId)>,
    /// Numbers both series and rounds.
    issued: u64,
}

#[derive(Default)]
struct WorldSamples {
    ids: HashMap<LiveQuery, u64, BuildHasherDefault<DefaultHasher>>,
    series: BTreeMap<u64, Series>,
    /// Those that are in no queue, each with when it is next due.
    due: BTreeSet<(Moment, u64)>,
    /// One for each of the [`SAMPLE_SIZES`].
    queues: [Queue; SAMPLE_SIZES.len()],
    /// Its entry in [`Sampling::next_rounds`].
    next_round: Option<Moment>,
    last_round: Moment,
    /// How many watchers may be added before those who have gone are looked for.
    until_sweep: usize,
}

/// The series of one size that are due.
#[derive(Default)]
struct Queue {
    waiting: Turns,
    /// The number of the round that is out, and its series, each with its turn.
    round: Option<(u64, Vec<(u64, u64)>)>,
}

struct Series {
    query: LiveQuery,
    watchers: Vec<SampleWatcher>,
    last: Option<(Position, Digests)>,
    /// How often it has been due. Its watchers take turns to pay.
    turns: usize,
    due_at: Moment,
    /// When its rate next has it run. If it is due before that, that is for a [check](SightCheck).
    run_at: Moment,
    /// What its last run cost, or the least that its next will.
    rows: usize,
    /// Since when none of its watchers has been able to pay for it.
    unpaid_since: Option<Moment>,
}

impl Series {
    /// Notes what came of a run in a round of that size, and returns when it is next due.
    fn note_outcome(&mut self, outcome: &SampleOutcome, size: usize, now: Moment) -> Moment {
        match outcome {
            SampleOutcome::TooLarge => {
                reached("node: a sample is too large for its round");
                self.rows = SAMPLE_SIZES[size] + 1;
                return self.due_at;
            }
            // At its own rate, it would lose an allowance that returns to a more frequent query every time.
            SampleOutcome::Unpaid => {
                reached("node: a sample waits for its watchers' allowance");
                self.unpaid_since.get_or_insert(now);
                return Moment((now.0 / UNPAID_SAMPLE_RETRY_US + 1) * UNPAID_SAMPLE_RETRY_US);
            }
            &SampleOutcome::Taken { rows, .. } => self.rows = rows,
            SampleOutcome::Skipped | SampleOutcome::InSight(_) | SampleOutcome::Failed(_) => {}
        }
        self.unpaid_since = None;
        let gap = self.query.sample_gap().expect("it has a rate");
        if self.due_at >= self.run_at {
            // One that is late does not make up for it, and still leaves half a gap.
            self.run_at = (self.due_at + gap).max(now + gap / 2);
        } else if let &SampleOutcome::Taken { rows, .. } = outcome {
            let rest = EARLY_SAMPLE_GAP_PER_ROW.saturating_mul(rows.try_into().unwrap_or(u32::MAX));
            return self.run_at.min(now + rest.max(EARLY_SAMPLE_GAP));
        }
        self.next_due(now)
    }

    fn next_due(&self, now: Moment) -> Moment {
        match self.query.ruled_tables() {
            [] => self.run_at,
            _ => self.run_at.min(now + SIGHT_CHECK_GAP),
        }
    }

    fn check(&self) -> Option<SightCheck> {
        let since = self.watchers.iter().map(|it| it.in_sight_at).min()?;
        let most_rows = self.rows + SIGHT_CHECK_ROWS;
        (self.due_at < self.run_at).then_some(SightCheck { since, most_rows })
    }
}

struct SampleWatcher {
    subscription: Weak<()>,
    ticket: Ticket,
    query: QueryId,
    principal: Principal,
    /// Where it was given its first rows, or its last sample. A round that was out then has older ones.
    since: Position,
    /// The last position at which it is known to have had only rows that it could see.
    in_sight_at: Position,
    has_last: bool,
    /// Which of its outbox's frames has its last sample.
    frame: Option<u32>,
    /// How many in a row have found no room there.
    misses: u32,
}

impl SampleWatcher {
    fn new(
        subscription: Weak<()>,
        (ticket, query, principal): (Ticket, QueryId, Principal),
        [in_sight_at, since]: [Position; 2],
    ) -> Self {
        Self {
            subscription,
            ticket,
            query,
            principal,
            since,
            in_sight_at,
            has_last: false,
            frame: None,
            misses: 0,
        }
    }
}

impl Sampling {
    pub(super) fn deadline(&self) -> Option<Moment> {
        self.next_rounds.first().map(|it| it.0)
    }

    /// Adds a watcher. Their rows are no older than the first position, and their view has the query from the second.
    pub(super) fn add(
        &mut self,
        world: WorldId,
        watcher: (Ticket, QueryId, Principal),
        query: LiveQuery,
        positions: [Position; 2],
        now: Moment,
    ) -> Subscription {
        let samples = self.worlds.entry(world).or_default();
        samples.sweep_if_due();
        let id = *samples.ids.entry(query.clone()).or_insert_with(|| {
            self.issued += 1;
            self.issued
        });
        let series = samples.series.entry(id).or_insert_with(|| {
            let series = Series {
                run_at: now + query.sample_gap().expect("it has a rate"),
                query,
                watchers: Vec::new(),
                last: None,
                turns: 0,
                due_at: now,
                rows: 0,
                unpaid_since: None,
            };
            samples.due.insert((series.next_due(now), id));
            series
        });
        let subscription = Subscription::default();
        let watcher = SampleWatcher::new(Arc::downgrade(&subscription), watcher, positions);
        series.watchers.push(watcher);
        self.schedule(world);
        subscription
    }

    /// Has each series go on under a new schema, once the views that cannot have been dropped.
    pub(super) fn carry_over(&mut self, world: WorldId, passage: &Passage) {
        let Some(samples) = self.worlds.get_mut(&world) else {
            return;
        };
        samples.sweep();
        samples.ids.clear();
        for (&id, series) in &mut samples.series {
            let carried = passage.carry(&series.query);
            series.query = carried.expect("the view actor has kept its feed");
            samples.ids.insert(series.query.clone(), id);
        }
        self.schedule(world);
    }

    /// For a world whose players have all been closed. A round that is out may never be answered.
    pub(super) fn forget(&mut self, world: WorldId) {
        if let Some(at) = self.worlds.remove(&world).and_then(|it| it.next_round) {
            self.next_rounds.remove(&(at, world));
        }
    }

    fn of(&mut self, world: WorldId) -> &mut WorldSamples {
        self.worlds.get_mut(&world).expect("it has series")
    }

    fn schedule(&mut self, world: WorldId) {
        let Some(samples) = self.worlds.get_mut(&world) else {
            return;
        };
        if samples.series.is_empty() {
            return self.forget(world);
        }
        let is_ready = |it: &Queue| it.round.is_none() && !it.waiting.is_empty();
        let ready = samples.queues.iter().any(is_ready).then_some(Moment(0));
        let first = ready.or(samples.due.first().map(|it| it.0));
        let at = first.map(|it| it.max(samples.last_round + LEAST_SAMPLE_ROUND_GAP));
        if let Some(old) = std::mem::replace(&mut samples.next_round, at) {
            self.next_rounds.remove(&(old, world));
        }
        self.next_rounds.extend(at.map(|at| (at, world)));
    }
}

impl WorldSamples {
    /// A series that is seldom due would otherwise keep all who have ever watched it.
    fn sweep_if_due(&mut self) {
        match self.until_sweep.checked_sub(1) {
            Some(left) => self.until_sweep = left,
            None => self.sweep(),
        }
    }

    fn sweep(&mut self) {
        self.until_sweep = 0;
        for id in Vec::from_iter(self.series.keys().copied()) {
            self.until_sweep += self.watched(id).map_or(0, |it| it.watchers.len());
        }
        self.due.retain(|it| self.series.contains_key(&it.1));
        self.until_sweep += LEAST_UNSWEPT_SAMPLE_WATCHERS;
    }

    /// Puts the series that have come due in the queues of their sizes. Those that have been unpaid for longest go first.
    fn queue_due(&mut self, now: Moment) {
        let mut due = Vec::new();
        while let Some(&(at, id)) = self.due.first().filter(|it| it.0 <= now) {
            self.due.pop_first();
            due.extend((self.watched(id)).map(|it| (it.unpaid_since.unwrap_or(at), at, id)));
        }
        due.sort_unstable();
        for (_, at, id) in due {
            let series = self.series.get_mut(&id).expect("it is watched");
            series.due_at = at;
            let size = SAMPLE_SIZES.partition_point(|&most| most < series.rows);
            let players = series.watchers.iter().map(|it| it.principal.identity());
            (self.queues[size].waiting).push(id, players, SAMPLE_TURN_ROWS + series.rows);
        }
    }

    /// The next series of one size, each with its turn, unless a round of that size is out.
    fn take_round(&mut self, size: usize) -> (Vec<(u64, u64)>, Vec<SampleRequest>) {
        let (mut taken, mut requests) = (Vec::new(), Vec::new());
        while self.queues[size].round.is_none()
            && taken.len() < MAX_SAMPLES_PER_ROUND
            && let Some((turn, id)) = self.queues[size].waiting.pop()
        {
            let Some(series) = self.watched(id) else {
                continue;
            };
            series.turns += 1;
            let mut payers = Vec::from_iter(series.watchers.iter().map(|it| it.principal));
            payers.dedup();
            let first = series.turns % payers.len();
            payers.rotate_left(first);
            requests.push(SampleRequest {
                query: series.query.clone(),
                payers,
                last: series.last.clone(),
                wants_whole: series.watchers.iter().any(|it| !it.has_last),
                check: series.check(),
            });
            taken.push((turn, id));
        }
        (taken, requests)
    }

    /// Drops a series' watchers who have gone, and ends it if those were all.
    fn watched(&mut self, id: u64) -> Option<&mut Series> {
        let series = self.series.get_mut(&id)?;
        series
            .watchers
            .retain(|it| it.subscription.strong_count() > 0);
        if series.watchers.is_empty() {
            self.ids.remove(&series.query);
            self.series.remove(&id);
        }
        self.series.get_mut(&id)
    }
}

impl Gateway {
    pub(super) fn begin_sample_rounds(&mut self) {
        while let Some(&(at, world)) = self.sampling.next_rounds.first()
            && at <= self.now
        {
            let samples = self.sampling.of(world);
            samples.last_round = self.now;
            samples.queue_due(self.now);
            (0..SAMPLE_SIZES.len()).for_each(|size| self.begin_sample_round(world, size));
            self.sampling.schedule(world);
        }
    }

    fn begin_sample_round(&mut self, world: WorldId, size: usize) {
        let (taken, requests) = self.sampling.of(world).take_round(size);
        if requests.is_empty() {
            return;
        }
        self.sampling.issued += 1;
        self.sampling.of(world).queues[size].round = Some((self.sampling.issued, taken));
        let round = SampleRound {
            gateway: self.id,
            number: self.sampling.issued,
            catalog_version: self.routes.get(world).catalog_version,
            most_rows: SAMPLE_SIZES[size],
            requests,
        };
        self.tell_view_actor(world, ToViews::Sample(round));
    }

    pub(super) fn on_samples(&mut self, world: WorldId, found: Samples) {
        let is_out = |it: &mut (u64, _)| it.0 == found.number;
        let samples = self.sampling.worlds.get_mut(&world).into_iter();
        let mut queues = samples.flat_map(|it| it.queues.iter_mut().enumerate());
        let Some((size, (_, taken))) =
            queues.find_map(|(size, it)| Some((size, it.round.take_if(is_out)?)))
        else {
            return;
        };
        let samples = self.sampling.of(world);
        for &(turn, id) in &taken[found.outcomes.len()..] {
            samples.queues[size].waiting.put_back(turn, id);
        }
        // A client's samples share its outbox, so those that it has been missing go first.
        let mut outcomes = Vec::from_iter(taken.into_iter().zip(found.outcomes));
        outcomes.sort_by_cached_key(|((_, id), _)| {
            let watchers = samples
                .series
                .get(id)
                .into_iter()
                .flat_map(|it| &it.watchers);
            Reverse(watchers.map(|it| it.misses).max())
        });
        for ((turn, id), outcome) in outcomes {
            let samples = self.sampling.of(world);
            samples.queues[size].waiting.note_served(turn);
            let Some(mut series) = samples.series.remove(&id) else {
                continue;
            };
            let next = series.note_outcome(&outcome, size, self.now);
            self.hand_out_sample(&mut series, found.position, outcome);
            let samples = self.sampling.of(world);
            samples.series.insert(id, series);
            samples.due.insert((next, id));
        }
        self.sampling.schedule(world);
    }

    fn hand_out_sample(&mut self, series: &mut Series, position: Position, outcome: SampleOutcome) {
        let is_there = |it: &&mut SampleWatcher| it.subscription.strong_count() > 0;
        let watchers = series.watchers.iter_mut().filter(is_there);
        match outcome {
            SampleOutcome::Skipped | SampleOutcome::Unpaid | SampleOutcome::TooLarge => {}
            SampleOutcome::InSight(since) => {
                for watcher in watchers.filter(|it| it.in_sight_at >= since) {
                    watcher.in_sight_at = position.max(watcher.in_sight_at);
                }
            }
            SampleOutcome::Failed(error) => {
                // Each then restores its view, and is told which query cannot be in it.
                let error = no_longer_possible(&error);
                for watcher in watchers.filter(|it| it.since <= position) {
                    self.close(watcher.ticket.slot(), error.clone());
                }
            }
            SampleOutcome::Taken {
                digests,
                difference,
                whole,
                ..
            } => {
                for watcher in watchers.filter(|it| it.since <= position) {
                    let pieces = if watcher.has_last {
                        &difference
                    } else {
                        &whole
                    };
                    if let Some(pieces) = pieces {
                        watcher.has_last = self.send_sample(watcher, position, pieces);
                    }
                    if watcher.has_last {
                        watcher.in_sight_at = position;
                    }
                }
                series.last = Some((position, digests));
            }
        }
    }
}

fn no_longer_possible(error: &Error) -> Error {
    ErrorCode::Throttled.because(format!("a query with EVERY has failed: {}", error.message))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reprise_query::Catalog;
    use reprise_types::upgrade::Plan;
    use reprise_types::{
        Field, Identity, Index, Schema, Table, TableId, TableKind, Type, Visibility,
    };

    use super::*;

    const WORLD: WorldId = WorldId::DIRECTORY;

    fn schema(names: &[&str]) -> Arc<Schema> {
        let table = |name: &&str| Table {
            name: (*name).to_owned(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: vec![Field::new("id", Type::U32)],
            indexes: vec![Index {
                name: "by_id".to_owned(),
                columns: vec![0],
                unique: true,
            }],
            auto_increment: None,
        };
        let (tables, reducers) = (names.iter().map(table).collect(), Vec::new());
        Arc::new(Schema { tables, reducers })
    }

    /// Has each player watch a query of their own, which last read so many rows. All are then due.
    fn watching(players: &[(u128, usize)]) -> (Sampling, Vec<Subscription>) {
        watching_at(players, |_| 1000)
    }

    /// The same, with a gap of its own for each series, of a second at most.
    fn watching_at(
        players: &[(u128, usize)],
        gap_ms: impl Fn(u64) -> u64,
    ) -> (Sampling, Vec<Subscription>) {
        let catalog = Catalog::new(schema(&["spot"])).unwrap();
        let (mut sampling, mut subscriptions) = (Sampling::default(), Vec::new());
        for (id, &(player, rows)) in (1..).zip(players) {
            let (sql, player) = (
                format!("SELECT * FROM spot WHERE id = {id} EVERY {} MS", gap_ms(id)),
                Identity::guest(player),
            );
            let (query, watcher) = (
                catalog.live(&sql, player).unwrap(),
                (Ticket(id), QueryId(0), player.into()),
            );
            subscriptions.push(sampling.add(WORLD, watcher, query, [Position(0); 2], Moment(0)));
            sampling.of(WORLD).series.get_mut(&id).unwrap().rows = rows;
        }
        sampling
            .of(WORLD)
            .queue_due(Moment(0) + Duration::from_secs(1));
        (sampling, subscriptions)
    }

    fn next_round(sampling: &mut Sampling, size: usize) -> Vec<u64> {
        let (taken, _) = sampling.of(WORLD).take_round(size);
        taken.iter().map(|it| it.1).collect()
    }

    #[test]
    fn a_series_keeps_its_turn_at_a_publish_and_reads_its_table_by_the_new_number() {
        let (mut sampling, mut watched) = watching(&[(1, 10), (2, 10)]);
        let plan = Plan::new(schema(&["spot"]), schema(&["added", "spot"]), &[]).unwrap();
        watched.pop();

        sampling.carry_over(WORLD, &Passage::new(&plan, |_| false));

        let (_, requests) = sampling.of(WORLD).take_round(0);
        let tables = requests.iter().flat_map(|it| it.query.tables());
        assert_eq!(BTreeSet::from_iter(tables), [TableId(1)].into());
        assert_eq!(requests.len(), 1);
    }

    #[test]
    fn early_runs_take_little_of_an_allowance_however_often_rows_are_lost() {
        let mut ruled = Schema::clone(&schema(&["spot"]));
        ruled.tables[0].visibility = Visibility::Rule("id > 5".into());
        let (catalog, player) = (Catalog::new(ruled.into()).unwrap(), Identity::guest(1));
        let query = catalog.live("SELECT * FROM spot EVERY 3600 S", player);

        for (rows, runs_in_a_minute) in [(10, 12), (100_000, 3)] {
            let (mut sampling, watcher) =
                (Sampling::default(), (Ticket(1), QueryId(0), player.into()));
            let query = query.clone().unwrap();
            let _watched = sampling.add(WORLD, watcher, query, [Position(0); 2], Moment(0));
            let series = sampling.of(WORLD).series.get_mut(&1).unwrap();
            let outcome = SampleOutcome::Taken {
                digests: Digests::default(),
                difference: None,
                whole: None,
                rows,
            };
            let first = series.next_due(Moment(0));
            let runs = std::iter::successors(Some(first), |&now| {
                series.due_at = now;
                Some(series.note_outcome(&outcome, 0, now))
            });

            assert_eq!(
                runs.take_while(|it| it.0 <= 60_000_000).count(),
                runs_in_a_minute
            );
        }
    }

    #[test]
    fn a_round_of_costly_samples_that_is_out_holds_up_only_those_of_its_size() {
        let (mut sampling, _watched) = watching(&[(1, 1 << 30), (2, 10), (3, 100_000)]);
        sampling.of(WORLD).queues[3].round = Some((9, Vec::new()));

        let rounds = [0, 1, 2, 3].map(|size| next_round(&mut sampling, size));

        assert_eq!(rounds, [vec![2], vec![3], vec![], vec![]]);
    }

    #[test]
    fn a_frequent_query_does_not_take_all_of_an_allowance_that_is_short() {
        let (mut sampling, _watched) = watching_at(&[(1, 10); 2], |id| [50, 500][id as usize - 1]);
        let (mut in_debt_until, mut runs) = (Moment(0), [0; 2]);

        for now in (100..6000).map(|it| Moment(it * 10_000)) {
            sampling.of(WORLD).queue_due(now);
            for id in next_round(&mut sampling, 0) {
                let mut outcome = SampleOutcome::Unpaid;
                if now >= in_debt_until {
                    in_debt_until = now + Duration::from_millis(2720);
                    runs[id as usize - 1] += 1;
                    outcome = SampleOutcome::Taken {
                        digests: Digests::default(),
                        difference: None,
                        whole: None,
                        rows: 10,
                    };
                }
                let samples = sampling.of(WORLD);
                let series = samples.series.get_mut(&id).unwrap();
                samples
                    .due
                    .insert((series.note_outcome(&outcome, 0, now), id));
            }
        }

        assert_eq!(runs, [11, 11]);
    }

    #[test]
    fn a_player_whose_sample_came_due_after_thousands_of_anothers_is_in_the_first_round() {
        let players = [vec![(1, 10); 3000], vec![(2, 10)]].concat();
        let (mut sampling, _watched) = watching(&players);

        assert_eq!(next_round(&mut sampling, 0)[..2], [1, 3001]);
    }
}
