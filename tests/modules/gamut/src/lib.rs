//! What every client is tested against: see `tests/conformance`.

mod awkward;
mod kinds;
mod lasting;

use reprise_module::prelude::*;

/// Has a key of the kinds that are packed differently in a key, and both kinds of index.
#[table(public)]
struct Piece {
    #[key]
    name: String,
    #[key]
    slot: Option<i16>,
    #[unique]
    tag: u32,
    #[index]
    zone: u32,
    worth: i64,
}

#[reducer]
fn place(tx: &mut Tx, tag: u32, zone: u32, worth: i64) -> Result {
    let (name, slot) = lasting::key_of(tag);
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
