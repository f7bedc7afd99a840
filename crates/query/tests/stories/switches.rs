//! An upgrade makes its tables' indexes of visible rows as it goes, and they are those that the rows call for.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use reprise_query::Catalog;
use reprise_store::{Audit, Change, Direction, IndexPredicate, KeyRange, Migration, Store};
use reprise_types::upgrade::{Heritage, Plan};
use reprise_types::{Data, Features, Field, IndexId, Revision, Schema, TableId, Type, Visibility};

use crate::game::table;

const RULES: [&str; 5] = [
    "a <> 1",
    "b <> 1",
    "a < b OR b = 2",
    "a = 0 OR b IN (SELECT a FROM other)",
    "b IN (SELECT a FROM other)",
];

/// Changes up to two things in each table.
fn revised(old: &Schema, rng: &mut ChaCha8Rng) -> Arc<Schema> {
    let mut new = old.clone();
    new.tables.shuffle(rng);
    for it in &mut new.tables {
        for _ in 0..rng.random_range(0..3) {
            let choices: [&[u16]; 5] = [&[0], &[1], &[2, 1], &[2, 0], &[1, 0]];
            let (columns, count) = (choices.choose(rng).unwrap().to_vec(), it.indexes.len());
            match rng.random_range(0..9) {
                0 => it.visibility = Visibility::Public,
                1 | 2 => it.visibility = Visibility::Rule(RULES.choose(rng).unwrap().to_string()),
                3 if count > 1 => drop(it.indexes.remove(rng.random_range(1..count))),
                3..=5 => {
                    let mut index = it.indexes[0].clone();
                    index.name = format!("by_{}", rng.random::<u32>());
                    index.unique = columns.contains(&0) && rng.random();
                    index.columns = columns;
                    it.indexes.insert(rng.random_range(1..=count), index);
                }
                6 if columns.contains(&0) => it.indexes[0].columns = columns,
                7 if it.columns.len() == 3 => it.columns.push(Field::new("c", Type::U8)),
                7 => drop(it.columns.pop()),
                _ => it.columns.swap(1, 2),
            }
        }
    }
    Arc::new(new)
}

/// Some writes, which are kept or undone together. No two rows of a table share an `id`.
fn write(store: &mut Store, count: usize, rng: &mut ChaCha8Rng) -> Vec<Change> {
    let (schema, mut changes) = (store.tables().schema().clone(), Vec::new());
    for _ in 0..count {
        let id = TableId(rng.random_range(0..2));
        let (table, number) = (schema.table(id), rng.random_range(0..100_u8));
        let mut row = match table.columns[0].ty {
            Type::U8 => vec![number],
            _ => number.to_string().to_packed(),
        };
        let mut key = Vec::new();
        if let Some(old) = store.tables().rows(id).find(|it| it.starts_with(&row)) {
            table.write_key(&mut key, IndexId::PRIMARY, old);
        }
        assert!(key.is_empty() || store.delete(id, &key));
        row.extend((1..table.columns.len()).map(|_| rng.random_range(0..3_u8)));
        if rng.random_ratio(3, 4) {
            store.insert(id, &row).unwrap();
        }
    }
    match rng.random_ratio(1, 8) {
        true => store.rollback(),
        false => store.commit(&mut changes),
    }
    changes
}

/// Every entry of every index, as players' queries would find them.
fn visible(store: &Store, table: TableId) -> Vec<(IndexId, Vec<u8>, Vec<u8>)> {
    let (tables, all, mut found) = (store.tables(), KeyRange::all(), Vec::new());
    for index in (0..tables.schema().table(table).indexes.len() as u16).map(IndexId) {
        let mut entries = tables.partial_entries(table, index, &all, Direction::Forward);
        while let Some(entry) = entries.next() {
            found.push((index, entry.key.to_vec(), entries.row(entry).to_vec()));
        }
    }
    found
}

fn assert_as_if_built_from_scratch(store: &Store, catalog: &Catalog) {
    let mut fresh = Store::new(catalog.schema().clone());
    for id in [0, 1].map(TableId) {
        (store.tables().rows(id)).for_each(|row| _ = fresh.insert(id, row).unwrap());
    }
    (catalog.index_predicates()).for_each(|(id, predicate)| fresh.add_partial_index(id, predicate));
    for id in [0, 1].map(TableId) {
        assert!(visible(store, id) == visible(&fresh, id));
    }
    Audit::new(store.freeze()).finish().unwrap();
}

