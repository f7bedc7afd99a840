//! It widens a key, swaps two parameters, adds one, changes a result's type and drops a reducer.

#![allow(missing_docs)]

#[path = "../../payroll-1/src/rules.rs"]
pub mod rules;

use reprise_module::prelude::*;

type PurseId = u64;

#[table(public)]
pub struct Purse {
    #[key]
    pub id: PurseId,
    #[index]
    pub gold: u32,
}

#[derive(Data)]
pub struct OtherPurse {
    id: u32,
    gold: u32,
}

#[migration]
pub fn convert(old: OtherPurse) -> Purse {
    let (id, gold) = (old.id.into(), old.gold);
    Purse { id, gold }
}

#[reducer]
pub fn pay(tx: &mut Tx, payee: u8, payer: u8) -> Result<u8> {
    ensure!(payer != payee, "that is the same purse");
    rules::record(tx, payer)
}

#[reducer]
pub fn rent(tx: &mut Tx, amount: u32, note: Option<String>) -> Result<u64> {
    ensure!(note.is_none_or(|it| !it.is_empty()), "the note is empty");
    rules::record(tx, 0).map(|_| amount.into())
}
