//! A world that talks to itself. Each outcome does some work, and sends two more messages while there is room.

#![allow(missing_docs)]

use std::hint::black_box;

use reprise_module::Outcome;
use reprise_module::prelude::*;

#[reducer]
pub fn shout(tx: &mut Tx, steps: u32) -> Result {
    tx.send_then(&tx.world_name(), "hear", &steps, "echoed")
}

#[reducer(message)]
pub fn hear(_: &mut Tx, _steps: u32) {}

#[reducer(outcome, budget_us = 10_000)]
pub fn echoed(tx: &mut Tx, steps: u32, _outcome: Outcome) {
    (0..steps).for_each(|it| _ = black_box(it));
    _ = shout(tx, steps).and_then(|()| shout(tx, steps));
}

#[reducer]
pub fn wave(_: &mut Tx) {}

#[reducer(message)]
pub fn answer(tx: &mut Tx, _question: Blob) -> Result {
    tx.send(&tx.sent_by().ok_or("it has no sender")?, "hear", &0u32)
}

/// A caravan's.
#[derive(Data)]
pub struct Shipment {
    id: u64,
    number: u64,
}

#[reducer(message)]
pub fn arrive(tx: &mut Tx, _shipment: Shipment) -> Result {
    answer(tx, Blob(Vec::new()))
}
