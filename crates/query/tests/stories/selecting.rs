//! One-off queries, and what they cost.

use reprise_query::Budget;
use reprise_types::{ErrorCode, Identity, Schema, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, Game, table};

#[test]
fn a_join_is_projected_sorted_by_an_alias_and_paged() {
    let sql =
        "select a.name AS who, x FROM avatar a INNER JOIN \"location\" l ON a.entity = l.entity
               WHERE chunk = 1 AND x NOT BETWEEN 3 AND 8 -- those near the edges
               ORDER BY who DESC LIMIT 2 OFFSET 1;";
    let found = Game::with_crowd(30).ask(ANN, sql);
    assert_eq!(
        found,
        json!([{"who": "p12", "x": 2}, {"who": "p11", "x": 1}])
    );
}

#[test]
fn indexes_spare_reading_the_table() {
    let game = Game::with_crowd(2000);
    for (sql, rows) in [
        ("SELECT * FROM location WHERE entity = 1500", 1),
        ("SELECT * FROM location WHERE chunk = 150 AND x >= 7", 3),
        (
            "SELECT * FROM location WHERE chunk IN (7, 150) AND x IN (1, 2)",
            4,
        ),
        (
            "SELECT * FROM location WHERE chunk = 150 OR entity IN (3, 1500)",
            11,
        ),
        ("SELECT * FROM location ORDER BY entity DESC LIMIT 5", 5),
        (
            "SELECT * FROM location WHERE chunk > 9 ORDER BY chunk DESC, x DESC LIMIT 5",
            5,
        ),
        (
            "SELECT name FROM avatar a JOIN location l ON a.entity = l.entity WHERE chunk = 150",
            10,
        ),
        ("SELECT COUNT(*) FROM location", 1),
    ] {
        let found = game
            .ask_within(20, ANN, sql)
            .unwrap_or_else(|error| panic!("{sql}: {error}"));
        assert_eq!(found.as_array().unwrap().len(), rows, "{sql}");
    }
}

#[test]
fn a_query_that_reads_or_returns_too_much_is_refused() {
    let game = Game::with_crowd(100);
    let unindexed = game.ask_within(50, ANN, "SELECT * FROM location WHERE y = 1");
    assert_eq!(unindexed.unwrap_err().code, ErrorCode::QueryTooCostly);

    let (sql, mut budget) = (
        "SELECT * FROM location",
        Budget {
            bytes: 500,
            ..Budget::UNLIMITED
        },
    );
    let once = game
        .catalog
        .query(sql, ANN)
        .unwrap()
        .run(game.store.tables(), budget.clone());
    assert_eq!(once.unwrap_err().code, ErrorCode::QueryTooCostly);
    let live = game.live(ANN, sql).load(game.store.tables(), &mut budget);
    assert_eq!(live.unwrap_err().code, ErrorCode::QueryTooCostly);
}

#[test]
fn a_sum_is_null_then_right_then_an_error_but_never_wrong() {
    let (mut game, sql) = (Game::new(), "SELECT SUM(worth) FROM item");
    assert_eq!(game.ask(ANN, sql), json!([{"sum": null}]));

    game.give(1, ANN, u64::MAX);
    assert_eq!(game.ask(ANN, sql), json!([{"sum": u64::MAX}]));

    game.give(2, ANN, 1);
    assert!(
        game.ask_within(9, ANN, sql)
            .unwrap_err()
            .message
            .contains("does not fit in u64")
    );
}

#[test]
fn a_sum_of_floats_can_overflow_too() {
    let (mut game, sql) = (Game::new(), "SELECT SUM(odds) FROM secret");
    game.put("secret", json!([1, 0.5]));
    game.put("secret", json!([2, 0.25]));
    assert_eq!(game.ask(Identity::OWNER, sql), json!([{"sum": 0.75}]));

    game.put("secret", json!([1, f64::MAX]));
    game.put("secret", json!([2, f64::MAX]));
    assert!(
        game.ask_within(9, Identity::OWNER, sql)
            .unwrap_err()
            .message
            .contains("does not fit")
    );
}

#[test]
fn a_number_that_its_column_cannot_hold_is_compared_truly() {
    let columns = [("id", Type::U8), ("f", Type::F32), ("g", Type::F64)];
    let tables = vec![table("t", Visibility::Public, &columns, &[&[0]])];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    game.put("t", json!([1, 16_777_216, 0]));
    game.put("t", json!([2, "inf", 1]));
    game.put("t", json!([3, 0.1, 1]));
    game.put("t", json!([4, 0, 1]));
    let huge = "9".repeat(50);

    for (condition, ids) in [
        ("f < 16777217", &[1, 3, 4][..]),
        ("f = 16777217", &[]),
        ("f NOT IN (16777217, 0)", &[1, 2, 3]),
        ("f >= 16777215.9", &[1, 2]),
        ("f <= 16777215.9", &[3, 4]),
        ("f > 1e39", &[2]),
        ("f < 1e-50 AND f > -1e-50", &[4]),
        ("g < 1e-400", &[1]),
        ("f = 0.1", &[3]),
        ("f = 0.100000001", &[3]),
        ("f = 0.10000000149011612", &[3]),
        ("f < 0.100000002", &[3, 4]),
        ("f = '16777217'", &[1]),
        (&format!("id < {huge} AND id > -{huge}"), &[1, 2, 3, 4]),
    ] {
        let sql = format!("SELECT id FROM t WHERE {condition} ORDER BY id");
        let expected = Vec::from_iter(ids.iter().map(|id| json!({"id": id})));
        assert_eq!(game.ask(ANN, &sql), json!(expected), "{condition}");
    }
    assert!(
        game.ask_within(9, ANN, &format!("SELECT id FROM t WHERE id < {huge}e-50"))
            .is_err()
    );
}
