//! Keeps what `connect` is told of each player's account, and turns away those whom their token bans.

use reprise_module::Account;
use reprise_module::prelude::*;

#[table(public)]
struct Member {
    #[key]
    identity: Identity,
    account: Option<Account>,
}

#[reducer(connect)]
fn arrive(tx: &mut Tx, account: Option<Account>) -> Result {
    ensure!(
        account.as_ref().and_then(|it| it.claim("roles")) != Some("banned"),
        "you are banned"
    );
    let identity = tx.caller();
    Ok(tx.member().upsert(&Member { identity, account })?)
}

#[reducer]
fn wave(_tx: &mut Tx) {}

#[reducer]
fn introduce(tx: &mut Tx) -> Result<Option<Account>> {
    Ok(tx.caller_account())
}

/// A player leaves only with the account that they came with. A looter banks their loot.
#[reducer(disconnect)]
fn leave(tx: &mut Tx) {
    if tx
        .caller_account()
        .is_some_and(|it| it.claim("roles") == Some("looter"))
    {
        _ = tx.send("bank", "deposit", &tx.caller());
    }
    if tx
        .member()
        .get(tx.caller())
        .is_some_and(|it| it.account == tx.caller_account())
    {
        tx.member().delete(tx.caller());
    }
}
