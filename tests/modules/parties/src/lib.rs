//! Parties, whose members see what no one else does, and a map that is searched by boxes.

#![allow(missing_docs)]

pub mod map;

use reprise_module::prelude::*;

/// Private: no player can list who is in a party.
#[table]
pub struct Member {
    #[key]
    pub player: Identity,
    #[index]
    pub party: u32,
}

#[table(visible = "party IN (SELECT party FROM member WHERE player = :caller)")]
pub struct Loot {
    #[key]
    pub id: u32,
    #[index]
    pub party: u32,
    pub worth: u32,
}

/// A player sees their own, and those of the others in their party.
#[table(visible = "owner = :caller OR owner IN (
    SELECT them.player FROM member me JOIN member them ON them.party = me.party
    WHERE me.player = :caller)")]
pub struct Purse {
    #[key]
    pub owner: Identity,
    pub coins: u32,
}

#[event(visible = "party IN (SELECT party FROM member WHERE player = :caller)")]
pub struct Chat {
    pub party: u32,
    pub text: String,
}

/// Moves a player to a party, or with 0 out of theirs. The old one and the new are told.
#[reducer]
pub fn enlist(tx: &mut Tx, player: Identity, party: u32) -> Result {
    if let Some(Member { party, .. }) = tx.member().get(player) {
        tx.member().delete(player);
        say(tx, party, "one has left".into());
    }
    if party != 0 {
        tx.member().upsert(&Member { player, party })?;
        say(tx, party, "one has joined".into());
    }
    Ok(())
}

#[reducer]
pub fn find(tx: &mut Tx, id: u32, party: u32, worth: u32) -> Result {
    Ok(tx.loot().upsert(&Loot { id, party, worth })?)
}

#[reducer]
pub fn earn(tx: &mut Tx, coins: u32) -> Result {
    let owner = tx.caller();
    Ok(tx.purse().upsert(&Purse { owner, coins })?)
}

#[reducer]
pub fn say(tx: &mut Tx, party: u32, text: String) {
    tx.emit(&Chat { party, text });
}

/// Its reply comes after all that has happened to the caller's view.
#[reducer]
pub fn count_calls(_: &mut Tx) -> Result<u32> {
    Ok(0)
}
