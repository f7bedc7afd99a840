//! Accounts and transfers: the smallest useful module, and the `transfer` benchmark's.

use reprise_module::prelude::*;

/// One customer's money.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Account {
    /// The account's number.
    #[key]
    pub id: u32,
    /// Never negative.
    pub balance: i64,
}

/// Opens the accounts `first..first + count`, or none if one of them exists. A call has the budget
/// for a few thousand.
#[reducer(budget_us = 10_000)]
pub fn open(tx: &mut Tx, first: u32, count: u32, balance: i64) -> Result {
    ensure!(balance >= 0, "a balance cannot be negative");
    let end = first.checked_add(count).ok_or("too many accounts")?;

    for id in first..end {
        tx.account().insert(Account { id, balance })?;
    }
    Ok(())
}

/// Moves money from one account to another.
#[reducer]
pub fn transfer(tx: &mut Tx, from: u32, to: u32, amount: i64) -> Result {
    ensure!(from != to, "the accounts are the same");
    ensure!(amount > 0, "the amount must be positive");
    let mut payer = tx.account().get(from).ok_or("no such account")?;
    let mut payee = tx.account().get(to).ok_or("no such account")?;
    ensure!(payer.balance >= amount, "not enough money");

    payer.balance -= amount;
    payee.balance += amount;
    tx.account().update(&payer)?;
    tx.account().update(&payee)?;
    Ok(())
}

/// No account is overdrawn.
#[reducer(invariant, budget_us = 10_000)]
pub fn check_balances(tx: &mut Tx) -> Result {
    for Account { id, balance } in tx.account().iter() {
        ensure!(balance >= 0, "account {id} holds {balance}");
    }
    Ok(())
}
