//! `gamut` with types that have grown, a wider `zone`, and a `place` that takes a wider number and a new option.

#[path = "../../gamut/src/awkward.rs"]
mod awkward;
mod kinds;
#[path = "../../gamut/src/lasting.rs"]
mod lasting;

use reprise_module::prelude::*;

#[table(public)]
struct Piece {
    #[key]
    name: String,
    #[key]
    slot: Option<i16>,
    tag: u32,
    zone: u64,
    worth: i64,
}

#[reducer]
fn place(tx: &mut Tx, tag: u32, bonus: Option<i64>, zone: i64, worth: i64) -> Result {
    let (name, slot) = lasting::key_of(tag);
    let (zone, worth) = (zone.clamp(0, 9) as u64, worth + bonus.unwrap_or(1000));
    Ok(tx.piece().upsert(&Piece {
        name,
        slot,
        tag,
        zone,
        worth,
    })?)
}

#[reducer(owner)]
fn take_away(tx: &mut Tx, tag: u32) {
    tx.piece().delete(lasting::key_of(tag));
}
