//! Rules with subqueries, boxes, leaderboards and totals: what they say, and what they cost.

use reprise_query::limits::MAX_FOUND_VALUES;
use reprise_query::{Budget, FeedChanges, Feeds, History};
use reprise_types::{ErrorCode, Identity, Position, Schema, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, BOB, Game, describe, table, told};

fn enlist(game: &mut Game, player: Identity, party: u32) {
    game.put("member", json!([player.to_string(), party]));
}

/// Ann is in party 1, which has loot 1. Bob is in party 2, which has loot 2.
fn game_with_parties() -> Game {
    let mut game = Game::new();
    for (player, party) in [(ANN, 1), (BOB, 2)] {
        enlist(&mut game, player, party);
        game.put("loot", json!([party, party, 10]));
    }
    game.commit();
    game
}

/// Advances, and returns the rows that it takes to resume one query across that batch.
fn advance_and_weigh(game: &mut Game, sql: &str) -> (FeedChanges, usize) {
    let (changes, mut history) = (game.commit(), History::new(usize::MAX));
    history.record(Position(0), Position(1), &changes, []);
    let (past, mut budget) = (history.since(Position(0)).unwrap(), Budget::UNLIMITED);
    (past.resume(game.store.tables(), &[game.live(ANN, sql)], &mut budget)).unwrap();
    let told = game.feeds.advance(game.store.tables(), &changes, []);
    (told, usize::MAX - budget.rows)
}

#[test]
fn a_player_who_changes_party_hears_nothing_more_of_the_old_one() {
    let mut game = game_with_parties();
    let feeds = [ANN, BOB].map(|viewer| game.watch(viewer, "SELECT * FROM loot"));

    enlist(&mut game, ANN, 2);
    game.put("loot", json!([1, 1, 999]));
    game.put("loot", json!([3, 1, 999]));
    let changes = game.advance();
    assert_eq!(told(&changes, feeds[0]), ["remove 1", "put 2"]);
    assert_eq!(changes.iter().count(), 1);

    game.put("loot", json!([2, 2, 11]));
    let changes = game.advance();
    assert_eq!(feeds.map(|it| told(&changes, it)), [["patch 2 0100"]; 2]);
}

#[test]
fn a_rule_reads_a_private_table_and_a_query_cannot() {
    let game = game_with_parties();
    assert_eq!(game.ask(ANN, "SELECT id FROM loot"), json!([{"id": 1}]));

    let sql = "SELECT * FROM location WHERE chunk IN (SELECT party FROM member)";
    let errors = [
        game.catalog.query(sql, ANN).err(),
        game.catalog.live(sql, ANN).err(),
    ];
    assert_eq!(errors.map(|it| it.unwrap().code), [ErrorCode::Forbidden; 2]);
}

#[test]
fn a_subquery_finds_only_what_its_asker_may_see_and_its_plan_is_not_shared() {
    let mut game = game_with_parties();
    (1..3).for_each(|entity| game.put("avatar", json!([entity, "someone"])));
    let sql = "SELECT * FROM avatar WHERE entity IN (SELECT id FROM loot)";

    let load = |viewer| {
        game.live(viewer, sql)
            .load(game.store.tables(), &mut { Budget::UNLIMITED })
    };
    assert_eq!(
        [ANN, BOB].map(|it| describe(&load(it).unwrap())),
        [["put 1"], ["put 2"]]
    );
}

#[test]
fn other_parties_do_not_show_in_what_a_query_costs_or_in_its_plan() {
    let mut game = game_with_parties();
    let observe = |game: &Game, sql: &str| {
        let cost = (0..).find(|&rows| game.ask_within(rows, ANN, sql).is_ok());
        (
            cost,
            game.ask(ANN, sql),
            game.ask(ANN, &format!("EXPLAIN {sql}")),
        )
    };
    let probes = [
        "SELECT COUNT(*) FROM loot",
        "SELECT MAX(worth) FROM loot",
        "SELECT * FROM loot WHERE party = 2",
        "SELECT * FROM loot WHERE worth = 777",
        "SELECT * FROM loot WHERE id = 50",
        "SELECT * FROM loot WHERE id > 5 ORDER BY worth LIMIT 1",
        "SELECT worth, COUNT(*) FROM loot GROUP BY worth",
        "SELECT * FROM avatar WHERE entity = (SELECT id FROM loot ORDER BY worth DESC)",
    ];
    let before = probes.map(|sql| observe(&game, sql));

    for id in 10..3000 {
        game.put("loot", json!([id, 2, 777]));
        enlist(&mut game, Identity(1000 + id as u128), 2);
    }
    assert_eq!(probes.map(|sql| observe(&game, sql)), before);
}

