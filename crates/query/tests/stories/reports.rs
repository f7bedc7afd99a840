//! An administrator's queries that compute.

use reprise_query::Budget;
use reprise_types::evolution::parse_type;
use reprise_types::{Identity, Schema, Visibility, json, row};
use serde_json::{Value as Json, json};

use crate::game::{ANN, Game, table};

const DAY: i64 = 86_400_000_000;

fn ask(sql: &str, viewer: Identity) -> Result<Json, String> {
    let columns = [
        ("id", "u8"),
        ("item", "string"),
        ("price", "option<u32>"),
        ("lot", "{count: u8, at: {x: f32}}"),
        ("time", "timestamp"),
    ];
    let columns = columns.map(|(name, ty)| (name, parse_type(ty).unwrap()));
    let tables = vec![table("sale", Visibility::Public, &columns, &[&[0]])];
    let mut game = Game::with_schema(Schema {
        tables,
        reducers: Vec::new(),
    });
    for (id, item, price, time) in [
        (1, "ore", Some(10), -1),
        (2, "ore", Some(15), DAY),
        (3, "gem", Some(10), DAY + 5),
        (4, "gem", None, 7),
    ] {
        game.put(
            "sale",
            json!([id, item, price, {"count": id, "at": {"x": 0.5}}, time]),
        );
    }
    game.commit();

    let query = game.catalog.query(sql, viewer).map_err(|it| it.message)?;
    let rows = query
        .run(game.store.tables(), Budget::UNLIMITED)
        .map_err(|it| it.message)?;
    let values = |row| {
        query
            .columns()
            .iter()
            .zip(row::columns(query.columns(), row))
            .map(|(it, value)| json::from_packed(&it.ty, value).unwrap())
    };
    Ok(rows
        .iter()
        .map(|row| Json::from_iter(values(row)))
        .collect())
}

#[test]
fn an_administrator_can_compute_and_a_player_cannot() {
    for (sql, rows) in [
        (
            "SELECT DISTINCT item FROM sale ORDER BY item",
            json!([["gem"], ["ore"]]),
        ),
        (
            "SELECT price * 2 + 1 FROM sale LIMIT 2 OFFSET 2",
            json!([[21], [null]]),
        ),
        (
            "SELECT SUM(price * lot.count), COUNT(DISTINCT price), MAX(item) FROM sale",
            json!([[70, 2, "ore"]]),
        ),
        (
            "SELECT AVG(price), COUNT(*), MIN(id + 1) FROM sale WHERE id > 9",
            json!([[null, 0, null]]),
        ),
        (
            "SELECT item, AVG(price) FROM sale GROUP BY item HAVING AVG(price) > 10 AND COUNT(*) = 2",
            json!([["ore", 12.5]]),
        ),
        (
            "SELECT s.lot.at.x * id AS x FROM sale s ORDER BY x DESC LIMIT 1",
            json!([[2.0]]),
        ),
        (
            "SELECT DATE_TRUNC('day', time) AS day, COUNT(*) FROM sale GROUP BY 1 ORDER BY day",
            json!([[-DAY, 1], [0, 1], [DAY, 2]]),
        ),
    ] {
        assert_eq!(ask(sql, Identity::OWNER), Ok(rows), "{sql}");
        assert!(ask(sql, ANN).is_err());
    }
}

#[test]
fn a_report_that_makes_no_sense_is_refused() {
    for (sql, problem) in [
        ("SELECT id / (id - 2) FROM sale", "divides by zero"),
        ("SELECT AVG(item) FROM sale", "needs a number"),
        ("SELECT item, AVG(price) FROM sale", "put it in GROUP BY"),
        ("SELECT AVG(SUM(price)) FROM sale", "inside another"),
        ("SELECT lot.size FROM sale", "no field `size`"),
        (
            "SELECT DISTINCT item FROM sale ORDER BY id",
            "only by what is selected",
        ),
    ] {
        assert!(
            ask(sql, Identity::OWNER).unwrap_err().contains(problem),
            "{sql}"
        );
    }
}

#[test]
fn a_time_may_be_written_as_a_date() {
    let sql = "SELECT id FROM sale WHERE time >= DATE '1970-01-02' AND time < TIMESTAMP '1970-01-02 00:00:00.000005'";
    assert_eq!(ask(sql, ANN), Ok(json!([[2]])));
    assert!(
        ask(
            "SELECT id FROM sale WHERE time < TIMESTAMP '1970-01-02 00:00:00+02'",
            ANN
        )
        .is_err()
    );
}
