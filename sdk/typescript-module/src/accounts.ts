// Reading the caller's account in any reducer.

import { engine } from "./engine.js";
import type { Account } from "./reducers.js";

/** The host's operation that gives one text of an account, as `Account::part` of `crates/types` numbers them. */
const ACCOUNT = 16;

/**
 * What the caller's token said, or null for a guest, an administrator or a timer. Accounts are personal data,
 * so a world keeps them only if its `onConnect` has `{ account: true }`. In any other, this fails the call.
 */
export function callerAccount(): Account | null {
  let number = 0;
  const next = () => engine.outside(ACCOUNT, Uint8Array.of(number >> 8, number++));
  const issuer = next();
  if (issuer === null) return null;

  const account: Account = { issuer, subject: next() ?? "", guest: next() || null, claims: [] };
  for (let name = next(); name !== null; name = next()) {
    account.claims.push({ name, value: next() ?? "" });
  }
  return account;
}
