//! Personal queries over tables that are large enough for lists to run out of spares, and for feeds to share probes.
//!
//! A view that is kept by its operations must equal a fresh load, which reads the tables and keeps nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_query::{
    Budget, FeedId, Feeds, History, Lease, LiveQuery, Memory, Passage, Watcher, WorkLimits,
};
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::upgrade::Plan;
use reprise_types::{Identity, IndexId, Position, Schema, Table, TableId, Type, Visibility};
use serde_json::json;

use crate::game::{Game, table};

const PLAYERS: u64 = 120;
const LINKS: u64 = 400;

/// `?` is the viewer's number, and `#` their friends.
const SHAPES: [&str; 22] = [
    "SELECT * FROM unit WHERE x BETWEEN (SELECT x - 9 FROM unit WHERE id = ?) AND (SELECT x + 9 FROM unit WHERE id = ?) \
     AND y BETWEEN (SELECT y - 9 FROM unit WHERE id = ?) AND (SELECT y + 9 FROM unit WHERE id = ?)",
    "SELECT COUNT(*) FROM unit WHERE x > (SELECT x FROM unit WHERE id = ?)",
    "SELECT COUNT(*) FROM unit WHERE team = (SELECT team FROM unit WHERE id = ?) AND x <= (SELECT x FROM unit WHERE id = ?)",
    "SELECT COUNT(*) FROM unit WHERE score >= (SELECT score FROM unit WHERE id = ?)",
    "SELECT COUNT(*) FROM unit WHERE name < (SELECT name FROM unit WHERE id = ?)",
    "SELECT COUNT(score), SUM(x) FROM unit WHERE id IN # AND y < (SELECT y FROM unit WHERE id = ?)",
    "SELECT * FROM unit WHERE x > (SELECT x FROM unit WHERE id = ?) ORDER BY x LIMIT 5",
    "SELECT * FROM unit WHERE id IN # ORDER BY score DESC, name LIMIT 2",
    "SELECT id, y FROM unit WHERE id NOT IN # ORDER BY name DESC, x LIMIT 12",
    "SELECT * FROM unit WHERE id NOT IN #",
    "SELECT * FROM unit WHERE team IN (SELECT team FROM unit WHERE id IN #) ORDER BY x DESC LIMIT 30",
    "SELECT * FROM unit WHERE id <> ? ORDER BY score LIMIT 3",
    "SELECT * FROM unit WHERE id IN (SELECT id FROM unit WHERE id <> ? ORDER BY x DESC LIMIT 7)",
    "SELECT * FROM unit WHERE y > (SELECT y FROM unit WHERE id IN # ORDER BY x LIMIT 1)",
    "SELECT * FROM unit WHERE score NOT IN (SELECT score FROM unit WHERE id IN #)",
    "SELECT * FROM unit WHERE id IN (SELECT b FROM link WHERE a IN (SELECT b FROM link WHERE a IN #))",
    "SELECT * FROM unit WHERE x IN (SELECT x FROM unit WHERE id IN #) OR y IN (SELECT x FROM unit WHERE id IN #)",
    "SELECT u.* FROM unit u JOIN link l ON l.b = u.id WHERE l.a IN #",
    "SELECT * FROM status",
    "SELECT * FROM status WHERE hp > (SELECT x FROM unit WHERE id = ?)",
    "SELECT * FROM status ORDER BY hp LIMIT 4",
    "SELECT COUNT(*) FROM status WHERE hp > 10",
];

