//! Top lists and counts read few rows, whichever indexes their table has.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use reprise_query::Budget;
use reprise_types::{Type, Visibility};
use serde_json::json;

use crate::game::{ANN, BOB, Game, describe, schema, table, told};

const LOTS: u64 = 12_000;
const CHEAPEST: &str =
    "SELECT id FROM lot WHERE kind = 1 AND level BETWEEN 10 AND 19 ORDER BY price LIMIT 5";

/// One index gives the order of prices, and another is narrower for a range of levels.
fn market(level_of: fn(u64) -> u64) -> Game {
    market_with(&[1, 3], level_of)
}

fn market_with(by_price: &[u16], level_of: fn(u64) -> u64) -> Game {
    let columns = ["id", "kind", "level", "price"].map(|it| (it, Type::U64));
    let mut schema = schema();
    (schema.tables).push(table(
        "lot",
        Visibility::Public,
        &columns,
        &[&[0], by_price, &[1, 2]],
    ));
    let mut game = Game::with_schema(schema);
    (0..LOTS).for_each(|id| game.put("lot", json!([id, 1, level_of(id), id / 2])));
    game.commit();
    game
}

fn load_within(rows: usize, game: &Game, sql: &str) -> Vec<String> {
    let mut budget = Budget {
        rows,
        ..Budget::UNLIMITED
    };
    describe(
        &game
            .live(ANN, sql)
            .load(game.store.tables(), &mut budget)
            .unwrap(),
    )
}

fn check_cheapest(rows: usize, game: &Game, ids: [u64; 5]) {
    assert_eq!(
        load_within(rows, game, CHEAPEST),
        ids.map(|it| format!("put {it}"))
    );
    assert_eq!(
        game.ask_within(rows, ANN, CHEAPEST).unwrap(),
        json!(ids.map(|it| json!({"id": it})))
    );
}

#[test]
fn a_narrower_index_does_not_take_the_place_of_the_one_that_gives_the_order() {
    check_cheapest(100, &market(|id| id % 60), [10, 11, 12, 13, 14]);
}

#[test]
fn nor_of_one_that_has_another_column_after_those_of_the_order() {
    let game = market_with(&[1, 3, 2], |id| (id % 60) ^ 1);
    assert_eq!(
        load_within(100, &game, CHEAPEST),
        [10, 11, 12, 13, 14].map(|it| format!("put {it}"))
    );
}

#[test]
fn the_narrower_index_is_read_after_all_if_its_rows_come_late_in_the_order() {
    let level_of = |id| if id == 7 || id >= LOTS - 600 { 15 } else { 0 };
    check_cheapest(700, &market(level_of), [7, 11_400, 11_401, 11_402, 11_403]);
}

#[test]
fn a_count_that_an_index_answers_reads_no_row() {
    let sql = "SELECT COUNT(*) FROM lot WHERE kind = 1 AND price > (SELECT price FROM lot WHERE id = 3998)";
    assert_eq!(load_within(1100, &market(|id| id % 60), sql), ["put 8000"]);
}

#[test]
fn a_long_list_is_not_read_again_when_one_row_leaves_or_enters_it() {
    let mut game = market(|id| id % 60);
    let list = game.watch(ANN, &format!("{CHEAPEST}00"));
    game.advance();
    let reading_it = game.feeds.cost().matching;
    game.feeds.clear_costs();

    game.delete("lot", 11);
    assert_eq!(told(&game.advance(), list), ["remove 11", "put 3010"]);
    game.put("lot", json!([LOTS, 1, 12, 0]));
    assert_eq!(told(&game.advance(), list), ["put 12000", "remove 3010"]);
    assert!(game.feeds.cost().matching < reading_it / 5);
}

