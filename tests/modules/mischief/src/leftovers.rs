//! Reducers whose results would betray anything that an earlier call had left in memory.

use std::collections::HashMap;
use std::hint::black_box;
use std::sync::Mutex;

use reprise_module::prelude::*;

/// Adds to a static, and returns how many calls it remembers: always one.
#[reducer]
pub fn count_calls(tx: &mut Tx) -> Result<u32> {
    static CALLERS: Mutex<Vec<Identity>> = Mutex::new(Vec::new());
    let mut callers = CALLERS.lock().map_err(|_| "the lock is poisoned")?;
    callers.push(tx.caller());
    Ok(callers.len() as u32)
}

/// Returns `0..count` in the order that a `HashMap` keeps them.
#[reducer]
pub fn hash_order(_: &mut Tx, count: u32) -> Result<Vec<u32>> {
    let map: HashMap<_, _> = (0..count).map(|number| (number, ())).collect();
    Ok(map.into_keys().collect())
}

/// Fills a block of memory, and returns its address.
#[reducer(budget_us = 10_000)]
pub fn allocate(_: &mut Tx, bytes: u32) -> Result<u32> {
    Ok(black_box(vec![1u8; bytes as usize]).as_ptr().addr() as u32)
}

/// Allocates and frees far more than a call may hold at once, in many sizes and alignments.
#[reducer(budget_us = 10_000)]
pub fn churn(_: &mut Tx, rounds: u32) -> Result {
    #[repr(align(256))]
    struct Aligned(u32);

    let mut kept = Vec::new();
    for round in 0..rounds {
        black_box(Vec::<u8>::with_capacity(round as usize * 7919 % 100_000));
        let aligned = black_box(Box::new(Aligned(round)));
        let address = (&raw const *aligned).addr();
        ensure!(black_box(address).is_multiple_of(256), "misaligned");
        kept.push(aligned.0);
    }
    ensure!(kept.into_iter().eq(0..rounds), "a block was overwritten");
    Ok(())
}

/// Draws random numbers.
#[reducer]
pub fn roll(tx: &mut Tx, count: u32) -> Result<Vec<u64>> {
    Ok((0..count).map(|_| tx.rng().random()).collect())
}

/// Returns the bits of a quotient, which for `0 / 0` differ between processors unless put right.
#[reducer]
pub fn divide(_: &mut Tx, dividend: f64, divisor: f64) -> Result<u64> {
    Ok((dividend / divisor).to_bits())
}
