//! Views that are loaded and then kept up to date, against running their queries afresh.

use std::collections::BTreeMap;
use std::sync::Mutex;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reprise_limits::Principal;
use reprise_query::{
    Budget, ChangeLog, Event, FeedId, Feeds, History, Lease, Memory, Passage, SharedResumes,
    Watcher, merge_delta, unstamped,
};
use reprise_store::{Change, Mirror, Tables};
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::upgrade::Plan;
use reprise_types::{ErrorCode, Identity, Position, QueryId, Table, TableId};

use crate::watch::Watch;
use crate::world::{EVENTS, VIEWERS, World, key_of, unpack};
use crate::{Dice, for_each_seed};

#[test]
fn a_view_kept_by_advancing_equals_its_query_run_afresh() {
    for_each_seed(|dice| {
        let (mut story, mut feeds) = (Story::new(dice, usize::MAX), Feeds::default());
        let mut watching = Vec::new();
        for _ in 0..15 {
            (0..4).for_each(|_| watching.extend(story.watch(dice, &mut feeds)));
            for (feed, ..) in watching.extract_if(.., |_| dice.random_bool(0.15)) {
                feeds.close(feed);
            }

            let (changes, events) = story.run_entries(dice);
            let changed = feeds.advance(story.tables(), &changes, as_events(&events));
            feeds.audit(0, &mut { isize::MAX });
            assert_eq!(changed.overrun(), []);
            for (feed, watch, view) in &mut watching {
                view.apply_exactly(story.table(watch), changed.get(*feed).unwrap_or_default());
                assert_eq!(*view, story.expected(watch, view.since), "{}", watch.sql);
            }
            assert!(
                changed
                    .iter()
                    .all(|(feed, _)| watching.iter().any(|it| it.0 == feed))
            );
        }
        watching.iter().for_each(|(feed, ..)| feeds.close(*feed));
        assert!(feeds.is_empty() && feeds.tables().next().is_none());
    });
}

/// Memory that is refused now and then.
struct Fickle(Mutex<Dice>);

impl Memory for Fickle {
    fn take(&self, _: Watcher, _: usize, _: bool) -> Option<Lease> {
        (self.0.lock().unwrap().random_bool(0.9)).then(|| std::sync::Arc::new(()) as Lease)
    }
}

#[test]
fn giving_up_on_some_feeds_leaves_the_others_exact() {
    for_each_seed(|dice| {
        let mut story = Story::new(dice, usize::MAX);
        let memory = Fickle(Mutex::new(Dice::seed_from_u64(dice.random())));
        let max_bytes = *[usize::MAX, 5000, 500].choose(dice).unwrap();
        let mut feeds = Feeds::new(0, max_bytes).with_memory(memory);
        let (mut watching, mut ended) = (Vec::new(), Vec::new());
        for _ in 0..15 {
            // Several players have each query, so that they share feeds and have kin.
            for watch in [(); 2].map(|()| Watch::generate(dice, &story.world)) {
                for viewer in VIEWERS {
                    let (connection, watch) =
                        (dice.random_range(0..8), watch.of(viewer, &story.world));
                    let watcher = Watcher {
                        connection,
                        principal: Principal::new(
                            Identity::guest(connection.into()),
                            Some([192, 0, 2, connection as u8 % 3].into()),
                        ),
                    };
                    if let Ok(feed) = feeds.open_for(watcher, watch.query.clone()) {
                        let view = story.expected(&watch, story.events.len());
                        watching.push((connection, feed, watch, view));
                    }
                }
            }

            let (changes, events) = story.run_entries(dice);
            if dice.random() {
                feeds.clear_costs();
            }
            let changed = feeds.advance(story.tables(), &changes, as_events(&events));
            feeds.audit(0, &mut { isize::MAX });
            let is_over = |feed| changed.overrun().contains(&feed);
            ended.extend(watching.extract_if(.., |it| is_over(it.1) || dice.random_bool(0.1)));
            for (_, feed, watch, view) in &mut watching {
                view.apply_exactly(story.table(watch), changed.get(*feed).unwrap_or_default());
                assert_eq!(*view, story.expected(watch, view.since), "{}", watch.sql);
            }
            // A gateway may be some batches late in letting go, and an upgrade may come first.
            for (connection, feed, ..) in ended.extract_if(.., |_| dice.random()) {
                feeds.close_for(connection, feed);
            }
            if dice.random_bool(0.1) {
                let (schema, written) = (&story.world.schema, TableId(dice.random_range(0..8)));
                let plan = Plan::new(schema.clone(), schema.clone(), &[]).unwrap();
                let lost = feeds.carry_over(&Passage::new(&plan, |it| it == written));
                ended.extend(watching.extract_if(.., |it| lost.contains(&it.1)));
            }
            feeds.audit(0, &mut { isize::MAX });
        }
        (watching.iter().chain(&ended)).for_each(|it| feeds.close_for(it.0, it.1));
        assert!(feeds.is_empty() && feeds.tables().next().is_none());
    });
}