#[test]
fn rows_are_added_up_once_though_they_change_during_the_load_and_others_come_to_watch() {
    let mut game = market(|id| id % 60);
    let query = game.live(ANN, "SELECT COUNT(*) FROM lot WHERE level = 3");
    let feed = game.feeds.open(query.clone()).unwrap();
    let (loader, frozen) = (game.feeds.loader(feed, &query), game.store.freeze());

    game.delete("lot", 3);
    assert!(game.advance().is_empty());
    assert_eq!(
        describe(&loader.load(&frozen, &mut { Budget::UNLIMITED }).unwrap()),
        ["put 200"]
    );
    assert_eq!(
        describe(&game.feeds.withheld_totals(feed).unwrap().unwrap()),
        ["put 199"]
    );
    game.delete("lot", 63);
    assert_eq!(told(&game.advance(), feed), ["put 198"]);
    assert!(game.feeds.cost().matching < 100_000);

    game.feeds.open(query.clone()).unwrap();
    let mut nothing = Budget {
        rows: 0,
        ..Budget::UNLIMITED
    };
    let second = game
        .feeds
        .loader(feed, &query)
        .load(game.store.tables(), &mut nothing);
    assert_eq!(describe(&second.unwrap()), ["put 198"]);
}

#[test]
fn a_watcher_who_has_the_totals_hears_of_a_change_while_another_is_loading_them() {
    let mut game = market(|id| id % 60);
    let query = game.live(ANN, "SELECT COUNT(*) FROM lot WHERE level = 3");
    let [feed, ..] = [(); 3].map(|()| game.feeds.open(query.clone()).unwrap());
    (0..2).for_each(|_| drop(game.feeds.loader(feed, &query)));
    game.feeds.close(feed);

    game.delete("lot", 3);
    assert_eq!(told(&game.advance(), feed), ["put 199"]);
}

#[test]
fn a_total_may_be_of_a_column_that_a_patch_has_no_bit_for() {
    let names = Vec::from_iter((0..70).map(|it| format!("c{it}")));
    let columns = Vec::from_iter(names.iter().map(|it| (it.as_str(), Type::U64)));
    let mut schema = schema();
    (schema.tables).push(table("wide", Visibility::Public, &columns, &[&[0]]));
    let mut game = Game::with_schema(schema);
    let feed = game.watch(ANN, "SELECT SUM(c69) FROM wide");

    for (id, value) in [(1, 5), (2, 7), (1, 9)] {
        game.put("wide", json!([vec![id], vec![value; 69]].concat()));
        let (changes, query) = (game.advance(), game.live(ANN, "SELECT SUM(c69) FROM wide"));
        let fresh = query.load(game.store.tables(), &mut { Budget::UNLIMITED });
        assert_eq!(changes.get(feed).unwrap(), &fresh.unwrap()[..]);
    }
}

/// The generated tests have too few rows for an index to be given up for another, or a long run of ties.
#[test]
fn lists_and_ranks_among_many_ties_and_hidden_rows_equal_a_sorted_list() {
    let indexes: [&[&[u16]]; 5] = [
        &[&[0], &[1, 3], &[1, 2]],
        &[&[0], &[1, 3, 2], &[1, 2]],
        &[&[0], &[3], &[2]],
        &[&[0], &[3, 2], &[2], &[1]],
        &[&[0], &[3], &[1, 2]],
    ];
    for (seed, indexes) in (0..).zip(indexes) {
        check_lists(seed, indexes, None, |_| true);
        check_lists(seed, indexes, Some("owner = :caller"), |it| it[1] == 0);
        check_lists(seed, indexes, Some("level <> 4"), |it| it[2] != 4);
        let rule = Some("owner = :caller OR level = 4");
        check_lists(seed, indexes, rule, |it| it[1] == 0 || it[2] == 4);
    }
}

