//! Queries that are live at a stated rate.

use reprise_query::{Budget, Digests, History, LiveQuery, Sample};
use reprise_types::protocol::sample::assemble;
use reprise_types::{Error, Identity, Position, Schema, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, BOB, Game, table};

const BY_CHUNK: &str = "SELECT chunk, COUNT(*) FROM location GROUP BY chunk ORDER BY chunk";

fn sample(game: &Game, query: &LiveQuery, viewer: Identity) -> Result<Sample, Error> {
    let read = (game.store.tables(), 7);
    (game.catalog).sample(query, viewer, read, &mut { Budget::UNLIMITED })
}

#[test]
fn a_refusal_names_a_rate_only_if_one_would_help() {
    let game = Game::new();
    let refusal = |sql: &str| game.catalog.live(sql, ANN).unwrap_err().message;

    assert!(refusal(BY_CHUNK).contains("EVERY 500 MS"));
    assert!(refusal("SELECT AVG(x) FROM location").contains("EVERY 500 MS"));
    for hopeless in [
        "SELECT ABS(x) FROM location",
        "EXPLAIN SELECT * FROM location",
        "SELECT * FROM secret",
    ] {
        assert!(!refusal(hopeless).contains("EVERY"));
        assert!(!refusal(&format!("{hopeless} EVERY 1 S")).is_empty());
    }
    assert!(refusal("SELECT * FROM whisper EVERY 1 S").contains("events"));
    for gap in [
        "49 MS",
        "3601 S",
        "1.5 S",
        "5",
        "5 HOURS",
        "99999999999999999999 S",
    ] {
        assert!(refusal(&format!("{BY_CHUNK} EVERY {gap}")).contains("from `50 MS` to `3600 S`"));
    }
    let once = game.catalog.query(&format!("{BY_CHUNK} EVERY 1 S"), ANN);
    assert!(once.unwrap_err().message.contains("subscribe"));
}

#[test]
fn every_is_still_a_name() {
    let game = Game::new();
    let gap = |sql| game.live(ANN, sql).sample_gap().map(|it| it.as_millis());

    assert_eq!(gap("SELECT every.* FROM avatar every"), None);
    assert_eq!(gap("SELECT * FROM avatar every 2 s"), Some(2000));
    assert_eq!(gap("SELECT * FROM avatar every EVERY 50ms;"), Some(50));
}

#[test]
fn no_change_finds_such_a_query_and_a_sample_sends_only_the_rows_that_differ() {
    let mut game = Game::with_crowd(1000);
    let query = game.live(ANN, &format!("{BY_CHUNK} EVERY 500 MS"));
    game.feeds.open(query.clone()).unwrap();
    let first = sample(&game, &query, ANN).unwrap();
    let whole = first.pieces_after(&Digests::default());
    let held = assemble(&whole, &[]).unwrap();

    game.put("location", json!([0, 50, 0, 0]));
    (10..20).for_each(|id| game.delete("location", id));
    assert!(game.advance().is_empty());
    let pieces = sample(&game, &query, ANN)
        .unwrap()
        .pieces_after(&first.digests);

    let once = game.catalog.query(BY_CHUNK, ANN).unwrap();
    let expected = once.run(game.store.tables(), Budget::UNLIMITED).unwrap();
    assert_eq!(assemble(&pieces, &held).unwrap(), expected);
    assert!(pieces.len() < whole.len() / 20);
    assert!(assemble(&pieces, &held[..99]).is_err());
    game.feeds.audit(0, &mut { isize::MAX });
}

#[test]
fn players_share_one_only_if_no_rule_and_no_caller_can_tell_them_apart() {
    let mut game = Game::new();
    game.give(1, ANN, 5);
    let is_shared = |sql: &str| {
        let sql = format!("{sql} EVERY 1 S");
        game.live(ANN, &sql) == game.live(BOB, &sql)
    };

    assert!(is_shared(BY_CHUNK));
    assert!(!is_shared("SELECT MAX(worth) FROM item"));
    assert!(!is_shared(
        "SELECT * FROM avatar WHERE entity IN (SELECT id FROM item)"
    ));
    assert!(!is_shared(&format!(
        "SELECT * FROM avatar WHERE :caller = '{ANN}'"
    )));
    let items = game.live(BOB, "SELECT * FROM item EVERY 1 S");
    assert!(sample(&game, &items, BOB).unwrap().digests == Digests::default());
}