#[test]
fn a_change_log_and_a_mirror_of_the_watched_tables_give_the_same_operations() {
    for_each_seed(|dice| {
        let (mut story, mut feeds) = (Story::new(dice, usize::MAX), Feeds::default());
        let (mut others, mut history) = (Feeds::default(), History::new(usize::MAX));
        let watching = (0..3).filter_map(|_| story.watch(dice, &mut feeds));
        let queries: Vec<_> = watching.map(|(_, watch, _)| watch.query).collect();
        queries.iter().for_each(|it| _ = others.open(it.clone()));
        let mut mirror = Mirror::new(story.tables().clone(), others.tables().collect());

        for _ in 0..8 {
            let (changes, events) = story.run_entries(dice);
            let log = story.log.take();
            assert!(log.write_to(&mut mirror));
            history.record_all(&log);

            let expected = feeds.advance(story.tables(), &changes, as_events(&events));
            let found = others.advance_by(mirror.tables(), [&log]);
            let read = |(feed, operations)| (feed, unstamped(operations));
            assert!(found.iter().map(read).eq(expected.iter().map(read)));
        }

        let from = position(dice.random_range(0..story.past.len()));
        let resume = |history: &mut History, tables| {
            let past = history.since(from).unwrap();
            (past.resume(tables, &queries, &mut { Budget::UNLIMITED })).unwrap()
        };
        assert_eq!(
            resume(&mut history, mirror.tables()),
            resume(&mut story.history, story.world.store.tables())
        );
    });
}

#[test]
fn merging_a_backlog_does_not_change_where_it_leads() {
    for_each_seed(|dice| {
        let (mut story, mut feeds) = (Story::new(dice, usize::MAX), Feeds::default());
        let mut watching: Vec<_> = (0..8)
            .filter_map(|_| story.watch(dice, &mut feeds))
            .collect();

        let mut backlog = Vec::new();
        for round in 0..8 {
            let (changes, events) = story.run_entries(dice);
            let changed = feeds.advance(story.tables(), &changes, as_events(&events));
            for (id, (feed, ..)) in (0..).zip(&watching) {
                delta::write_section(
                    &mut backlog,
                    QueryId(id),
                    changed.get(*feed).unwrap_or_default(),
                );
            }
            if round % 4 == 3 {
                let table_of = |id: QueryId| story.table(&watching[id.0 as usize].1);
                backlog = merge_delta(table_of, &backlog);
            }
        }

        for (id, operations) in delta::sections(&backlog).map(Result::unwrap) {
            let (_, watch, view) = &mut watching[id.0 as usize];
            view.apply(story.table(watch), operations);
        }
        for (_, watch, view) in &watching {
            assert_eq!(*view, story.expected(watch, view.since), "{}", watch.sql);
        }
    });
}