/// Its id, owner, level and price.
type Lot = [u64; 4];
/// The end of a query, the lots that it wants, and what they are sorted by before their ids.
type List = (&'static str, fn(&Lot) -> bool, fn(&Lot) -> [u64; 2]);

const LISTS: [List; 8] = [
    (
        "WHERE level = 3 ORDER BY level, price DESC, id",
        |it| it[2] == 3,
        |it| [!it[3], 0],
    ),
    (
        "ORDER BY level DESC, price, id",
        |_| true,
        |it| [!it[2], it[3]],
    ),
    (
        "WHERE price IN (1, 4) AND level < 9 ORDER BY level, id DESC",
        |it| it[3] % 3 == 1 && it[2] < 9,
        |it| [it[2], !it[0]],
    ),
    ("ORDER BY price, id", |_| true, |it| [it[3], 0]),
    ("ORDER BY price DESC, id", |_| true, |it| [!it[3], 0]),
    (
        "WHERE level = 3 ORDER BY price, id",
        |it| it[2] == 3,
        |it| [it[3], 0],
    ),
    (
        "WHERE level BETWEEN 3 AND 5 ORDER BY price DESC, id DESC",
        |it| (3..=5).contains(&it[2]),
        |it| [!it[3], !it[0]],
    ),
    (
        "WHERE level > 3 ORDER BY price, level DESC, id",
        |it| it[2] > 3,
        |it| [it[3], !it[2]],
    ),
];
const RANK: &str = "SELECT COUNT(*) FROM lot WHERE price > (SELECT price FROM lot WHERE id = 0)";

fn check_lists(seed: u64, indexes: &[&[u16]], rule: Option<&str>, is_visible: fn(&Lot) -> bool) {
    let columns = [
        ("id", Type::U64),
        ("owner", Type::Identity),
        ("level", Type::U64),
        ("price", Type::U64),
    ];
    let visibility = rule.map_or(Visibility::Public, |it| Visibility::Rule(it.to_owned()));
    let mut schema = schema();
    (schema.tables).push(table("lot", visibility, &columns, indexes));
    let mut game = Game::with_schema(schema);
    let sql = |list: List| format!("SELECT id FROM lot {} LIMIT 7", list.0);
    let mut views = LISTS.map(|it| (game.watch(ANN, &sql(it)), BTreeSet::<u64>::new()));
    let (rank_feed, mut rank) = (game.watch(ANN, RANK), "put 0".to_owned());
    let (mut dice, mut lots) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), [None; 900]);

    for turn in 0..150 {
        for _ in 0..if turn == 0 {
            1500
        } else {
            1 + turn % 7 * (turn % 6)
        } {
            let shown = views[turn % LISTS.len()]
                .1
                .iter()
                .nth(dice.random_range(0..20));
            let id = shown.copied().unwrap_or(dice.random_range(0..900));
            let id = if dice.random_bool(0.03) { 0 } else { id };
            let [owner, level, price] = [2, 20, 6].map(|it| dice.random_range(0..it));
            if dice.random_bool(0.3) && lots[id as usize].take().is_some() {
                game.delete("lot", id);
            } else {
                game.put(
                    "lot",
                    json!([id, ([ANN, BOB][owner as usize]).to_string(), level, price]),
                );
                lots[id as usize] = Some([id, owner, level, price]);
            }
        }
        let changes = game.advance();
        let visible = || lots.iter().flatten().copied().filter(is_visible);
        for ((sql, wants, key), (feed, view)) in LISTS.into_iter().zip(&mut views) {
            for operation in told(&changes, *feed) {
                let (verb, id) = operation.split_once(' ').unwrap();
                let id = id.parse().unwrap();
                assert!(
                    if verb == "put" {
                        view.insert(id)
                    } else {
                        view.remove(&id)
                    },
                    "{operation} at {turn}: {sql}, {rule:?}, {indexes:?}"
                );
            }
            let sorted = BTreeSet::from_iter(visible().filter(wants).map(|it| (key(&it), it[0])));
            let expected = BTreeSet::from_iter(sorted.iter().take(7).map(|it| it.1));
            assert_eq!(*view, expected, "{sql}, {rule:?}, {indexes:?}");
        }
        rank = told(&changes, rank_feed).pop().unwrap_or(rank);
        let own = lots[0].filter(is_visible);
        let ahead = visible().filter(|it| own.is_some_and(|own| it[3] > own[3]));
        assert_eq!(
            rank,
            format!("put {}", ahead.count()),
            "{rule:?}, {indexes:?}"
        );
    }
}
