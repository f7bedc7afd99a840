//! Ann tries to learn about rows that are not hers.

use reprise_query::{Budget, Event, History};
use reprise_types::{ErrorCode, Identity, Position};
use serde_json::json;

use crate::game::{ANN, BOB, Game, describe, told};

fn game_with_items() -> Game {
    let mut game = Game::with_crowd(5);
    game.give(1, ANN, 10);
    game.give(2, BOB, 500);
    game.commit();
    game
}

#[test]
fn a_private_table_is_closed_however_it_is_named() {
    let catalog = Game::new().catalog;
    for sql in [
        "SELECT * FROM secret",
        "SELECT * FROM secret WHERE no_such_column = 1",
        "SELECT a.* FROM avatar a JOIN secret s ON a.entity = s.entity",
    ] {
        assert_eq!(
            catalog.query(sql, ANN).unwrap_err().code,
            ErrorCode::Forbidden
        );
        assert_eq!(
            catalog.live(sql, ANN).unwrap_err().code,
            ErrorCode::Forbidden
        );
    }
    assert!(
        catalog
            .query("SELECT * FROM secret", Identity::OWNER)
            .is_ok()
    );
}

#[test]
fn counts_and_joins_leave_out_hidden_rows() {
    let game = game_with_items();
    let totals = "SELECT COUNT(*), SUM(worth) FROM item WHERE TRUE OR id = 2";
    assert_eq!(game.ask(ANN, totals), json!([{"count": 1, "sum": 10}]));
    assert_eq!(
        game.ask(Identity::OWNER, totals),
        json!([{"count": 2, "sum": 510}])
    );

    let join = "SELECT name FROM avatar a JOIN item i ON a.entity = i.id";
    assert_eq!(game.ask(ANN, join), json!([{"name": "p1"}]));
}

#[test]
fn an_alias_cannot_point_a_rule_at_another_row() {
    let sql = "SELECT theirs.id FROM item JOIN item theirs ON theirs.id = item.worth";
    let mut game = game_with_items();
    game.give(3, ANN, 2);
    assert_eq!(game.ask(ANN, sql), json!([]));
    assert_eq!(game.ask(Identity::OWNER, sql), json!([{"id": 2}]));
}

#[test]
fn hidden_rows_do_not_show_in_what_a_query_costs() {
    let mut game = game_with_items();
    let cost = |game: &Game, sql| (0..).find(|&rows| game.ask_within(rows, ANN, sql).is_ok());
    let probes = [
        "SELECT * FROM item WHERE worth = 777",
        "SELECT * FROM item WHERE id = 50",
    ];
    let before = probes.map(|sql| cost(&game, sql));

    (10..100).for_each(|id| game.give(id, BOB, 777));
    assert_eq!(probes.map(|sql| cost(&game, sql)), before);
}

#[test]
fn an_item_that_changes_hands_moves_between_views_and_a_third_player_hears_nothing() {
    let mut game = game_with_items();
    let feeds = [ANN, BOB, Identity(0xc)].map(|viewer| game.watch(viewer, "SELECT * FROM item"));

    game.give(2, ANN, 500);
    let changes = game.advance();
    assert_eq!(
        feeds.map(|feed| told(&changes, feed)),
        [vec!["put 2"], vec!["remove 2"], vec![]]
    );
}

#[test]
fn hidden_events_and_removals_reach_neither_a_feed_nor_a_resume() {
    let mut game = game_with_items();
    let queries = ["SELECT * FROM whisper", "SELECT * FROM item"].map(|sql| game.live(ANN, sql));
    let feeds = queries.clone().map(|query| game.feeds.open(query).unwrap());

    game.delete("item", 2);
    let changes = game.commit();
    let whispers = [(BOB, "psst"), (ANN, "hi")]
        .map(|(to, text)| game.pack("whisper", json!([to.to_string(), text])));
    let events = whispers.iter().map(|&(table, ref row)| Event {
        table,
        row,
        changes_before: 1,
    });

    let live = game
        .feeds
        .advance(game.store.tables(), &changes, events.clone());
    assert_eq!(
        feeds.map(|feed| told(&live, feed)),
        [vec!["event hi"], vec![]]
    );

    let mut history = History::new(1 << 20);
    history.record(Position(0), Position(1), &changes, events);
    let past = history.since(Position(0)).unwrap();
    let resumed = past
        .resume(game.store.tables(), &queries, &mut { Budget::UNLIMITED })
        .unwrap();
    assert_eq!(
        [describe(&resumed[0]), describe(&resumed[1])],
        [vec!["event hi"], vec![]]
    );
}

#[test]
fn a_plan_made_for_one_player_is_not_given_to_another() {
    let game = game_with_items();
    for sql in [
        "SELECT * FROM item",
        "SELECT a.* FROM avatar a JOIN item i ON a.entity = i.id",
        &format!("SELECT * FROM avatar WHERE :caller = 0x{:032x}", ANN.0),
    ] {
        assert_ne!(game.live(ANN, sql), game.live(BOB, sql), "{sql}");
    }
    game.live(Identity::OWNER, "SELECT * FROM secret");
    assert!(game.catalog.live("SELECT * FROM secret", ANN).is_err());
}
