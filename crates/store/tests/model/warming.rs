//! Trails and other ways to read sooner, none of which may change what is read.

use reprise_store::Trail;
use reprise_types::{IndexId, TableId, Type};

use crate::stories::store_of_numbers;
use crate::tables::{checked, index, table};

const FIRST: TableId = TableId(0);

fn row(number: u32) -> [u8; 8] {
    (u64::from(number) << 32).to_be_bytes()
}

#[test]
fn reads_that_retrace_a_trail_find_their_own_rows_however_the_tree_has_changed() {
    let mut store = store_of_numbers((0..10_000).map(|it| 2 * it));
    let (mut trail, sought) = (Box::<Trail>::default(), [0, 1, 4000, 4001, 19_998]);

    for step in 0..6000_u32 {
        let number = step * 7 % 4200;
        if !store.delete(FIRST, &number.to_be_bytes()) {
            store.insert(FIRST, &row(number)).unwrap();
        }
        trail.clear();
        store.swap_trail(&mut trail);
        for key in sought.map(|it: u32| (it + step / 100).to_be_bytes()) {
            let found = store.get_by(FIRST, IndexId::PRIMARY, &key);
            assert_eq!(found, store.tables().get(FIRST, &key));
        }
        store.swap_trail(&mut trail);
    }
}

#[test]
fn only_the_first_rows_of_an_index_that_are_wanted_are_fetched() {
    let mut timers = table("timer", &[Type::U32, Type::U32], &[0]);
    timers.indexes.push(index(&[1], false));
    let other = table("other", &[Type::String], &[0]);
    let mut store = reprise_store::Store::new(checked(vec![timers, other]));
    for number in 0..100_u64 {
        let row = number << 32 | (100 - number);
        store.insert(FIRST, &row.to_be_bytes()).unwrap();
    }
    let warm_through = |due: u32| {
        let is_wanted = |key: &[u8]| key[..4] <= due.to_be_bytes()[..];
        let others = [TableId(1)].into_iter();
        (store.tables()).warm_first_rows((FIRST, IndexId(1)), others, is_wanted)
    };

    assert_eq!([0, 3, 50].map(warm_through), [0, 3, 16]);
}
