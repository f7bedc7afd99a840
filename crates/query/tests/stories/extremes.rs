//! Queries at the edges of what can be computed, planned or sorted.

use reprise_query::Budget;
use reprise_types::{ErrorCode, Identity, Schema, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, Game, table};

fn with_columns(columns: &[(&str, Type)]) -> Game {
    let tables = vec![table("unit", Visibility::Public, columns, &[&[0]])];
    let reducers = Vec::new();
    Game::with_schema(Schema { tables, reducers })
}

#[test]
fn a_formula_of_a_nan_or_an_infinity_sorts_last_and_only_an_overflow_fails() {
    let mut game = with_columns(&[("id", Type::U8), ("x", Type::F64)]);
    let id = game.catalog.schema().table_id("unit").unwrap();
    for (key, x) in [(1, f64::NAN), (2, f64::INFINITY), (3, 20.0), (4, 8.0)] {
        let mut row = vec![key];
        (reprise_types::Value::Float(x).pack(&Type::F64, &mut row)).unwrap();
        game.store.upsert(id, &row).unwrap();
    }

    let nearest = game.ask(ANN, "SELECT id FROM unit ORDER BY (x - 7) * (x - 7)");

    assert_eq!(nearest, json!([{"id": 4}, {"id": 3}, {"id": 2}, {"id": 1}]));
    let overflow = game.ask_within(usize::MAX, ANN, "SELECT x * 1e308 FROM unit");
    assert!(overflow.unwrap_err().message.contains("out of range"));
}

#[test]
fn an_administrators_formula_may_be_long_but_not_so_long_as_to_stall_a_gateway() {
    let game = with_columns(&[("id", Type::U8), ("x", Type::U32)]);
    let sum = |terms: usize| format!("0.5{}", "+x".repeat(terms));
    let query = |condition: &str| {
        let sql = format!("SELECT id FROM unit WHERE {condition}");
        game.catalog.query(&sql, Identity::OWNER).map(drop)
    };
    let list = Vec::from_iter((0..1024).map(|it| it.to_string())).join(",");
    for test in ["> 1", "IN (1, 2)", "BETWEEN 1 AND 2"] {
        assert_eq!(query(&format!("{} {test}", sum(1023))), Ok(()));
    }
    assert_eq!(query(&format!("x * 2 + id IN ({list})")), Ok(()));

    let write = format!("UPDATE unit SET x = {}", sum(8000));
    let refusals = [
        query(&format!("{} > 1", sum(8000))),
        query(&vec![format!("{} > 1", sum(500)); 9].join(" OR ")),
        game.catalog.write(&write, &[], Identity::OWNER).map(drop),
    ];

    for refusal in refusals.map(Result::unwrap_err) {
        assert_eq!(refusal.code, ErrorCode::BadQuery);
        assert!(refusal.message.contains("formulas are too long"));
    }
}

#[test]
fn a_sort_by_many_columns_of_a_wide_table_pays_for_stepping_to_them() {
    let names = Vec::from_iter((0..200).map(|it| format!("c{it}")));
    let mut game = with_columns(&Vec::from_iter(names.iter().map(|it| (&it[..], Type::U8))));
    for id in 0..100 {
        game.put("unit", json!([vec![id], vec![0; 199]].concat()));
    }
    let cost = |keys: &[String]| {
        let sql = format!("SELECT c0 FROM unit ORDER BY {} LIMIT 5", keys.join(", "));
        let [mut once, mut live] = [Budget::UNLIMITED; 2];
        let tables = game.store.tables();
        (game
            .catalog
            .query(&sql, ANN)
            .unwrap()
            .spend(tables, &mut once))
        .unwrap();
        game.live(ANN, &sql).load(tables, &mut live).unwrap();
        [once, live].map(|it| Budget::UNLIMITED.rows - it.rows)
    };

    assert!(cost(&names[1..]).iter().all(|&it| it > 100 * 100));
    assert!(cost(&names[30..33]).iter().all(|&it| it < 200));
}
