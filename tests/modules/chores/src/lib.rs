//! One kind of work at a time, for comparing what it costs with how long it takes:
//! `cargo run --release -p reprise-sandbox --example prices`.
//!
//! Each reducer is told how many parcels there are, and does about a millisecond of work.

#![allow(missing_docs)]

use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::hint::black_box;

use reprise_module::prelude::*;

#[table(public)]
pub struct Parcel {
    #[key]
    pub id: u32,
    #[index]
    pub shelf: u32,
    pub weight: u64,
}

#[event(public)]
pub struct Knock {
    pub id: u32,
}

/// Numbers below `bound` that follow no pattern, and differ from one call to the next.
fn scattered(tx: &Tx, count: usize, bound: u32) -> impl Iterator<Item = u32> + use<> {
    let mut state = tx.log_position().0;
    (0..count).map(move |_| {
        state = state
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        (((state >> 32) * u64::from(bound)) >> 32) as u32
    })
}

#[reducer]
pub fn nothing(_: &mut Tx, _parcels: u32) {}

#[reducer]
pub fn transfer(tx: &mut Tx, parcels: u32) -> Result {
    for id in scattered(tx, 2, parcels) {
        let mut found = tx.parcel().get(id).ok_or("no such parcel")?;
        found.weight += 1;
        tx.parcel().update(&found)?;
    }
    Ok(())
}

#[reducer]
pub fn count_up(_: &mut Tx, _parcels: u32) {
    (0..500_000).for_each(|number| _ = black_box(number));
}

#[reducer]
pub fn sort(tx: &mut Tx, _parcels: u32) {
    let mut numbers: Vec<_> = scattered(tx, 20_000, u32::MAX).collect();
    numbers.sort_unstable();
    black_box(numbers);
}

#[reducer]
pub fn hash_map(tx: &mut Tx, _parcels: u32) {
    let mut counts = HashMap::<u32, u32>::new();
    scattered(tx, 20_000, 4_000).for_each(|key| *counts.entry(key).or_default() += 1);
    black_box(counts);
}

#[reducer]
pub fn ordered_map(tx: &mut Tx, _parcels: u32) {
    let mut counts = BTreeMap::<u32, u32>::new();
    scattered(tx, 10_000, 4_000).for_each(|key| *counts.entry(key).or_default() += 1);
    black_box(counts);
}

#[reducer]
pub fn format_text(tx: &mut Tx, _parcels: u32) {
    for number in scattered(tx, 5_000, u32::MAX) {
        black_box(format!("parcel {number} weighs {:>8}", number % 977));
    }
}

#[reducer]
pub fn find_paths(tx: &mut Tx, _parcels: u32) {
    const SIDE: usize = 100;
    let terrain: Vec<_> = scattered(tx, SIDE * SIDE, 9).collect();
    let mut best = vec![u32::MAX; terrain.len()];
    let mut frontier = BinaryHeap::from([(u32::MAX, 0_usize)]);
    while let Some((inverted, tile)) = frontier.pop() {
        let around = [
            tile + 1,
            tile + SIDE,
            tile.wrapping_sub(1),
            tile.wrapping_sub(SIDE),
        ];
        for next in around.into_iter().filter(|&next| next < terrain.len()) {
            let cost = !inverted + terrain[next] + 1;
            if cost < best[next] {
                best[next] = cost;
                frontier.push((!cost, next));
            }
        }
    }
    black_box(best);
}

#[reducer]
pub fn orbit(_: &mut Tx, _parcels: u32) {
    let mut moons: Vec<_> = (1..100).map(|it| [f64::from(it), 0.0, 0.0, 0.1]).collect();
    for _ in 0..500 {
        for [x, y, x_speed, y_speed] in &mut moons {
            let pull = -0.01 / (*x * *x + *y * *y).sqrt().powi(3);
            (*x_speed, *y_speed) = (*x_speed + *x * pull, *y_speed + *y * pull);
            (*x, *y) = (*x + *x_speed, *y + *y_speed);
        }
    }
    black_box(moons);
}

#[reducer]
pub fn copy_bytes(_: &mut Tx, _parcels: u32) {
    let bytes = vec![1_u8; 100_000];
    (0..200).for_each(|_| _ = black_box(bytes.clone()));
}

#[reducer]
pub fn grow_memory(_: &mut Tx, _parcels: u32) {
    black_box(vec![1_u8; 1 << 20]);
}

#[reducer]
pub fn call_the_host(tx: &mut Tx, _parcels: u32) {
    (0..20_000).for_each(|_| _ = black_box(tx.parcel().count()));
}

#[reducer]
pub fn emit_events(tx: &mut Tx, _parcels: u32) {
    (0..5_000).for_each(|id| tx.emit(&Knock { id }));
}

#[reducer]
pub fn get_rows(tx: &mut Tx, parcels: u32) {
    scattered(tx, 3_000, parcels).for_each(|id| _ = black_box(tx.parcel().get(id)));
}

#[reducer]
pub fn scan_by_key(tx: &mut Tx, _parcels: u32) {
    black_box(tx.parcel().iter().take(10_000).count());
}

#[reducer]
pub fn scan_by_index(tx: &mut Tx, parcels: u32) {
    let start = scattered(tx, 1, parcels / 2).sum::<u32>();
    black_box(tx.parcel().by_shelf().range(start..).take(3_000).count());
}

#[reducer]
pub fn scan_briefly(tx: &mut Tx, parcels: u32) {
    for shelf in scattered(tx, 1_000, parcels) {
        black_box(tx.parcel().by_shelf().range(shelf..shelf + 2).count());
    }
}

#[reducer]
pub fn update_rows(tx: &mut Tx, parcels: u32) -> Result {
    for id in scattered(tx, 1_000, parcels) {
        let (shelf, weight) = (shelf_of(id, parcels), 1);
        tx.parcel().update(&Parcel { id, shelf, weight })?;
    }
    Ok(())
}

#[reducer]
pub fn move_rows(tx: &mut Tx, parcels: u32) -> Result {
    for id in scattered(tx, 1_000, parcels) {
        let (shelf, weight) = (id, 0);
        tx.parcel().update(&Parcel { id, shelf, weight })?;
    }
    Ok(())
}

#[reducer]
pub fn insert_rows(tx: &mut Tx, parcels: u32) -> Result {
    for (id, shelf) in (parcels..).zip(scattered(tx, 1_000, parcels)) {
        let weight = 0;
        tx.parcel().insert(Parcel { id, shelf, weight })?;
    }
    Ok(())
}

/// Where a parcel starts. Neighbours on a shelf are far apart in the table.
pub fn shelf_of(id: u32, parcels: u32) -> u32 {
    id.wrapping_mul(2_654_435_761) % parcels
}
