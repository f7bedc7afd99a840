//! A studio publishes a personal rule, is told which index it needs, and declares it.

use std::sync::Arc;

use reprise_query::Catalog;
use reprise_types::{ErrorCode, Index, Schema, TableId, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, BOB, Game, table};
use crate::guessing::cost;

const PARTY: &str = "party IN (SELECT party FROM member WHERE player = :caller)";
const MODERATES: &str = ":caller IN (SELECT player FROM member WHERE party = 99)";
const LEVEL: &str = "(SELECT party FROM member WHERE player = :caller)";

/// Each rule comes with the indexes that it needs.
fn rules() -> Vec<(String, &'static str)> {
    let rules = [
        ("owner = :caller", "ship(owner)"),
        ("NOT (owner <> :caller)", "ship(owner)"),
        ("NOT is_cloaked OR owner = :caller", "ship(owner)"),
        (
            "owner = :caller OR pilot = :caller",
            "ship(owner) ship(pilot)",
        ),
        (
            "pilot = :caller AND NOT is_cloaked",
            "ship(pilot, is_cloaked)",
        ),
        ("x < 100 AND owner = :caller", "ship(owner, x)"),
        (PARTY, "ship(party)"),
        (&format!("party > 2 AND {PARTY}"), "ship(party)"),
        (&format!("party < 3 OR {PARTY}"), "ship(party)"),
        (&format!("owner = :caller OR {MODERATES}"), "ship(owner)"),
        (
            &format!("NOT is_cloaked AND NOT {MODERATES}"),
            "ship(is_cloaked)",
        ),
        (&format!("party <= {LEVEL}"), "ship(party)"),
        (&format!("party BETWEEN {LEVEL} AND {LEVEL}"), "ship(party)"),
        (&format!("NOT is_cloaked OR {MODERATES}"), ""),
        ("NOT is_cloaked", ""),
    ];
    rules.map(|(rule, needs)| (rule.to_owned(), needs)).into()
}

fn sea(rule: &str) -> Schema {
    let ship = [
        ("id", Type::U32),
        ("x", Type::U32),
        ("party", Type::U32),
        ("is_cloaked", Type::Bool),
        ("owner", Type::Identity),
        ("pilot", Type::Identity),
        ("name", Type::String),
    ];
    let member = [("player", Type::Identity), ("party", Type::U32)];
    let tables = vec![
        table("ship", Visibility::Rule(rule.into()), &ship, &[&[0], &[1]]),
        table("member", Visibility::Private, &member, &[&[0]]),
    ];
    let reducers = Vec::new();
    Schema { tables, reducers }
}

fn catalog(schema: &Schema) -> Catalog {
    Catalog::new(Arc::new(schema.clone())).unwrap()
}

fn needs(schema: &Schema) -> String {
    let missing = catalog(schema).missing_indexes().into_iter().map(|it| {
        let table = schema.table(it.table);
        let names = (it.columns.iter()).map(|&place| &*table.columns[usize::from(place)].name);
        format!("{}({})", table.name, Vec::from_iter(names).join(", "))
    });
    Vec::from_iter(missing).join(" ")
}

fn with_needs_met(mut schema: Schema) -> Schema {
    for missing in catalog(&schema).missing_indexes() {
        let indexes = &mut schema.tables[usize::from(missing.table.0)].indexes;
        indexes.push(Index {
            name: format!("index_{}", indexes.len()),
            columns: missing.columns,
            unique: false,
        });
    }
    schema
}

#[test]
fn a_rule_is_refused_with_the_names_of_its_indexes_until_it_has_them() {
    for (rule, needed) in rules() {
        assert_eq!(needs(&sea(&rule)), needed, "{rule}");
        let verdict = catalog(&sea(&rule)).check_indexes();
        assert_eq!(verdict.is_ok(), needed.is_empty(), "{rule}");
        catalog(&with_needs_met(sea(&rule)))
            .check_indexes()
            .unwrap();
    }

    let refusal = catalog(&sea("x < 9 AND owner = :caller")).check_indexes();
    let refusal = refusal.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::BadModule);
    assert!(
        refusal.message.contains("index of `ship` on (owner, x)"),
        "{refusal}"
    );
}