/// See `journal/bugs/queries/KN-38-more-than-1024-values.md`.
#[test]
#[should_panic(expected = "finds more than 1024 values")]
fn a_subquery_may_find_thousands_of_values() {
    let game = Game::with_crowd(2000);
    let query = game.live(
        ANN,
        "SELECT * FROM avatar WHERE entity IN (SELECT entity FROM location)",
    );

    query
        .load(game.store.tables(), &mut { Budget::UNLIMITED })
        .unwrap();
}

#[test]
fn a_subquery_that_comes_to_find_too_much_ends_its_feed_and_no_other() {
    let mut game = Game::with_crowd(MAX_FOUND_VALUES as u64);
    let sql = "SELECT * FROM avatar WHERE entity IN (SELECT entity FROM location)";
    let (greedy, modest) = (
        game.watch(ANN, sql),
        game.watch(BOB, "SELECT * FROM avatar LIMIT 1"),
    );
    game.delete("avatar", 0);
    assert_eq!(told(&game.advance(), greedy), ["remove 0"]);

    game.put("location", json!([5000, 0, 0, 0]));
    game.delete("avatar", 1);
    let changes = game.advance();
    assert_eq!(
        (changes.overrun(), changes.get(greedy)),
        (&[greedy][..], None)
    );
    assert_eq!(told(&changes, modest), ["remove 1", "put 2"]);

    let reloaded = game
        .live(ANN, sql)
        .load(game.store.tables(), &mut { Budget::UNLIMITED });
    assert_eq!(reloaded.unwrap_err().code, ErrorCode::QueryTooCostly);
}

#[test]
fn a_leaderboard_costs_the_same_in_a_table_of_any_size_even_if_all_are_tied() {
    let sql = "SELECT * FROM monster ORDER BY x DESC LIMIT 10";
    let costs = [100, 10_000].map(|size| {
        let mut game = Game::new();
        (0..size).for_each(|id| game.put("monster", json!([id, 0, 0])));
        game.commit();
        let feed = game.watch(ANN, sql);

        game.put("monster", json!([7, 1, 0]));
        let (changes, cost) = advance_and_weigh(&mut game, sql);
        assert_eq!(
            told(&changes, feed),
            ["put 7".to_owned(), format!("remove {}", size - 10)]
        );
        cost
    });
    assert_eq!(costs[0], costs[1]);
}

#[test]
fn leaderboards_that_no_index_can_refill_are_given_up_on_and_one_that_it_can_is_kept() {
    let mut game = Game::new();
    (0..3000).for_each(|id| game.put("monster", json!([id, id, id])));
    game.commit();
    let top = |column, limit| format!("SELECT * FROM monster ORDER BY {column} DESC LIMIT {limit}");
    let wasteful = Vec::from_iter((1..=50).map(|limit| game.watch(ANN, &top("y", limit))));
    let honest = game.watch(BOB, &top("x", 100));

    for round in 1..100 {
        game.put("monster", json!([0, 5000 + round, 5000 + round]));
        assert_eq!(
            game.advance().overrun(),
            [],
            "a list that keeps its rows reads none"
        );
    }
    game.put("monster", json!([0, 0, 0]));
    let overrun = (1..100).find_map(|round| {
        // Each time, these are more than the spares.
        (0..20).for_each(|it| game.put("monster", json!([3000 - round * 20 + it, 0, 0])));
        let changes = game.advance();
        assert!(changes.get(honest).is_some());
        Some(changes.overrun().to_vec()).filter(|feeds| !feeds.is_empty())
    });
    assert_eq!(overrun, Some(wasteful));
}