/// Gives the store its index predicates, as the executor does after a switch, and counts the rows that they are tried on.
fn rows_tried(store: &mut Store, catalog: &Catalog) -> usize {
    let tried = Arc::new(AtomicUsize::new(0));
    for (id, predicate) in catalog.index_predicates() {
        let tried = tried.clone();
        let counted: IndexPredicate = Arc::new(move |row| {
            tried.fetch_add(1, Ordering::Relaxed);
            predicate(row)
        });
        store.add_partial_index(id, counted);
    }
    tried.load(Ordering::Relaxed)
}

/// Converts beside writes. One twin is never given index predicates, and the other at any step. Says whether it was.
fn upgrade(store: &mut Store, new: &Catalog, revision: Revision, rng: &mut ChaCha8Rng) -> bool {
    let plan = Plan::new(store.tables().schema().clone(), new.schema().clone(), &[]);
    let plan = Arc::new(plan.unwrap());
    let mut twins = [(); 2].map(|()| Migration::new(plan.clone(), revision));
    let none = &mut |_, _: &[u8]| Err("there are no functions".to_owned());
    let (mut is_partial, mut is_done) = (false, false);
    // The switch may have to wait after the last slice.
    while !is_done || rng.random() {
        if !is_partial && rng.random_ratio(1, 4) {
            (new.index_predicates()).for_each(|(id, predicate)| {
                twins[0].add_partial_index(id, predicate, store.tables())
            });
            is_partial = true;
        }
        let (changes, budget_us) = (write(store, 6, rng), rng.random_range(1..60));
        let [one, other] = twins.each_mut().map(|it| {
            let tables = store.tables();
            it.follow(&changes, tables, u64::MAX, none).unwrap();
            is_done = it.advance(budget_us, tables, none).unwrap();
            let bytes = (it.draft_bytes(), it.index_bytes(tables));
            (is_done, it.frontier().clone(), it.hash(), bytes)
        });
        assert_eq!(one, other);
    }
    let [migration, _] = twins;
    *store = Store::holding(migration.finish(store.tables()));
    is_partial
}

#[test]
fn after_any_upgrades_and_writes_they_are_as_if_built_from_scratch_and_no_switch_reads_rows() {
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let tables = [("ship", Type::U8), ("other", Type::String)].map(|(name, id)| {
            let columns = [("id", id), ("a", Type::U8), ("b", Type::U8)];
            let rule = Visibility::Rule(RULES[0].into());
            table(name, rule, &columns, &[&[0], &[1]])
        });
        let (tables, reducers) = (tables.into(), Vec::new());
        let mut catalog = Catalog::new(Arc::new(Schema { tables, reducers })).unwrap();
        let mut store = Store::new(catalog.schema().clone());
        rows_tried(&mut store, &catalog);
        for _ in 0..8 {
            write(&mut store, 60, rng);
            assert_as_if_built_from_scratch(&store, &catalog);

            catalog = Catalog::new(revised(catalog.schema(), rng)).unwrap();
            let revision = Revision(rng.random_range(4..=5));
            let is_partial = upgrade(&mut store, &catalog, revision, rng);
            let tried = rows_tried(&mut store, &catalog);

            assert_as_if_built_from_scratch(&store, &catalog);
            let is_owed = is_partial && Features::at(revision).upgrades_build_index_copies;
            assert!(!is_owed || tried == 0, "seed {seed} read {tried} rows");
        }
    }
}

