//! Edges that random steps would seldom reach.

use std::sync::Arc;

use reprise_store::{Audit, IndexPredicate, Mirror, Span, Store, WriteError};
use reprise_types::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use reprise_types::upgrade::Plan;
use reprise_types::{IndexId, Revision, Table, TableId, TableKind, Type, Value};

use crate::tables::{checked, index, pack, table};

const FIRST: TableId = TableId(0);

fn notes() -> Table {
    table("note", &[Type::U8, Type::Bytes], &[0])
}

fn note(id: u8, bytes: usize) -> Vec<u8> {
    pack(
        &notes(),
        &[Value::Integer(id.into()), Value::Bytes(vec![1; bytes])],
    )
}

pub(crate) fn store_of_numbers(numbers: impl Iterator<Item = u32>) -> Store {
    let mut store = Store::new(checked(vec![table(
        "number",
        &[Type::U32, Type::U32],
        &[0],
    )]));
    for number in numbers {
        store
            .insert(FIRST, &(u64::from(number) << 32).to_be_bytes())
            .unwrap();
    }
    store.commit(&mut Vec::new());
    store
}

#[test]
fn rows_of_the_largest_size_live_among_small_ones() {
    let mut store = Store::new(checked(vec![notes()]));
    let size = |id| if id % 3 == 1 { MAX_ROW_BYTES - 4 } else { 10 };
    (0..10).for_each(|id| assert_eq!(store.insert(FIRST, &note(id, 10)), Ok(None)));
    (0..10).for_each(|id| assert_eq!(store.update(FIRST, &note(id, size(id))), Ok(())));

    let expected: Vec<_> = (0..10).map(|id| note(id, size(id))).collect();
    assert!(store.tables().rows(FIRST).eq(&expected));
    assert_eq!(
        store.update(FIRST, &note(1, MAX_ROW_BYTES - 3)),
        Err(WriteError::TooLarge)
    );
}

#[test]
fn a_refused_write_changes_nothing() {
    let (mut indexed, mut events) = (notes(), table("said", &[Type::U8], &[0]));
    indexed.indexes.push(index(&[1], false));
    (events.kind, events.indexes) = (TableKind::Events, Vec::new());
    let mut store = Store::new(checked(vec![indexed, events]));
    store.insert(FIRST, &note(1, MAX_KEY_BYTES - 2)).unwrap();
    let hash = store.tables().hash();

    let too_large = Err(WriteError::KeyTooLarge { index: IndexId(1) });
    assert_eq!(store.upsert(FIRST, &note(1, MAX_KEY_BYTES - 1)), too_large);
    assert_eq!(store.upsert(FIRST, &note(2, MAX_KEY_BYTES - 1)), too_large);
    assert!(matches!(
        store.insert(FIRST, &[2, 5, 0]),
        Err(WriteError::Malformed(_))
    ));
    assert_eq!(store.insert(TableId(1), &[1]), Err(WriteError::NotStored));
    assert!(!store.delete(FIRST, b"a key of the wrong size") && !store.delete(TableId(1), &[1]));

    assert_eq!(store.pending().len(), 1);
    assert_eq!(Audit::new(store.freeze()).finish(), Ok(hash));
}

#[test]
fn a_counter_is_part_of_the_hash_and_stops_at_its_columns_limit() {
    let mut counted = notes();
    counted.auto_increment = Some(0);
    let mut store = Store::new(checked(vec![counted]));
    let empty = store.tables().hash();

    assert_eq!(store.insert(FIRST, &note(254, 0)), Ok(None));
    assert_eq!(store.insert(FIRST, &note(0, 0)), Ok(Some(255)));
    assert_eq!(
        store.insert(FIRST, &note(0, 0)),
        Err(WriteError::CounterExhausted)
    );
    assert!(store.delete(FIRST, &[254]) && store.delete(FIRST, &[255]));
    assert_ne!(store.tables().hash(), empty);

    store.rollback();
    assert_eq!(store.tables().hash(), empty);
}

#[test]
fn the_hash_does_not_depend_on_how_the_rows_came() {
    let rising = store_of_numbers(0..10_000);
    let mut thinned = store_of_numbers((0..200_000).map(|place| place * 7919 % 200_000));
    assert_ne!(thinned.tables().hash(), rising.tables().hash());

    (10_000..200_000u32).for_each(|number| assert!(thinned.delete(FIRST, &number.to_be_bytes())));
    assert_eq!(
        Audit::new(thinned.freeze()).finish(),
        Ok(rising.tables().hash())
    );
}

#[test]
fn a_row_that_was_just_read_is_still_found_when_its_tree_changes_shape() {
    let row = |key: u32, value: u32| [key.to_be_bytes(), value.to_be_bytes()].concat();
    let (mut store, key) = (store_of_numbers([5000].into_iter()), 5000_u32.to_be_bytes());
    let check = |store: &mut Store, value| {
        let (frozen, before) = (store.freeze(), row(5000, value - 1));
        store.update(FIRST, &row(5000, value)).unwrap();
        let found = store.get_by(FIRST, IndexId::PRIMARY, &key);
        assert_eq!(found, Some(&row(5000, value)[..]));
        assert_eq!(frozen.get(FIRST, &key), Some(&before[..]));
    };
    for number in 0..5000 {
        store.insert(FIRST, &row(number, 0)).unwrap();
        check(&mut store, 1 + number);
    }
    for number in 0..5000_u32 {
        assert!(store.delete(FIRST, &number.to_be_bytes()));
        check(&mut store, 5001 + number);
    }

    // Another row takes its place.
    store.insert(FIRST, &row(5001, 0)).unwrap();
    assert!(store.delete(FIRST, &key));
    assert_eq!(store.get_by(FIRST, IndexId::PRIMARY, &key), None);
    assert_eq!(store.update(FIRST, &row(5000, 1)), Err(WriteError::Missing));
    assert!(store.tables().rows(FIRST).eq([&row(5001, 0)]));
}