#[test]
fn with_those_indexes_no_query_costs_more_for_the_rows_that_are_hidden() {
    let list = |column, count| {
        let values = Vec::from_iter((0..count).map(|it: u32| (it * 2).to_string()));
        format!("{column} IN ({})", values.join(", "))
    };
    let pairs = Vec::from_iter((0..40).map(|it| format!("x = {it} AND id <> {it}")));
    let conditions = [
        "id <> 5".to_owned(),
        "x = 7".to_owned(),
        "x < party".to_owned(),
        "is_cloaked".to_owned(),
        "name LIKE '%a%' OR id = 3".to_owned(),
        list("x", 1024),
        list("party", 1024),
        list("x", 1000) + " AND (id = 1 OR id > 7 AND party = 2 OR name = 'b')",
        format!("{} OR {}", list("x", 500), list("party", 500)),
        pairs.join(" OR "),
    ];
    let owners = [0xa, 0xb, 0xc].map(|it| format!("'{}'", reprise_types::Identity(it)));
    let conditions = [
        &conditions[..],
        &[format!("owner IN ({})", owners.join(", "))],
    ]
    .concat();

    let filtered = |condition| format!("SELECT * FROM ship WHERE {condition} ORDER BY x");
    let others = [
        "SELECT COUNT(*), MAX(x) FROM ship",
        "SELECT party, COUNT(*) FROM ship GROUP BY party",
        "SELECT * FROM ship ORDER BY x DESC LIMIT 1",
        "SELECT b.* FROM ship a JOIN ship b ON b.x = a.x",
        "SELECT b.* FROM ship a JOIN ship b ON b.x = a.x WHERE a.id = 5000",
        "SELECT * FROM ship WHERE x IN (SELECT x FROM ship WHERE party = 6)",
        "SELECT b.* FROM ship a JOIN ship b ON b.x = a.x WHERE a.id = 5000 \
         AND a.x > 2 AND a.x IN (SELECT x FROM ship) AND b.party > 2 AND b.party IN (SELECT party FROM ship)",
    ];
    let queries = conditions.iter().map(filtered);
    let queries = Vec::from_iter(queries.chain(others.map(str::to_owned)));

    // Ann pilots Bob's ships, so one rule shows them.
    for (rule, _) in rules().iter().filter(|it| !it.0.contains("OR pilot")) {
        let [few, many] = [1, 1000].map(|count| {
            let mut game = Game::with_schema(with_needs_met(sea(rule)));
            let (ann, bob) = (ANN.to_string(), BOB.to_string());
            game.put("member", json!([ann, 4]));
            game.put("ship", json!([5000, 7, 4, false, ann, ann, "a"]));
            (0..count)
                .for_each(|id| game.put("ship", json!([id, 7 + id % 2, 6, true, bob, ann, "a"])));
            Vec::from_iter(
                queries
                    .iter()
                    .map(|sql| (format!("{sql:.70}"), cost(&game, sql))),
            )
        });
        for (few, many) in few.iter().zip(&many) {
            assert_eq!(few, many, "under `{rule}`");
        }
    }
}

#[test]
fn a_rule_that_hides_a_few_values_needs_an_index_that_lists_them() {
    assert_eq!(needs(&sea("owner <> :caller")), "ship(owner)");
    assert_eq!(
        needs(&sea("NOT is_cloaked AND owner <> :caller")),
        "ship(owner)"
    );
    assert_eq!(needs(&sea(&format!("NOT {PARTY}"))), "ship(party)");
}

#[test]
fn a_rule_that_no_index_can_serve_whole_needs_only_one_for_the_players_own_rows() {
    for rest in [
        "x < party",
        "name LIKE '%a'",
        "name <> ''",
        "x > 1 AND party > 1",
    ] {
        let schema = sea(&format!("owner = :caller AND {rest}"));
        assert_eq!(needs(&schema), "ship(owner)", "{rest}");
        assert_eq!(needs(&with_needs_met(schema)), "");
    }
    assert_eq!(
        needs(&sea(&format!("x <= {LEVEL} AND party <= {LEVEL}"))),
        ""
    );
    assert_eq!(needs(&sea("owner = :caller OR name LIKE '%a'")), "");
}

#[test]
fn a_subquery_needs_an_index_for_what_it_looks_up_unless_its_table_is_public() {
    let mates = format!("owner IN (SELECT player FROM member WHERE {PARTY})");
    let mut schema = sea(&mates);
    assert_eq!(needs(&schema), "ship(owner) member(party)");

    schema.tables[0].indexes.clear();
    schema.tables[0].kind = reprise_types::TableKind::Events;
    assert_eq!(needs(&schema), "member(party)");
    let missing = catalog(&schema).missing_indexes();
    assert_eq!(missing.first().unwrap().ruled, TableId(0));

    schema.tables[1].visibility = Visibility::Public;
    assert_eq!(needs(&schema), "");
}

#[test]
fn a_world_that_lacks_the_index_still_answers() {
    let mut game = Game::with_schema(sea("owner = :caller"));
    for (id, owner) in [(1, ANN.to_string()), (2, BOB.to_string())] {
        game.put("ship", json!([id, 7, 4, false, owner, owner, "a"]));
    }

    assert_eq!(
        game.ask(ANN, "SELECT id FROM ship")
            .as_array()
            .unwrap()
            .len(),
        1
    );
}