#[test]
fn a_box_that_follows_a_row_is_told_only_what_enters_and_leaves() {
    let mut game = Game::new();
    (0..10_000).for_each(|id| game.put("monster", json!([id, id / 100, id % 100])));
    game.put("location", json!([1, 0, 50, 50]));
    game.commit();
    let own = |sum| format!("(SELECT {sum} 10 FROM location WHERE entity = 1)");
    let [left, right, bottom, top] = ["x -", "x +", "y -", "y +"].map(own);
    let sql = format!(
        "SELECT * FROM monster WHERE x BETWEEN {left} AND {right} AND y BETWEEN {bottom} AND {top}"
    );
    let feed = game.watch(ANN, &sql);

    game.put("location", json!([1, 0, 51, 50]));
    let (changes, cost) = advance_and_weigh(&mut game, &sql);
    let side =
        |verb: &'static str, x: u32| (40..=60).map(move |y| format!("{verb} {}", x * 100 + y));
    assert_eq!(
        told(&changes, feed),
        Vec::from_iter(side("remove", 40).chain(side("put", 61)))
    );
    assert!(
        cost < 21 * 21 / 2,
        "{cost} rows is not much less than the box"
    );
}

#[test]
fn a_change_is_tried_only_on_the_boxes_that_hold_it() {
    let mut game = Game::new();
    let strip = |y: u32| {
        format!(
            "SELECT * FROM monster WHERE x BETWEEN 0 AND 9 AND y BETWEEN {y} AND {}",
            y + 1
        )
    };
    let feeds = Vec::from_iter((0..5000).map(|n| game.watch(ANN, &strip(2 * n))));

    // Were they found by `x` alone, they would be given up on for what they cost.
    for (n, &feed) in feeds[..1000].iter().enumerate() {
        game.put("monster", json!([n, 5, 2 * n]));
        let changes = game.advance();
        assert_eq!(changes.overrun(), []);
        assert_eq!(told(&changes, feed), [format!("put {n}")]);
    }
}

#[test]
fn named_columns_and_totals_are_silent_about_what_does_not_change_them() {
    let mut game = Game::with_crowd(20);
    let columns = game.watch(ANN, "SELECT entity, y FROM location WHERE chunk = 0");
    let count = game.watch(ANN, "SELECT COUNT(*) FROM location WHERE chunk = 0");

    game.put("location", json!([1, 1, 0, 0]));
    game.put("location", json!([2, 0, 7, 7]));
    let changes = game.advance();
    assert_eq!(told(&changes, columns), ["remove 1", "patch 2 0010"]);
    assert_eq!(told(&changes, count), ["put 9"]);

    game.put("location", json!([2, 0, 8, 7]));
    assert!(game.advance().is_empty());
}

#[test]
fn a_row_that_changes_is_counted_once_however_wide_its_table() {
    for width in [64, 65, 256] {
        let names = Vec::from_iter((0..width).map(|it| format!("c{it}")));
        let columns = Vec::from_iter(names.iter().map(|it| (it.as_str(), Type::U64)));
        let mut game = Game::with_schema(Schema {
            tables: vec![table("wide", Visibility::Public, &columns, &[&[0]])],
            reducers: Vec::new(),
        });
        let row = |id, rest| {
            (0..width)
                .map(|it| if it == 0 { id } else { rest })
                .collect()
        };
        let count = game.watch(ANN, "SELECT COUNT(*) FROM wide");

        for id in 1..=3 {
            game.put("wide", row(id, 0));
            game.put("wide", row(1, id));
            assert_eq!(
                told(&game.advance(), count),
                [format!("put {id}")],
                "{width}"
            );
        }
    }
}

#[test]
fn a_plan_says_which_indexes_are_read() {
    let game = game_with_parties();
    let explain = |sql: &str| {
        let steps = game.ask(ANN, &format!("EXPLAIN {sql}"));
        let steps = steps.as_array().unwrap().iter();
        Vec::from_iter(steps.map(|step| step["plan"].as_str().unwrap().to_owned()))
    };
    assert_eq!(
        explain("SELECT name FROM loot JOIN avatar ON entity = id ORDER BY worth"),
        [
            "for a subquery, read member: 1 range of index index_0",
            "read loot: 1 range of index index_2",
            "for each row, look up avatar in index index_0",
            "sort the rows"
        ]
    );
    assert_eq!(
        explain("SELECT id FROM monster WHERE x BETWEEN 1 AND 5 AND y BETWEEN 1 AND 5"),
        ["read monster: 1 range of index index_2, testing its next column too"]
    );
    assert_eq!(
        explain("SELECT MAX(x) FROM monster"),
        [
            "read monster: all of index index_1",
            "stop at the first value"
        ]
    );
}