/// Few queries, which many watch, so that groups move together, and part and meet.
const SHARED_SHAPES: [&str; 12] = [
    "SELECT * FROM status",
    "SELECT * FROM status WHERE hp > 5",
    "SELECT * FROM unit WHERE team = (SELECT team FROM unit WHERE id = ?)",
    "SELECT id, x FROM unit WHERE team = (SELECT team FROM unit WHERE id = ?)",
    "SELECT * FROM unit WHERE team = 1",
    "SELECT * FROM unit WHERE x < (SELECT COUNT(*) FROM status WHERE hp > 10)",
    "SELECT * FROM unit WHERE id >= (SELECT COUNT(*) FROM link WHERE a IN #) ORDER BY id LIMIT 3",
    "SELECT * FROM unit WHERE owner IN (SELECT owner FROM unit WHERE team = (SELECT team FROM unit WHERE id = ?))",
    "SELECT * FROM unit WHERE name IN (SELECT name FROM unit WHERE team = (SELECT team FROM unit WHERE id = ?)) AND x < 9",
    "SELECT * FROM link WHERE a > (SELECT id - 70 FROM unit ORDER BY y LIMIT 1) AND b <> ?",
    "SELECT * FROM unit u WHERE NOT EXISTS (SELECT * FROM unit v WHERE v.score = u.score AND v.id IN #)",
    "SELECT l.* FROM link l JOIN unit u ON u.id = l.b WHERE u.x BETWEEN (SELECT x - 5 FROM unit WHERE id = ?) \
     AND (SELECT x + 5 FROM unit WHERE id = ?) AND u.y < (SELECT y FROM unit WHERE id = ?)",
];

struct View {
    feed: FeedId,
    sql: String,
    query: LiveQuery,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

fn game() -> Game {
    use Type::{I32, U32, U64};
    let unit = [
        ("id", U64),
        ("x", I32),
        ("y", I32),
        ("team", U32),
        ("score", Type::Option(Box::new(U32))),
        ("name", Type::String),
        ("owner", Type::Identity),
    ];
    let of_team =
        "id IN (SELECT id FROM unit WHERE team IN (SELECT team FROM unit WHERE owner = :caller))";
    let link = [("id", U64), ("a", U64), ("b", U64)];
    let tables = vec![
        table(
            "unit",
            Visibility::Public,
            &unit,
            &[&[0], &[1, 2], &[3], &[4], &[6]],
        ),
        table("link", Visibility::Public, &link, &[&[0], &[1], &[2]]),
        table(
            "status",
            Visibility::Rule(of_team.to_owned()),
            &[("id", U64), ("hp", I32)],
            &[&[0]],
        ),
    ];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    game.feeds = Feeds::default().with_limits(WorkLimits::OWN_THREAD);
    game
}

fn viewer(player: u64) -> Identity {
    Identity::guest(player.into())
}

/// A `drift` takes all rows one way, which empties the lists that begin at the other.
fn put_unit(game: &mut Game, id: u64, drift: i32, dice: &mut ChaCha8Rng) {
    let [x, y] = [(); 2].map(|()| dice.random_range(-20..20) + drift);
    let score = dice.random_bool(0.9).then(|| dice.random_range(0..30) * 20);
    let name = ["", "a", "a\0", "ab", "b"]
        .choose(dice)
        .unwrap()
        .repeat(dice.random_range(0..9));
    let team = (id + u64::from(dice.random_bool(0.1))) % 3;
    game.put(
        "unit",
        json!([id, x, y, team, score, name, viewer(id).to_string()]),
    );
}

fn change(game: &mut Game, drift: i32, dice: &mut ChaCha8Rng) {
    let [id, other] = [(); 2].map(|()| dice.random_range(0..PLAYERS));
    match dice.random_range(0..10) {
        0 => {
            put_unit(game, id, drift, dice);
            game.delete("unit", id);
        }
        1..3 => game.put("link", json!([dice.random_range(0..LINKS), id % 40, other])),
        3..5 => game.put("status", json!([id, dice.random_range(-20..40)])),
        _ => put_unit(game, id, drift, dice),
    }
}

fn personal_query(shapes: &[&str], dice: &mut ChaCha8Rng) -> (Identity, String) {
    let player = dice.random_range(0..40);
    let sql = shapes
        .choose(dice)
        .unwrap()
        .replace('#', "(SELECT b FROM link WHERE a = ?)");
    (viewer(player), sql.replace('?', &player.to_string()))
}

impl View {
    fn open(shapes: &[&str], game: &mut Game, dice: &mut ChaCha8Rng) -> Self {
        let (player, sql) = personal_query(shapes, dice);
        let query = game.live(player, &sql);
        Self::loaded(game.feeds.open(query.clone()).unwrap(), sql, query, game)
    }