#[test]
fn a_subquery_makes_one_personal_only_if_it_names_the_caller_or_a_table_with_a_rule() {
    let game = Game::new();
    let is_shared = |condition: &str| {
        let sql = format!("SELECT COUNT(*) FROM avatar a WHERE {condition} EVERY 1 S");
        game.live(ANN, &sql) == game.live(BOB, &sql)
    };
    let shared = [
        "entity IN (SELECT entity FROM location)",
        "entity + 1 > (SELECT MAX(entity) FROM location)",
        "name = 'at 12:00' OR name = ':caller'",
    ];
    let personal = [
        "entity IN (SELECT entity FROM location WHERE entity IN (SELECT id FROM item))",
        "entity IN (SELECT l.entity FROM location l JOIN item i ON i.id = l.entity)",
        "entity + 1 > (SELECT MAX(id) FROM item)",
        "EXISTS (SELECT * FROM item i WHERE i.id = a.entity)",
        "1 = 2 AND entity IN (SELECT id FROM item)",
        "entity IN (SELECT entity FROM location WHERE :caller = '00000000000000000000000000000001')",
        "entity + 1 IN (SELECT COUNT(DISTINCT :caller) FROM location)",
    ];

    assert_eq!(shared.map(is_shared), [true; 3]);
    assert_eq!(personal.map(is_shared), [false; 7]);
}

#[test]
fn a_result_that_grows_too_large_fails_as_a_sum_that_does_not_fit_would() {
    let mut game = Game::with_crowd(4096);
    let query = game.live(ANN, "SELECT * FROM avatar EVERY 1 S");
    assert!(sample(&game, &query, ANN).is_ok());

    game.put("avatar", json!([4096, ""]));

    assert!(sample(&game, &query, ANN).is_err_and(|it| LiveQuery::is_spoilt_by_rows(&it)));
    assert!(
        query
            .load(game.store.tables(), &mut { Budget::UNLIMITED })
            .is_err()
    );
}

/// Its watchers were closed for that. Only a load can tell them which query to do without.
#[test]
fn a_view_is_not_resumed_while_a_sample_in_it_would_fail() {
    let (mut game, mut history) = (Game::with_crowd(4095), History::new(1 << 20));
    let view = [game.live(ANN, "SELECT * FROM avatar EVERY 1 S")];
    let mut resume_with = |id: u64| {
        game.put("avatar", json!([id, ""]));
        history.record(Position(id), Position(id + 1), &game.commit(), []);
        let past = history.since(Position(id)).unwrap();
        past.resume(game.store.tables(), &view, &mut { Budget::UNLIMITED })
    };

    assert!(resume_with(4095).is_some_and(|it| it[0].is_empty()));
    assert!(resume_with(4096).is_none());
}

#[test]
fn a_result_has_no_more_columns_than_a_client_takes() {
    let wide = |name: &str| {
        let names = Vec::from_iter((0..129).map(|it| format!("{name}{it}")));
        let columns = Vec::from_iter(names.iter().map(|it| (&it[..], Type::U8)));
        table(name, Visibility::Public, &columns, &[&[0]])
    };
    let (tables, reducers) = (vec![wide("a"), wide("b")], Vec::new());
    let game = Game::with_schema(Schema { tables, reducers });
    let join = "SELECT * FROM a JOIN b ON b0 = a1";
    assert!(game.catalog.query(join, ANN).is_ok());

    let refusal = game.catalog.live(&format!("{join} EVERY 1 S"), ANN);

    assert!(refusal.is_err_and(|it| it.message.contains("256 columns")));
}