/// The rule and the rows are as they were, but the store can no longer test `b` on each write.
#[test]
fn they_are_not_kept_if_a_new_variant_changes_the_predicate() {
    let texts = Type::List(Type::String.into());
    let variants = [Field::new("Bare", Type::UNIT), Field::new("Tagged", texts)];
    let [old, new] = [1, 2].map(|count| {
        let (kind, byte) = (Type::Enum(variants[..count].into()), || Type::U8);
        let columns = [("id", byte()), ("a", byte()), ("kind", kind), ("b", byte())];
        let rule = Visibility::Rule("a = 0 OR b = 0".into());
        let tables = ["ship", "other"].map(|it| table(it, rule.clone(), &columns, &[&[0], &[1]]));
        let (tables, reducers) = (tables.into(), Vec::new());
        Catalog::new(Arc::new(Schema { tables, reducers })).unwrap()
    });
    let mut store = Store::new(old.schema().clone());
    rows_tried(&mut store, &old);
    store.insert(TableId(0), &[7, 1, 0, 0]).unwrap();
    store.commit(&mut Vec::new());
    assert_eq!(visible(&store, TableId(0)).len(), 2);

    store.migrate(new.schema().clone()).unwrap();
    rows_tried(&mut store, &new);

    assert_eq!(visible(&store, TableId(0)), []);
}

/// Tables of `id`, `a` and `b` under a rule, after their last two columns have been given these names.
fn renamed(rule: &str, [a, b]: [&str; 2]) -> (Catalog, Vec<Heritage>) {
    let columns = ["id", a, b].map(|it| (it, Type::U8));
    let rule = Visibility::Rule(rule.into());
    let tables = ["ship", "other"].map(|it| table(it, rule.clone(), &columns, &[&[0], &[1]]));
    let heritage = Vec::from_iter(tables.iter().map(|it| Heritage {
        table: it.name.clone(),
        renamed: vec![(a.into(), "a".into()), (b.into(), "b".into())],
        ..Heritage::default()
    }));
    let (tables, reducers) = (tables.into(), Vec::new());
    let catalog = Catalog::new(Arc::new(Schema { tables, reducers }));
    (catalog.unwrap(), heritage)
}

/// Upgrades a world of 100 ships. Gives the number of steps, and of the rows that the switch reads.
fn cost_of(
    old: &Catalog,
    (new, heritage): (Catalog, Vec<Heritage>),
    revision: Revision,
) -> [usize; 2] {
    let mut store = Store::new(old.schema().clone());
    rows_tried(&mut store, old);
    (0..100).for_each(|id| _ = store.insert(TableId(0), &[id, id % 2, id % 3]).unwrap());
    store.commit(&mut Vec::new());

    let plan = Plan::new(old.schema().clone(), new.schema().clone(), &heritage).unwrap();
    let (mut migration, tables) = (Migration::new(plan.into(), revision), store.tables());
    (new.index_predicates())
        .for_each(|(id, predicate)| migration.add_partial_index(id, predicate, tables));
    let none = &mut |_, _: &[u8]| Err(String::new());
    let steps = (1..).find(|_| migration.advance(20, tables, none).unwrap());
    store = Store::holding(migration.finish(tables));

    let tried = rows_tried(&mut store, &new);
    assert_as_if_built_from_scratch(&store, &new);
    [steps.unwrap(), tried]
}

#[test]
fn a_new_name_for_a_column_that_the_rule_does_not_test_costs_nothing() {
    for revision in [Revision(4), Revision(5)] {
        for rule in ["a <> 1", "id = 7 OR a = 0", "\"a\"<1"] {
            let old = renamed(rule, ["a", "b"]).0;
            assert_eq!(cost_of(&old, renamed(rule, ["a", "aa"]), revision), [1, 0]);
        }
    }
}

#[test]
fn names_that_change_places_under_one_rule_leave_no_row_in_the_wrong_copy() {
    let old = renamed("a <> 1", ["a", "b"]).0;
    for names in [["b", "a"], ["c", "a"]] {
        let [_, tried] = cost_of(&old, renamed("a <> 1", names), Revision(5));
        assert_eq!(tried, 0);
    }
}

/// N93, which is what is left of N75. Steps cannot be added to an upgrade under the rules of an earlier revision.
#[test]
#[should_panic = "the switch read the table"]
fn before_revision_5_the_switch_to_a_new_rule_reads_no_rows_either() {
    let (old, new) = (renamed("a <> 1", ["a", "b"]), renamed("b <> 1", ["a", "b"]));
    let [_, tried] = cost_of(&old.0, new, Revision(4));
    assert!(tried == 0, "the switch read the table");
}
