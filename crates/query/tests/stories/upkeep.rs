//! What a rule makes the store keep and do is in no quota and no call's budget, so it must be little.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use reprise_query::Catalog;
use reprise_store::{Migration, Store};
use reprise_types::upgrade::Plan;
use reprise_types::{Field, Revision, Schema, TableId, Type, Visibility};
use serde_json::json;

use crate::game::{Game, table};

fn notes(rule: &str) -> Game {
    let flags = ["a", "b", "c", "d", "e"].map(|it| (it, Type::U8));
    let columns = [&[("text", Type::String)], &flags[..]].concat();
    let rule = Visibility::Rule(rule.to_owned());
    let (tables, reducers) = (vec![table("note", rule, &columns, &[&[0]])], Vec::new());
    Game::with_schema(Schema { tables, reducers })
}

#[test]
fn a_rule_adds_no_more_memory_than_the_quota_counts() {
    let personal = ["a", "b", "c", "d"].map(|it| format!("{it} IN (SELECT e FROM note)"));
    let mut game = notes(&format!("e = 0 OR {}", personal.join(" OR ")));
    (0..100).for_each(|id| game.put("note", json!([format!("{id:01000}"), 0, 0, 0, 0, 0])));

    let tables = game.store.tables();
    let counted = tables.table_bytes(TableId(0)) + tables.index_bytes();
    assert!((1..=counted).contains(&tables.partial_index_bytes()));
}

#[test]
fn the_reserve_for_hidden_rows_is_just_what_they_take_once_they_are_all_visible() {
    let columns = [
        ("id", Type::U32),
        ("text", Type::String),
        ("cloak", Type::U8),
        ("x", Type::U64),
    ];
    for key in [&[0][..], &[1], &[3], &[3, 1]] {
        let rule = Visibility::Rule("cloak = 0".into());
        let tables = vec![table("note", rule, &columns, &[key, &[1, 2], &[0]])];
        let reducers = Vec::new();
        let mut game = Game::with_schema(Schema { tables, reducers });
        let mut write = |cloak: u8| {
            (0..300).for_each(|id| game.put("note", json!([id, "a".repeat(id), cloak, id])));
            let tables = game.store.tables();
            (
                tables.partial_index_bytes(),
                tables.partial_index_reserve().unwrap(),
            )
        };

        let ((hidden, reserve), visible) = (write(1), write(0));

        assert_eq!((hidden, visible), (0, (reserve, reserve)), "{key:?}");
    }
}

#[test]
fn a_write_tries_no_pattern_and_few_comparisons() {
    let pairs = |count| {
        let pairs = (0..count).map(|it| format!("(a = {it} AND b < c)"));
        Vec::from_iter(pairs).join(" OR ")
    };
    let rules = [pairs(8), pairs(9), "text NOT LIKE '%a_b%'".to_owned()];
    let index_predicates = rules.map(|it| notes(&it).catalog.index_predicates().count());
    assert_eq!(index_predicates, [1, 0, 0]);
}

/// The executor gives the upgrade its index predicates after its first step, and the store straight after the switch.
#[test]
fn the_switch_of_an_upgrade_does_not_read_a_whole_table() {
    let mut game = notes("e = 0");
    (0..10_000).for_each(|id| game.put("note", json!([id.to_string(), 0, 0, 0, 0, 0])));
    game.commit();
    let mut new = Schema::clone(game.catalog.schema());
    (new.tables[0].columns).push(Field::new("f", Type::Option(Type::U8.into())));
    let plan = Plan::new(game.catalog.schema().clone(), new.into(), &[]).unwrap();
    let (tables, new) = (game.store.tables(), Catalog::new(plan.new.clone()).unwrap());
    let mut migration = Migration::new(plan.into(), Revision(5));
    let none = &mut |_, _: &[u8]| Err(String::new());
    assert_eq!(migration.advance(1000, tables, none), Ok(false));
    (new.index_predicates())
        .for_each(|(id, predicate)| migration.add_partial_index(id, predicate, tables));
    while !migration.advance(1000, tables, none).unwrap() {}
    game.store = Store::holding(migration.finish(tables));

    static TRIED: AtomicUsize = AtomicUsize::new(0);
    let predicate = |_: &[u8]| {
        TRIED.fetch_add(1, Ordering::Relaxed);
        true
    };
    game.store
        .add_partial_index(TableId(0), Arc::new(predicate));
    assert_eq!(TRIED.load(Ordering::Relaxed), 0);
}