#[test]
fn queries_that_keep_finding_long_lists_for_nothing_are_given_up_on() {
    let mut game = Game::with_crowd(1000);
    let listed =
        |n| format!("SELECT * FROM item WHERE worth > {n} AND id IN (SELECT entity FROM location)");
    let wasteful = Vec::from_iter((0..20).map(|n| game.watch(Identity::OWNER, &listed(n))));
    let honest = game.watch(BOB, "SELECT * FROM location ORDER BY entity DESC LIMIT 1");

    let overrun = (0..20).find_map(|round| {
        game.put("location", json!([1000 + round, 0, 0, 0]));
        let changes = game.advance();
        assert!(changes.get(honest).is_some());
        Some(changes.overrun().to_vec()).filter(|feeds| !feeds.is_empty())
    });
    assert_eq!(overrun, Some(wasteful));
}

#[test]
fn a_limit_goes_by_a_renamed_column_as_a_one_off_query_does() {
    let mut game = Game::new();
    game.put("monster", json!([1, 1, 2]));
    game.put("monster", json!([2, 2, 1]));
    let sql = "SELECT id, x AS y FROM monster ORDER BY y LIMIT 1";

    assert_eq!(game.ask(ANN, sql), json!([{"id": 1, "y": 1}]));
    let rows = (game.live(ANN, sql)).load(game.store.tables(), &mut { Budget::UNLIMITED });
    assert_eq!(describe(&rows.unwrap()), ["put 1"]);
}

#[test]
fn a_pattern_takes_whole_characters() {
    let mut game = Game::new();
    game.put("avatar", json!([1, "é€😀x"]));
    let matches = |pattern: &str| {
        let sql = format!("SELECT entity FROM avatar WHERE name LIKE '{pattern}'");
        game.ask(ANN, &sql) != json!([])
    };
    assert_eq!(["____", "_€_x", "%€%_", "_%_x"].map(matches), [true; 4]);
    assert_eq!(["___", "_____", "%___€%", "%😀__"].map(matches), [false; 4]);
}

#[test]
fn patterns_are_charged_for_the_length_of_what_they_read() {
    let mut game = Game::new();
    let patterns = Vec::from_iter((0..16).map(|n| format!("name LIKE '%{n}%'"))).join(" OR ");
    let sql = format!("SELECT * FROM avatar WHERE ({patterns})");
    let short = "SELECT * FROM avatar WHERE entity < 9 AND name LIKE '%0%'";
    let wasteful = game.watch(ANN, short);

    for round in 0..10 {
        game.put("avatar", json!([round % 9, "é".repeat(500_000 - round)]));
    }
    assert_eq!(game.advance().overrun(), [wasteful]);
    let refusal = game.ask_within(20_000, ANN, &sql).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::QueryTooCostly);
}

#[test]
fn long_queries_that_are_resolved_again_for_nothing_are_given_up_on() {
    let mut game = Game::with_crowd(1);
    let list = Vec::from_iter((0..1000).map(|n| (2 * n).to_string())).join(",");
    let long = |n| {
        format!(
            "SELECT * FROM monster WHERE x IN ({list}) AND y = {n} \
             AND id IN (SELECT entity FROM location WHERE x >= 0)"
        )
    };
    let wasteful = Vec::from_iter((0..20).map(|n| game.watch(ANN, &long(n))));

    let overrun = (1..50).find_map(|round| {
        game.put("location", json!([round, 0, round, 0]));
        Some(game.advance().overrun().to_vec()).filter(|feeds| !feeds.is_empty())
    });
    assert_eq!(overrun, Some(wasteful));
}

#[test]
fn named_columns_count_towards_what_a_batch_may_yield() {
    let mut game = Game::new();
    game.feeds = Feeds::new(0, 10_000);
    let renamed = |n| format!("SELECT entity, name AS name{n} FROM avatar");
    (0..100).for_each(|n| _ = game.watch(ANN, &renamed(n)));

    game.put("avatar", json!([1, "a".repeat(1000)]));
    let changes = game.advance();
    let bytes: usize = changes.iter().map(|(_, it)| it.len()).sum();
    assert!((1000..=10_000).contains(&bytes));
    assert_eq!(changes.iter().count() + changes.overrun().len(), 100);
}