#[test]
fn resuming_from_any_kept_position_equals_the_query_run_afresh() {
    for_each_seed(|dice| {
        let max_bytes = *[usize::MAX, 200_000, 8_000].choose(dice).unwrap();
        let mut story = Story::new(dice, max_bytes);
        for _ in 0..30 {
            story.run_entries(dice);
            assert!(story.history.bytes() <= max_bytes);

            let watches = (0..dice.random_range(1..3)).map(|_| Watch::generate(dice, &story.world));
            let watches: Vec<_> = watches.collect();
            let queries: Vec<_> = watches.iter().map(|watch| watch.query.clone()).collect();
            let entry = dice.random_range(0..story.past.len());
            let (ref then, since) = story.past[entry];

            let now = story.world.store.tables();
            let past = story.history.since(position(entry));
            let Some(resumed) =
                past.and_then(|it| it.resume(now, &queries, &mut { Budget::UNLIMITED }))
            else {
                assert!(max_bytes < 100_000, "only forgetting is a reason to refuse");
                continue;
            };
            for (watch, operations) in watches.iter().zip(resumed) {
                let mut view = View {
                    rows: watch.rows(&story.world, then),
                    events: Vec::new(),
                    since,
                };
                view.apply_exactly(story.table(watch), &operations);
                assert_eq!(view, story.expected(watch, since), "{}", watch.sql);
            }
        }
    });
}

#[test]
fn resumes_from_many_positions_that_share_their_work_each_equal_the_query_run_afresh() {
    for_each_seed(|dice| {
        let mut story = Story::new(dice, usize::MAX);
        for _ in 0..10 {
            story.run_entries(dice);
            let watches = Vec::from_iter((0..4).map(|_| Watch::generate(dice, &story.world)));
            let (now, shared) = (story.world.store.tables(), SharedResumes::default());
            for _ in 0..12 {
                let entry = dice.random_range(0..story.past.len());
                let (ref then, since) = story.past[entry];
                let feeds = Vec::from_iter((0..4).filter(|_| dice.random_bool(0.7)).map(FeedId));
                let chosen = || feeds.iter().map(|it| &watches[it.0 as usize]);
                let queries = Vec::from_iter(chosen().map(|it| it.query.clone()));

                let past = story.history.since(position(entry)).unwrap();
                let budget = &mut { Budget::UNLIMITED };
                let resumed = past.resume_sharing(now, &queries, &[], &feeds, &shared, budget);

                for (watch, operations) in chosen().zip(resumed.unwrap()) {
                    let mut view = View {
                        rows: watch.rows(&story.world, then),
                        events: Vec::new(),
                        since,
                    };
                    view.apply_exactly(story.table(watch), &operations);
                    assert_eq!(view, story.expected(watch, since), "{}", watch.sql);
                }
            }
        }
    });
}

fn position(entry: usize) -> Position {
    Position(3 * entry as u64)
}

/// Each event comes with how many changes there had been.
fn as_events(events: &[(Vec<u8>, usize)]) -> impl Iterator<Item = Event<'_>> {
    events.iter().map(|&(ref row, changes_before)| Event {
        table: EVENTS,
        row,
        changes_before,
    })
}

/// A world, and all that has happened in it.
struct Story {
    world: World,
    history: History,
    log: ChangeLog,
    /// Each with the tables as its transaction left them.
    events: Vec<(Vec<u8>, Tables)>,
    /// After each log entry: the tables, and how many events there had been.
    past: Vec<(Tables, usize)>,
}

impl Story {
    fn new(dice: &mut Dice, history_bytes: usize) -> Self {
        let world = World::generate(dice);
        let past = vec![(world.store.freeze(), 0)];
        Self {
            world,
            history: History::new(history_bytes),
            log: ChangeLog::default(),
            events: Vec::new(),
            past,
        }
    }

    fn tables(&self) -> &Tables {
        self.world.store.tables()
    }

    fn table<'a>(&'a self, watch: &'a Watch) -> &'a Table {
        watch.table(&self.world)
    }

