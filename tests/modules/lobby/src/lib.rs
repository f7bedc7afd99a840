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
