//! `gamut` without a piece's worth, and with a `place` whose arguments take as many bytes as before.

#[path = "../../gamut/src/awkward.rs"]
mod awkward;
#[path = "../../gamut/src/kinds.rs"]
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
    #[unique]
    tag: u32,
    #[index]
    zone: u32,
}

#[reducer]
fn place(tx: &mut Tx, zone: u32, tag: u32, _weight: f64) -> Result {
    let (name, slot) = lasting::key_of(tag);
    Ok(tx.piece().upsert(&Piece {
        name,
        slot,
        tag,
        zone,
    })?)
}
