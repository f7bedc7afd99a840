//! The bank's rules.

use bank::Account;
use reprise_testing::{Identity, TestWorld};

const TELLER: Identity = Identity(100);

fn bank_of(accounts: u32, balance: i64) -> TestWorld {
    let mut world = TestWorld::new(env!("CARGO_MANIFEST_DIR"));
    world.call::<()>(TELLER, "open", (0u32, accounts, balance));
    world
}

fn balances(world: &TestWorld) -> Vec<i64> {
    let accounts = world.rows::<Account>().into_iter();
    accounts.map(|account| account.balance).collect()
}

#[test]
fn a_transfer_moves_money_between_two_accounts() {
    let mut world = bank_of(3, 10);

    world.call::<()>(TELLER, "transfer", (0u32, 2u32, 10i64));

    assert_eq!(balances(&world), [0, 10, 20]);
    world.check_invariants();
}

#[test]
fn a_bad_transfer_says_why_and_moves_nothing() {
    let mut world = bank_of(2, 10);

    for (arguments, reason) in [
        ((1u32, 1u32, 1i64), "the accounts are the same"),
        ((0, 1, 0), "the amount must be positive"),
        ((0, 2, 1), "no such account"),
        ((0, 1, 11), "not enough money"),
    ] {
        assert_eq!(world.fail(TELLER, "transfer", arguments).message, reason);
    }
    assert_eq!(balances(&world), [10, 10]);
}

#[test]
fn thousands_of_accounts_open_together_or_not_at_all() {
    let mut world = bank_of(0, 0);
    world.call::<()>(TELLER, "open", (5000u32, 5000u32, 1i64));

    let failure = world.fail(TELLER, "open", (1u32, 5000u32, 1i64));

    assert_eq!(failure.message, "`account` already has a row with that key");
    assert_eq!(balances(&world).len(), 5000);
}