#[test]
fn leaves_are_joined_as_rows_go() {
    let mut store = store_of_numbers(0..100_000);
    for number in (0..100_000u32).filter(|number| number % 100 != 0) {
        store.delete(FIRST, &number.to_be_bytes());
    }

    let (_, _, mut sweep) = store.freeze().into_sweeps().next().unwrap();
    let leaves = std::iter::from_fn(|| sweep.advance(None, None, |_| {}).then_some(())).count();
    assert!(leaves <= 1000 / 8, "a thousand rows take {leaves} leaves");
}

#[test]
fn a_sweep_reports_only_the_rows_written_since_a_checkpoint() {
    let mut store = store_of_numbers(0..100_000);
    let moment = store.checkpoint().moment();
    let since = store.tables().generation_of(&moment);
    store.update(FIRST, &[0, 0, 1, 9, 1, 1, 1, 1]).unwrap();
    store.delete(FIRST, &[0, 1, 0, 9]);

    let (_, _, mut sweep) = store.checkpoint().into_sweeps().next().unwrap();
    let (mut written, mut spans) = (Vec::new(), 0);
    let mut visit = |span: Span<'_>| match span {
        Span::Written { key, .. } => written.push(key.to_vec()),
        Span::Unchanged { .. } => spans += 1,
    };
    while sweep.advance(since, None, &mut visit) {}

    assert_eq!(written, [[0, 0, 1, 9], [0, 1, 0, 8]]);
    assert!(
        spans < 200,
        "whole branches are skipped, yet there were {spans} spans"
    );
}

#[test]
fn a_migration_follows_tables_by_name_and_refuses_to_reinterpret_rows() {
    let mut store = Store::new(checked(vec![notes()]));
    store.insert(FIRST, &note(1, 3)).unwrap();
    store
        .insert(FIRST, &[&[2], &note(1, 3)[1..]].concat())
        .unwrap();
    store.commit(&mut Vec::new());
    let other = || table("other", &[Type::U8], &[0]);

    let mut refusal = |table| store.migrate(checked(vec![table])).unwrap_err();
    assert!(refusal(table("note", &[Type::I8, Type::Bytes], &[0])).contains("from u8 to i8"));
    assert!(refusal(table("note", &[Type::U8, Type::Bytes], &[1])).contains("the same key"));

    store.migrate(checked(vec![other(), notes()])).unwrap();
    assert_eq!(store.tables().get(TableId(1), &[1]), Some(&note(1, 3)[..]));
    assert_eq!(store.tables().len(FIRST), 0);
}

#[test]
fn a_mirror_weighs_only_the_leaves_that_have_been_written() {
    let store = store_of_numbers(0..100_000);
    let mut mirror = Mirror::new(store.freeze(), [FIRST].into());
    let mut write = |number: u32, value: u64| {
        let row = (u64::from(number) << 32 | value).to_be_bytes();
        mirror.write(FIRST, &row[..4], Some(&row));
        mirror.own_bytes()
    };

    let one_leaf = write(7, 1);
    assert!((8..=8192).contains(&one_leaf));
    assert_eq!(write(7, 2), one_leaf);
    let all = (0..100_000).map(|number| write(number, 3)).last().unwrap();
    let rows = store.tables().logical_bytes() as usize;
    assert!((rows..2 * rows).contains(&all), "{all} bytes for {rows}");
}

#[test]
fn a_mirror_weighs_a_row_that_grows_in_a_leaf_that_it_has_written() {
    let store = Store::new(checked(vec![notes()]));
    let mut mirror = Mirror::new(store.freeze(), [FIRST].into());
    let mut write = |length| {
        mirror.write(FIRST, &[1], Some(&note(1, length)));
        mirror.own_bytes()
    };

    let small = write(1);
    assert!(write(100_000) >= 100_000);
    assert_eq!(write(1), small);
}

/// Only the newest catalog's tests are audited, so one from an earlier publish must not stay in use.
#[test]
fn a_predicate_that_is_given_again_takes_the_place_of_the_last() {
    let mut store = store_of_numbers(0..10);
    let [first, second]: [IndexPredicate; 2] =
        [(); 2].map(|()| Arc::new(|row: &[u8]| row[3] > 4) as _);
    store.add_partial_index(FIRST, first.clone());
    store.add_partial_index(FIRST, second);

    assert_eq!(Arc::strong_count(&first), 1);
    Audit::new(store.freeze()).finish().unwrap();
}

#[test]
fn a_key_is_widened_without_a_function_but_not_in_an_older_log() {
    let mut store = Store::new(checked(vec![notes()]));
    store.insert(FIRST, &note(1, 3)).unwrap();
    store.commit(&mut Vec::new());
    let wider = checked(vec![table("note", &[Type::U16, Type::Bytes], &[0])]);

    let older = Plan::at(
        Revision(5),
        store.tables().schema().clone(),
        wider.clone(),
        &[],
    );
    assert!(older.unwrap_err().contains("from u8 to u16"));

    store.migrate(wider).unwrap();
    assert_eq!(store.tables().get(FIRST, &[0, 1]).unwrap()[1..], note(1, 3));
}
