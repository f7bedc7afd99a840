//! Queries that compute.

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
fn a_player_can_compute_as_an_administrator_can() {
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
            "SELECT COUNT(DISTINCT (id - 2) * 0.0) FROM sale",
            json!([[1]]),
        ),
        ("SELECT DISTINCT (id - 2) * 0.0 FROM sale", json!([[0.0]])),
        (
            "SELECT (price - 1) * 2 FROM sale WHERE price = 10 GROUP BY price - 1",
            json!([[18]]),
        ),
        (
            "SELECT id FROM sale WHERE id = 1 OR 6 / (id - 1) = 3",
            json!([[1], [3]]),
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
        assert_eq!(ask(sql, ANN), ask(sql, Identity::OWNER));
    }
}

#[test]
fn conditions_compute_and_outer_joins_keep_rows_with_no_partner() {
    let cases = r#"
        SELECT id FROM sale WHERE (price + id) * 2 > 25 AND NOT (lot.count = 2) => [[3]]
        SELECT id FROM public.sale WHERE 1 = 1 AND public.sale.id % 2 = '0'::int AND (item LIKE 'g%') => [[4]]
        SELECT id FROM sale WHERE price > (SELECT AVG(price) FROM sale) => [[2]]
        SELECT id FROM sale WHERE id + 9 NOT IN (SELECT price FROM sale) => []
        SELECT id FROM sale WHERE id + 9 IN (SELECT price FROM sale) => [[1]]
        SELECT id / 2::float, * FROM sale LIMIT 1 => [[0.5, 1, "ore", 10, {"count": 1, "at": {"x": 0.5}}, -1]]
        SELECT item FROM sale GROUP BY 1 HAVING item LIKE '_re' OR SUM(price) > 99 => [["ore"]]
        SELECT id % 2 + 1, COUNT(*) FROM sale GROUP BY id % 2 => [[1, 2], [2, 2]]
        SELECT DATE_TRUNC('week', time) / 86400000000 FROM sale LIMIT 2 => [[-3], [-3]]
        SELECT a.id, b.lot.count FROM sale a LEFT JOIN sale b ON b.id = a.id AND b.item = 'gem' => [[1, null], [2, null], [3, 3], [4, 4]]
        SELECT a.id FROM sale a LEFT OUTER JOIN sale b ON b.price = a.price AND b.id <> a.id WHERE b.id IS NULL => [[2], [4]]
        SELECT a.id, COUNT(b.id), COALESCE(SUM(b.price), 0) FROM sale a LEFT JOIN sale b ON b.price = a.price GROUP BY 1 => [[1, 2, 20], [2, 1, 15], [3, 2, 20], [4, 0, 0]]
        SELECT c.id FROM sale a LEFT JOIN sale b ON b.id = a.id AND b.id > 3 JOIN sale c ON c.item = b.item => [[3], [4]]"#;
    for (sql, rows) in cases.lines().filter_map(|it| it.split_once("=>")) {
        assert_eq!(
            ask(sql, Identity::OWNER),
            Ok(rows.parse().unwrap()),
            "{sql}"
        );
        assert_eq!(ask(sql, ANN), ask(sql, Identity::OWNER), "{sql}");
    }
}

#[test]
fn a_report_that_makes_no_sense_is_refused() {
    for (sql, problem) in [
        ("SELECT id / (id - 2) FROM sale", "divides by zero"),
        ("SELECT AVG(price) FROM sale GROUP item", "expected BY"),
        ("SELECT id FROM sale WHERE SUM(id) > 1", "or in WHERE"),
        (
            "SELECT a.id FROM sale a LEFT JOIN sale b ON b.id > a.id",
            "needs an equality",
        ),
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
