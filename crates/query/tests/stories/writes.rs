//! A write changes just the rows that a query with its condition finds, and stores what was written.

use reprise_query::Budget;
use reprise_store::{Direction, KeyRange};
use reprise_types::evolution::parse_type;
use reprise_types::write::{Effect, Expression};
use reprise_types::{Identity, Schema, TableId, Type, Visibility, json};
use serde_json::json;

use crate::game::{Game, table};

fn game() -> Game {
    let columns = [
        ("id", "u8"),
        ("n", "option<i16>"),
        ("name", "string"),
        ("ratio", "f32"),
        ("kind", "(A | B: list<u8>)"),
    ];
    let columns = columns.map(|(name, ty)| (name, parse_type(ty).unwrap()));
    let tables = vec![table(
        "t",
        Visibility::Private,
        &columns,
        &[&[0], &[1, 2], &[2]],
    )];
    let mut game = Game::with_schema(Schema {
        tables,
        reducers: Vec::new(),
    });
    for id in 0..120_usize {
        let (n, name) = (
            [None, Some(-1), Some(0), Some(7)][id % 4],
            ["", "a", "ab"][id % 3],
        );
        let kind = if id % 7 == 0 {
            json!({"B": [id]})
        } else {
            json!("A")
        };
        let ratio = ["0.1", "-0", "NaN", "16777216", "inf"][id % 5];
        game.put("t", json!([id, n, name, ratio, kind]));
    }
    game.commit();
    game
}

fn effect(game: &Game, sql: &str) -> Result<Effect, String> {
    let write = game.catalog.write(sql, &[], Identity::OWNER);
    write
        .map(|mut it| it.statements.remove(0).effect)
        .map_err(|it| it.message)
}

/// The rows that match, and how many were looked at.
fn search(game: &Game, condition: &str) -> (Vec<Vec<u8>>, usize) {
    let Ok(Effect::Delete(search)) = effect(game, &format!("DELETE FROM t WHERE {condition}"))
    else {
        panic!("`{condition}` is refused")
    };
    let test =
        Expression::new(&search.condition, &game.catalog.schema().tables[0].columns).unwrap();
    let mut rows = Vec::new();
    for [lower, upper] in &search.ranges {
        let range = KeyRange::new(
            lower.as_ref().map(|it| &it[..]),
            upper.as_ref().map(|it| &it[..]),
        );
        rows.extend(
            game.store
                .tables()
                .scan(TableId(0), search.index, &range, Direction::Forward)
                .map(<[u8]>::to_vec),
        );
    }
    let seen = rows.len();
    rows.retain(|row| test.holds(row).unwrap());
    rows.sort();
    (rows, seen)
}

#[test]
fn a_write_and_a_query_agree_on_every_condition() {
    let tests = "id = 7; id < 300; id > -1; id = 999; 9 >= id; id IN (3, 3, 200, 5); id IN (1, 999); \
        id BETWEEN 50 AND 20; n >= n; n IS NULL; n < 7; n >= 0; n <> 0; n = -1; n NOT IN (0, 7); n IN (0, 7); \
        name = 'a'; name > ''; name <= 'a'; name IN ('', 'ab'); ratio = 0.1; ratio = 0; ratio < 16777217; \
        ratio = 16777217; ratio = 'NaN'; ratio > 1e39; kind = 'B'; kind <> 'A'; name LIKE 'a_'; name NOT LIKE '%b'; id % 3 = n";
    let game = game();
    for (left, right) in tests
        .split(';')
        .flat_map(|left| tests.split(';').map(move |it| (left, it)))
    {
        for condition in [
            format!("{left} AND {right}"),
            format!("NOT ({left} OR {right})"),
            format!("NOT ({left} AND {right})"),
        ] {
            let query = game.catalog.query(
                &format!("SELECT * FROM t WHERE {condition} ORDER BY id"),
                Identity::OWNER,
            );
            let found = query
                .unwrap()
                .run(game.store.tables(), Budget::UNLIMITED)
                .unwrap();
            assert_eq!(search(&game, &condition).0, found, "{condition}");
        }
    }
}

#[test]
fn a_write_uses_an_index() {
    for (condition, seen) in [
        ("id = 7 AND name = 'a'", 1),
        ("id IN (1, 2)", 2),
        ("id >= 110", 10),
        ("name = 'a' AND n = 7", 10),
    ] {
        assert_eq!(search(&game(), condition).1, seen, "{condition}");
    }
}

#[test]
fn a_value_is_stored_as_its_columns_type_or_refused() {
    let game = game();
    let insert = |values| {
        effect(
            &game,
            &format!("INSERT INTO t (id, name, ratio, kind) VALUES ({values})"),
        )
    };

    let Ok(Effect::Insert(rows)) = insert(r#"2 + 3 * 4, 'it''s', 1 / 2.0, '{"B": [1]}'"#) else {
        panic!("it is refused")
    };
    let ty = Type::Struct(game.catalog.schema().tables[0].columns.clone());
    let row = json!({"id": 14, "n": null, "name": "it's", "ratio": 0.5, "kind": {"B": [1]}});
    assert_eq!(json::from_packed(&ty, &rows[0]), Ok(row));
    for (values, column) in [
        ("256, '', 0, 'A'", "`id`"),
        ("1, 5, 0, 'A'", "`name`"),
        ("1, NULL, 0, 'A'", "`name`"),
        ("1, '', 1e39, 'A'", "`ratio`"),
        ("1, '', 0, 'C'", "`kind`"),
    ] {
        assert!(insert(values).unwrap_err().contains(column), "{values}");
    }
}