    fn loaded(feed: FeedId, sql: String, query: LiveQuery, game: &Game) -> Self {
        let mut view = Self {
            feed,
            sql,
            query,
            rows: BTreeMap::new(),
        };
        view.rows = view.load(game);
        view
    }

    fn table<'a>(&'a self, game: &'a Game) -> &'a Table {
        (self.query.result()).map_or(game.catalog.schema().table(self.query.table()), |it| it)
    }

    fn load(&self, game: &Game) -> BTreeMap<Vec<u8>, Vec<u8>> {
        let loaded = self
            .query
            .load(game.store.tables(), &mut { Budget::UNLIMITED });
        let mut rows = BTreeMap::new();
        apply(&mut rows, self.table(game), &loaded.unwrap());
        rows
    }
}

/// No operation may be needless, or be a row's second.
fn apply(rows: &mut BTreeMap<Vec<u8>, Vec<u8>>, table: &Table, operations: &[u8]) {
    let mut keys = Vec::new();
    for operation in delta::operations(operations) {
        let mut written = Vec::new();
        match operation.unwrap() {
            Operation::Put(row) => {
                table.write_key(&mut written, IndexId::PRIMARY, row);
                let old = rows.insert(written.clone(), row.to_vec());
                assert!(old.is_none_or(|it| written.is_empty() && it != row));
                keys.push(written);
            }
            Operation::Patch { key, mask, values } => {
                delta::patch(&mut written, &table.columns, &rows[key], mask, values).unwrap();
                assert_ne!(rows.insert(key.to_vec(), written.clone()), Some(written));
                keys.push(key.to_vec());
            }
            Operation::Remove(key) => keys.push(rows.remove_entry(key).unwrap().0),
            Operation::Event(_) => unreachable!("there are no events"),
        }
    }
    keys.sort();
    assert!(keys.is_sorted_by(|left, right| left < right));
}

#[test]
fn personal_views_equal_fresh_loads_after_every_batch() {
    follow_and_compare(&SHAPES);
}

#[test]
fn views_that_move_in_groups_equal_fresh_loads_after_every_batch() {
    follow_and_compare(&SHARED_SHAPES);
}

fn follow_and_compare(shapes: &[&str]) {
    let seeds = std::env::var("PROBE_SEEDS").map_or(4, |it| it.parse().unwrap());
    // In that one, the first change under some totals leaves them as they were.
    for seed in (0..seeds).chain([67]) {
        let (mut game, dice) = (game(), &mut ChaCha8Rng::seed_from_u64(seed));
        (0..1000).for_each(|_| change(&mut game, 0, dice));
        game.commit();
        let mut views = Vec::from_iter((0..150).map(|_| View::open(shapes, &mut game, dice)));
        for round in 0..80 {
            let (count, drift) = (
                *[1, 1, 3, 10, 60, 300].choose(dice).unwrap(),
                round / 10 % 3 * 30,
            );
            (0..count).for_each(|_| change(&mut game, drift, dice));
            let changes = game.advance();
            assert_eq!(changes.overrun(), []);
            for view in &mut views {
                let mut rows = std::mem::take(&mut view.rows);
                apply(
                    &mut rows,
                    view.table(&game),
                    changes.get(view.feed).unwrap_or_default(),
                );
                assert!(
                    rows == view.load(&game),
                    "seed {seed}, round {round}: {}",
                    view.sql
                );
                view.rows = rows;
            }
            game.feeds.audit(0, &mut { isize::MAX });
            for _ in 0..3 {
                let (place, new) = (
                    dice.random_range(0..views.len()),
                    View::open(shapes, &mut game, dice),
                );
                game.feeds
                    .close(std::mem::replace(&mut views[place], new).feed);
            }
        }
        views.iter().for_each(|it| game.feeds.close(it.feed));
        assert!(game.feeds.is_empty());
    }
}

/// Memory that is refused now and then.
struct Fickle(Mutex<ChaCha8Rng>);

impl Memory for Fickle {
    fn take(&self, _: Watcher, _: usize, _: bool) -> Option<Lease> {
        (self.0.lock().unwrap().random_bool(0.9)).then(|| Arc::new(()) as Lease)
    }
}

#[test]
fn groups_stay_exact_as_members_are_given_up_on_and_through_upgrades_and_resumes() {
    let seeds = std::env::var("PROBE_SEEDS").map_or(2, |it| it.parse().unwrap());
    let shapes = [&SHARED_SHAPES[..], &SHARED_SHAPES, &SHAPES].concat();
    for seed in 0..seeds {
        let (mut game, dice) = (game(), &mut ChaCha8Rng::seed_from_u64(seed));
        let memory = Fickle(Mutex::new(ChaCha8Rng::seed_from_u64(seed)));
        game.feeds = Feeds::default().with_memory(memory);
        (0..1000).for_each(|_| change(&mut game, 0, dice));
        game.commit();
        let (mut views, mut history, mut lost) = (Vec::new(), History::new(usize::MAX), 0);
        for round in 0..60 {
            for connection in (views.len() as u64..150).map(|it| round * 150 + it) {
                let (player, sql) = personal_query(&shapes, dice);
                let (query, principal) = (game.live(player, &sql), player.into());
                let watcher = Watcher {
                    connection,
                    principal,
                };
                if let Ok(feed) = game.feeds.open_for(watcher, query.clone()) {
                    let view = View::loaded(feed, sql, query, &game);
                    views.push((connection, (round, view.rows.clone()), view));
                }
            }
            let count = *[1, 3, 10, 60].choose(dice).unwrap();
            (0..count).for_each(|_| change(&mut game, 0, dice));
            let (made, tables) = (game.commit(), game.store.tables());
            history.record(Position(round), Position(round + 1), &made, []);
            let changes = game.feeds.advance(tables, &made, []);
            let mut ended = changes.overrun().to_vec();
            lost += ended.len();

            for (_, (since, first), view) in &mut views {
                let (fresh, mut rows) = (view.load(&game), view.rows.clone());
                if dice.random_bool(0.05) {
                    let (past, queries) = (history.since(Position(*since)), [view.query.clone()]);
                    let missed =
                        (past.unwrap()).resume(tables, &queries, &mut { Budget::UNLIMITED });
                    let (missed, mut rows) = (missed.unwrap(), first.clone());
                    if fresh != rows || view.query.result().is_none() {
                        apply(&mut rows, view.table(&game), &missed[0]);
                    }
                    assert!(rows == fresh, "seed {seed}, resuming {}", view.sql);
                }
                let operations = changes.get(view.feed).unwrap_or_default();
                apply(&mut rows, view.table(&game), operations);
                let is_right = rows == fresh || ended.contains(&view.feed);
                assert!(is_right, "seed {seed}, round {round}: {}", view.sql);
                view.rows = rows;
            }
            if dice.random_bool(0.1) {
                let (schema, written) = (game.catalog.schema(), TableId(dice.random_range(0..6)));
                let plan = Plan::new(schema.clone(), schema.clone(), &[]).unwrap();
                let passage = Passage::new(&plan, |it| it == written);
                ended.extend(game.feeds.carry_over(&passage));
            }
            game.feeds.audit(0, &mut { isize::MAX });
            for (connection, _, view) in views.extract_if(.., |it| ended.contains(&it.2.feed)) {
                game.feeds.close_for(connection, view.feed);
            }
        }
        assert!(lost > 0);
    }
}

#[test]
fn a_team_that_someone_joins_keeps_its_plain_feed_and_one_copy_of_its_operations() {
    let mut game = game();
    let put = |game: &mut Game, id: u64, team: u32| {
        game.put(
            "unit",
            json!([id, 0, 0, team, null, "", viewer(id).to_string()]),
        );
        game.put("status", json!([id, 1]));
    };
    (0..100).for_each(|id| put(&mut game, id, id as u32 / 50));
    game.commit();
    let feeds = Vec::from_iter((0..100).map(|it| game.watch(viewer(it), "SELECT * FROM status")));
    game.advance();

    put(&mut game, 0, 1);
    game.put("status", json!([1, 2]));
    let changes = game.advance();

    let told = |player: usize| crate::game::told(&changes, feeds[player]);
    assert_eq!(told(49), ["remove 0", "patch 1 0010"]);
    assert_eq!(told(99), ["put 0"]);
    assert_eq!(told(0).len(), 49 + 50);
    assert!(told(0).contains(&"remove 1".to_owned()));
    let [one, other] = [1, 49].map(|it| changes.get(feeds[it]).unwrap());
    assert!(std::ptr::eq(one, other));
    assert_eq!(game.feeds.len(), 100 + 2);
}

#[test]
fn a_crowd_may_each_watch_what_they_have_not_done() {
    let mut game = game();
    let dice = &mut ChaCha8Rng::seed_from_u64(0);
    (0..10).for_each(|id| put_unit(&mut game, id, 0, dice));
    game.commit();
    let undone =
        |it| format!("SELECT * FROM unit WHERE id NOT IN (SELECT b FROM link WHERE a = {it})");
    let feeds = Vec::from_iter((0..1000).map(|it| game.watch(viewer(it), &undone(it))));

    game.put("link", json!([0, 999, 3]));
    let changes = game.advance();

    assert_eq!(crate::game::told(&changes, feeds[999]), ["remove 3"]);
    assert_eq!((changes.iter().count(), changes.overrun()), (1, &[][..]));
}

#[test]
fn a_crowd_may_each_watch_the_first_of_the_others_and_rows_beyond_those_cost_nothing() {
    let mut game = game();
    let put = |game: &mut Game, id: u64, x: u64| {
        game.put(
            "unit",
            json!([id, x, 0, 0, null, "", viewer(id).to_string()]),
        )
    };
    (0..2000).for_each(|id| put(&mut game, id, id));
    game.commit();
    game.feeds = Feeds::default().with_limits(WorkLimits::PROMPT);
    let others = "SELECT * FROM unit WHERE owner <> :caller AND team <> 7 ORDER BY x DESC LIMIT 3";
    let feeds = Vec::from_iter((0..1000).map(|it| game.watch(viewer(it), others)));
    game.advance();

    (0..1000).for_each(|id| put(&mut game, id, id + 1));
    let beyond = game.advance();
    put(&mut game, 5, 9000);
    let first = game.advance();

    assert_eq!((beyond.iter().count(), beyond.overrun()), (0, &[][..]));
    assert_eq!((first.iter().count(), first.overrun()), (999, &[][..]));
    assert_eq!(crate::game::told(&first, feeds[4]).len(), 2);
    assert!(crate::game::told(&first, feeds[5]).is_empty());
}

#[test]
fn only_a_lists_exclusions_are_left_out_of_the_allowance() {
    let mut game = game();
    let counted = [
        "id <> 1 AND name NOT IN ('a', 'b') ORDER BY x LIMIT 3",
        "id <> 1",
        "id <> 1 AND x < y ORDER BY x LIMIT 3",
        "id <> 1 AND name LIKE '%a' ORDER BY x LIMIT 3",
    ]
    .map(|rest| {
        let feed = game.watch(viewer(0), &format!("SELECT * FROM unit WHERE {rest}"));
        game.feeds.unindexed_comparisons(feed)
    });

    assert_eq!(counted, [0, 1, 1, 16]);
}

#[test]
fn a_job_that_rewrites_every_ranked_row_is_followed_in_one_batch_with_an_update_for_each_rank() {
    let mut game = game();
    let put = |game: &mut Game, id: u64, x: u64| {
        game.put(
            "unit",
            json!([id, x, 0, 0, null, "", viewer(id).to_string()]),
        )
    };
    (0..100_000).for_each(|id| put(&mut game, id, id));
    game.commit();
    game.feeds = Feeds::default().with_limits(WorkLimits::PROMPT);
    let ranked = |it| format!("SELECT COUNT(*) FROM unit WHERE x > {}", it * 10);
    for it in 1..=5000 {
        let query = game.live(viewer(it), &ranked(it));
        let feed = game.feeds.open(query.clone()).unwrap();
        let loader = game.feeds.loader(feed, &query);
        loader
            .load(game.store.tables(), &mut { Budget::UNLIMITED })
            .unwrap();
    }

    (0..100_000).for_each(|id| put(&mut game, id, id / 2));
    let changes = game.advance();

    assert_eq!(changes.overrun(), []);
    let counts = changes
        .iter()
        .map(|(_, it)| it.last_chunk().copied().map(u64::from_be_bytes));
    assert!(counts.eq((1..=5000).map(|it| Some(99_998_u64.saturating_sub(it * 20)))));
}

#[test]
fn ranks_that_leap_past_more_rows_than_a_batch_may_read_are_counted_on_from_their_new_neighbours() {
    let mut game = game();
    let put = |game: &mut Game, id: u64, x: u64| {
        game.put(
            "unit",
            json!([id, x, 0, 0, null, "", viewer(id).to_string()]),
        )
    };
    (0..100_000).for_each(|id| put(&mut game, id, id * 7 % 100_000));
    game.commit();
    game.feeds = Feeds::default().with_limits(WorkLimits::PROMPT);
    let mut watch = |player: u64| {
        let sql = format!(
            "SELECT COUNT(*) FROM unit WHERE x > (SELECT x FROM unit WHERE id = {})",
            player * 97
        );
        let query = game.live(viewer(player), &sql);
        let feed = game.feeds.open(query.clone()).unwrap();
        let loader = game.feeds.loader(feed, &query);
        loader
            .load(game.store.tables(), &mut { Budget::UNLIMITED })
            .unwrap();
        (feed, query)
    };
    let views = Vec::from_iter((0..400).map(&mut watch));
    game.advance();

    (0..200).for_each(|it| put(&mut game, it * 97, (it * 97 * 7 + 50_000) % 100_000));
    let changes = game.advance();

    assert_eq!(changes.overrun(), []);
    for (feed, query) in &views[..200] {
        let loaded = query.load(game.store.tables(), &mut { Budget::UNLIMITED });
        assert_eq!(changes.get(*feed), Some(&loaded.unwrap()[..]));
    }
}

#[test]
fn the_first_rows_under_a_few_values_are_read_for_each_and_not_from_all_history() {
    let mut game = game();
    (0..50_000).for_each(|id| game.put("link", json!([id, id % 500, 0])));
    game.commit();
    let query = game.live(
        viewer(0),
        "SELECT * FROM link WHERE a IN (3, 5, 8) ORDER BY id DESC LIMIT 4",
    );
    let mut budget = Budget {
        rows: 20,
        ..Budget::UNLIMITED
    };

    let loaded = query.load(game.store.tables(), &mut budget).unwrap();

    assert_eq!(
        crate::game::describe(&loaded),
        [49_508, 49_505, 49_503, 49_008].map(|it| format!("put {it}"))
    );
}
