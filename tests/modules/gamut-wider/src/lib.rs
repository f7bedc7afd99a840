//! `gamut` with a new table and reducer that renumber the others, and a column in mid-row.

#[path = "../../gamut/src/awkward.rs"]
mod awkward;
#[path = "../../gamut/src/kinds.rs"]
mod kinds;
#[path = "../../gamut/src/lasting.rs"]
mod lasting;

use reprise_module::prelude::*;

#[table(public)]
struct Addition {
    #[key]
    id: u32,
}

#[table(public)]
struct Piece {
    #[key]
    name: String,
    #[key]
    slot: Option<i16>,
    colour: Option<String>,
    #[unique]
    tag: u32,
    #[index]
    zone: u32,
    worth: i64,
}

#[reducer]
fn add(tx: &mut Tx, id: u32) -> Result {
    Ok(tx.addition().upsert(&Addition { id })?)
}

#[reducer]
fn place(tx: &mut Tx, tag: u32, zone: u32, worth: i64) -> Result {
    let ((name, slot), colour) = (lasting::key_of(tag), Some(format!("shade {worth}")));
    Ok(tx.piece().upsert(&Piece {
        name,
        slot,
        colour,
        tag,
        zone,
        worth,
    })?)
}