    fn run_entries(&mut self, dice: &mut Dice) -> (Vec<Change>, Vec<(Vec<u8>, usize)>) {
        let (mut changes, mut events) = (Vec::new(), Vec::new());
        for _ in 0..dice.random_range(1..4) {
            let (mut made, mut emitted) = (Vec::new(), Vec::new());
            for _ in 0..dice.random_range(0..6) {
                if dice.random_bool(0.6) {
                    self.world.transact(dice, &mut made);
                } else {
                    let event = self.world.random_row(dice, EVENTS);
                    emitted.push((event.clone(), made.len()));
                    self.events.push((event, self.world.store.freeze()));
                }
            }

            let (from, to) = (position(self.past.len() - 1), position(self.past.len()));
            self.history.record(from, to, &made, as_events(&emitted));
            self.log.push(from, to, &made, as_events(&emitted));
            self.past
                .push((self.world.store.freeze(), self.events.len()));
            events.extend(
                emitted
                    .into_iter()
                    .map(|(it, made)| (it, changes.len() + made)),
            );
            changes.append(&mut made);
        }
        (changes, events)
    }

    fn watch(&self, dice: &mut Dice, feeds: &mut Feeds) -> Option<(FeedId, Watch, View)> {
        let watch = Watch::generate(dice, &self.world);
        let mut view = View {
            since: self.events.len(),
            ..View::default()
        };
        let mut budget = Budget::UNLIMITED;
        let loaded = watch.query.load(self.tables(), &mut budget).unwrap();
        view.apply_exactly(self.table(&watch), &loaded);
        assert_eq!(view, self.expected(&watch, view.since), "{}", watch.sql);

        let opened = feeds.open(watch.query.clone());
        let feed = opened
            .map_err(|error| {
                // A refusal is final only if the query would not fit even alone.
                let expected = match Feeds::new(0, usize::MAX).open(watch.query.clone()) {
                    Ok(_) => ErrorCode::Overloaded,
                    Err(_) => ErrorCode::QueryTooCostly,
                };
                assert_eq!(error.code, expected);
            })
            .ok()?;
        Some((feed, watch, view))
    }

    fn expected(&self, watch: &Watch, since: usize) -> View {
        if watch.query.table() != EVENTS {
            return View {
                rows: watch.rows(&self.world, self.tables()),
                events: Vec::new(),
                since,
            };
        }
        let is_wanted = |(event, then): &&(Vec<u8>, Tables)| {
            watch.wants_event(&self.world, then, &unpack(self.table(watch), event))
        };
        let events = self.events[since..].iter().filter(is_wanted);
        View {
            rows: BTreeMap::new(),
            events: events.map(|(event, _)| event.clone()).collect(),
            since,
        }
    }
}

/// What a client holds for one query.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct View {
    pub(crate) rows: BTreeMap<Vec<u8>, Vec<u8>>,
    events: Vec<Vec<u8>>,
    /// How many events there had been when it began.
    since: usize,
}

impl View {
    pub(crate) fn apply(&mut self, table: &Table, operations: &[u8]) {
        for operation in delta::operations(&unstamped(operations)) {
            match operation.unwrap() {
                Operation::Put(row) => drop(self.rows.insert(key_of(table, row), row.to_vec())),
                Operation::Remove(key) => drop(self.rows.remove(key)),
                Operation::Event(event) => self.events.push(event.to_vec()),
                Operation::Patch { key, mask, values } => {
                    let mut row = Vec::new();
                    delta::patch(&mut row, &table.columns, &self.rows[key], mask, values).unwrap();
                    self.rows.insert(key.to_vec(), row);
                }
            }
        }
    }

    /// Also insists that nothing needless is said: a removal of a row that the view never had
    /// could give away a hidden key.
    fn apply_exactly(&mut self, table: &Table, operations: &[u8]) {
        let mut keys = Vec::new();
        for operation in delta::operations(operations) {
            let (key, was_held) = match operation.unwrap() {
                Operation::Put(row) => (key_of(table, row), false),
                Operation::Patch { mask: 0, .. } => panic!("a patch changes nothing"),
                Operation::Remove(key) | Operation::Patch { key, .. } => (key.to_vec(), true),
                Operation::Event(_) => continue,
            };
            // The one row of totals has no key, and is put whether or not it is there.
            assert!(self.rows.contains_key(&key) == was_held || key.is_empty());
            assert!(!keys.contains(&key), "a row has two operations");
            keys.push(key);
        }
        self.apply(table, operations);
    }
}
