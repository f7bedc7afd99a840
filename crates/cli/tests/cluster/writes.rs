//! An administrator's `INSERT`, `UPDATE` and `DELETE`, by each way in.

use serde_json::json;

use crate::backups::with_folder;
use crate::psql::{connect, psql, settings};
use crate::rig::{Player, Stage, assert_says};

const BALANCES: &str = "SELECT * FROM account ORDER BY id";

fn bank() -> Stage {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": 100}));
    stage
}

#[test]
fn statements_are_one_transaction_and_the_history_has_their_text() {
    let (_folder, operator, stage) = with_folder("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": 100}));
    let sql = |text: &str| operator.reads(&["sql", text]);

    let said = sql(
        "UPDATE account SET id = id + 1, balance = -(balance + 5) * 2; \
                    INSERT INTO account (balance, id) VALUES (7, 1), (8, 9); DELETE FROM account WHERE id > 2;",
    );
    assert_says(said.unwrap(), "2 rows, then 2 rows, then 2 rows");
    for (statement, problem) in [
        ("INSERT INTO account VALUES (1, 0)", "nothing was changed"),
        ("UPDATE account SET id = id - 2", "out of range"),
        (
            "UPDATE account SET balance = 1 / (id - 2)",
            "divides by zero",
        ),
        (
            "UPDATE account SET balance = 0.5",
            "`balance` is of type i64",
        ),
        (
            "INSERT INTO account (id) VALUES (5)",
            "a value for `balance`",
        ),
        ("DELETE FROM account WHER id = 1", "`WHER`"),
    ] {
        assert_says(
            sql(&format!("UPDATE account SET balance = 1; {statement}")).unwrap_err(),
            problem,
        );
    }

    assert_eq!(
        stage.rows(BALANCES),
        json!([{"id": 1, "balance": 7}, {"id": 2, "balance": -210}])
    );
    stage.wait_for_archive();
    let history = operator.reads(&["history"]).unwrap();
    assert_says(&history, "(sql)");
    assert_says(history, "SET id = id + 1");
}

#[test]
fn a_write_finds_its_rows_by_pattern_by_arithmetic_and_by_subquery() {
    let stage = Stage::with("mischief");
    let write = |sql: &str| {
        stage
            .post(0, "sql", &stage.token, sql.as_bytes())
            .success()
            .unwrap()
    };

    write(
        "INSERT INTO score (player, level, points, ticket) VALUES \
         ('bot_1', 1, 5, 1), ('both', 2, 5, 2), ('ann', 1, 5, 3), ('bob', 3, 5, 4)",
    );
    write(
        "UPDATE score SET points = 9 WHERE level IN (SELECT level FROM score WHERE player LIKE 'bot\\_%'); \
         DELETE FROM score WHERE player LIKE 'bot\\_%'; \
         DELETE FROM score WHERE level <> 1 AND points * ticket / (level - 1) = 10 AND ticket > 2",
    );
    write(
        "INSERT INTO score (player, level, points, ticket) VALUES ('bea', 1, 70, 5); \
         DELETE FROM score WHERE points IN (SELECT points FROM score ORDER BY 1 DESC LIMIT 1)",
    );

    assert_eq!(
        stage.rows("SELECT player, points FROM score ORDER BY ticket"),
        json!([{"player": "both", "points": 5}, {"player": "ann", "points": 9}])
    );
    stage.settle();
}

#[test]
fn only_a_token_that_may_write_can() {
    let stage = bank();
    let issued = stage.http(
        0,
        "POST",
        "tokens/analyst",
        &stage.token,
        br#"{"worlds": ["bank"]}"#,
    );
    let analyst = issued.unwrap().success().unwrap()["token"]
        .as_str()
        .unwrap()
        .to_owned();

    for token in [analyst, Player::starting_at(&stage, 0).token] {
        assert_eq!(
            stage
                .post(0, "sql", &token, b"/* ! */ delete from account")
                .status,
            403
        );
        assert!(psql(&settings(&stage, "bank", &token), "DELETE FROM account").is_err());
    }
    assert_eq!(stage.rows(BALANCES).as_array().unwrap().len(), 2);
}

#[test]
fn postgres_clients_write_unless_they_may_expect_to_roll_back_or_only_to_read() {
    let stage = bank();
    let mut client = connect(&stage, &stage.token);
    stage.settle();

    let both = "DELETE FROM account WHERE id = 2; INSERT INTO account VALUES (3, 1)";
    let said = psql(&settings(&stage, "bank", &stage.token), both).unwrap();
    assert_says(said, "INSERT 0 1");
    let raise = "UPDATE account SET balance = balance + $1 WHERE id >= $2";
    assert_eq!(client.execute(raise, &[&5_i64, &1_i64]).unwrap(), 2);

    for (before, problem) in [
        ("BEGIN", "autocommit"),
        (
            "ROLLBACK; SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
            "read only",
        ),
    ] {
        client.batch_execute(before).unwrap();
        assert_says(
            format!("{:?}", client.execute("DELETE FROM account", &[])),
            problem,
        );
    }
    assert_eq!(
        stage.rows(BALANCES),
        json!([{"id": 1, "balance": 105}, {"id": 3, "balance": 6}])
    );
}

#[test]
fn a_write_is_refused_after_a_begin_that_was_itself_refused() {
    let stage = bank();
    let mut client = connect(&stage, &stage.token);
    stage.settle();

    for begin in [
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "BEGIN; DELETE FROM account WHERE id = 1",
        "SET role = 'none'; start transaction; SELECT 1",
    ] {
        client.batch_execute(begin).unwrap_err();
        let deleted = client.batch_execute("DELETE FROM account");
        assert_says(format!("{deleted:?}"), "autocommit");
        client.batch_execute("ROLLBACK").unwrap();
    }
    assert_eq!(client.execute("DELETE FROM account", &[]).unwrap(), 2);
}

#[test]
fn an_update_to_zero_gives_no_row_a_new_number() {
    let stage = Stage::with("mischief");
    stage.settle();
    let sql = |text| psql(&settings(&stage, stage.world(), &stage.token), text);
    sql("INSERT INTO note (text) VALUES ('a'), ('b')").unwrap();

    assert_says(
        sql("UPDATE note SET id = id - 1").unwrap_err(),
        "cannot be 0",
    );

    let ids = stage.rows("SELECT id FROM note ORDER BY text");
    assert_eq!(ids, json!([{"id": 1}, {"id": 2}]));
}

#[test]
fn a_default_does_not_change_how_an_f32_compares() {
    let stage = Stage::with("mischief");
    crate::psql::put_samples(&stage);

    for (test, count) in [("> 0.1", 0), ("IN (0.1)", 1), ("< 0.1", 4)] {
        let rows = stage.rows(&format!(
            "SELECT COUNT(*) FROM sample WHERE COALESCE(an_f32, 0) {test}"
        ));
        assert_eq!(rows[0]["count"], count, "{test}");
    }
}
