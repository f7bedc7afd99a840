//! One of two versions of a game, either of which can follow the other. What one has packed, the
//! other could read, and would misread.

#![allow(missing_docs)]

pub mod rules;
pub mod scans;

use reprise_module::prelude::*;

type PurseId = u32;

#[table(public)]
pub struct Purse {
    #[key]
    pub id: PurseId,
    #[index]
    pub gold: u32,
}

#[derive(Data)]
pub struct OtherPurse {
    id: u64,
    gold: u32,
}

#[migration]
pub fn convert(old: OtherPurse) -> Purse {
    let (id, gold) = (old.id as u32, old.gold);
    Purse { id, gold }
}

#[reducer]
pub fn pay(tx: &mut Tx, payer: u8, payee: u8) -> Result<u8> {
    ensure!(payer != payee, "that is the same purse");
    rules::record(tx, payer)
}

#[reducer]
pub fn rent(tx: &mut Tx, amount: u32) -> Result<i64> {
    rules::record(tx, 0).map(|_| amount.into())
}

#[reducer]
pub fn tip(tx: &mut Tx) -> Result<u8> {
    rules::record(tx, 7)
}
