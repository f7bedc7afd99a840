// Accounts and transfers: the smallest useful module. It has the schema and the rules of `../../src/lib.rs`.

import { ensure, fail, invariant, reducer, t, table } from "@reprise/module";

/** One customer's money. The balance is never negative. */
export const account = table("account", {
  columns: { id: t.u32, balance: t.i64 },
  key: "id",
  public: true,
});

/** Opens `count` accounts from `first` on, or none if one of them exists. A call has the budget for a few thousand. */
export const open = reducer({
  args: { first: t.u32, count: t.u32, balance: t.i64 },
  budgetUs: 10_000,
  run(_tx, { first, count, balance }) {
    ensure(balance >= 0n, "a balance cannot be negative");
    const end = first + count;
    ensure(end < 2 ** 32, "too many accounts");

    for (let id = first; id < end; id++) account.insert({ id, balance });
  },
});

/** Moves money from one account to another. */
export const transfer = reducer({
  args: { from: t.u32, to: t.u32, amount: t.i64 },
  run(_tx, { from, to, amount }) {
    ensure(from !== to, "the accounts are the same");
    ensure(amount > 0n, "the amount must be positive");
    const payer = account.get(from) ?? fail("no such account");
    const payee = account.get(to) ?? fail("no such account");
    ensure(payer.balance >= amount, "not enough money");

    payer.balance -= amount;
    payee.balance += amount;
    account.update(payer);
    account.update(payee);
  },
});

/** No account is overdrawn. */
export const check_balances = invariant(
  () => {
    for (const { id, balance } of account) {
      if (balance < 0n) fail(`account ${id} holds ${balance}`);
    }
  },
  { budgetUs: 10_000 },
);
