//! Top lists and counts read few rows, whichever indexes their table has.

use reprise_query::Budget;
use reprise_types::{Type, Visibility};
use serde_json::json;

use crate::game::{ANN, Game, describe, schema, table, told};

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
