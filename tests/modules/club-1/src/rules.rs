//! What both versions of the club have in common.

use reprise_module::Account;
use reprise_module::prelude::*;

use crate::Amount;

#[table(public)]
struct Member {
    #[key]
    identity: Identity,
    calls: u64,
    #[index]
    pledge: Amount,
}

/// This and the next are only ever replaced together.
#[table(public)]
struct Perk {
    #[key]
    id: Amount,
}

#[table(public)]
struct Rank {
    #[key]
    id: Amount,
}

#[reducer(connect)]
fn arrive(tx: &mut Tx, account: Option<Account>) -> Result {
    ensure!(account == tx.caller_account(), "the accounts differ");
    Ok(())
}

/// It fails if the session has lost its account.
#[reducer(disconnect)]
fn depart(tx: &mut Tx) {
    _ = tx.caller_account();
}

/// Returns how many calls the player has made, and the subject of their account.
#[reducer]
fn pledge(tx: &mut Tx, pledge: Amount) -> Result<(u64, String)> {
    let identity = tx.caller();
    let calls = tx.member().get(identity).map_or(0, |it| it.calls) + 1;
    tx.member().upsert(&Member {
        identity,
        calls,
        pledge,
    })?;
    Ok((calls, tx.caller_account().unwrap_or_default().subject))
}

#[reducer]
fn halve(tx: &mut Tx, amount: Amount) -> Result<Amount> {
    pledge(tx, amount / 2).map(|_| amount / 2)
}
