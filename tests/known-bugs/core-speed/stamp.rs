//! Notes each call with the edition that ran it. Editions are made by replacing the number in the built file.
use reprise_module::prelude::*;

#[table(public)]
pub struct Note { #[key] #[auto] id: u64, op: u64, here: String, at: u64, edition: String }

#[reducer]
pub fn act(tx: &mut Tx, op: u64) -> Result<String> {
    let (here, at, edition) = (tx.world_name(), tx.log_position().0, std::hint::black_box("EDITION-000000").to_owned());
    Ok(tx.note().insert(Note { id: 0, op, here, at, edition })?.edition)
}
