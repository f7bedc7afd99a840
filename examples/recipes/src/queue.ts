// A login queue. A reloaded page connects before its old session ends, so places belong to sessions.

import { ensure, fail, reducer, t, table, type Tx } from "@reprise/module";

const SEATS = 2;

export const seats = table("seat", {
  columns: { session: t.u64, owner: t.identity, number: t.u64 },
  key: "session",
  indexes: { owner: "owner" },
  visible: "owner = :caller",
});

/** It is public so that each player can count those ahead, and so it names no one. */
export const tickets = table("ticket", {
  columns: { number: t.u64 },
  key: "number",
  auto: "number",
  public: true,
});

export const waiters = table("waiter", {
  columns: { session: t.u64, owner: t.identity, number: t.u64 },
  key: "session",
  unique: { number: "number" },
});

const sessionOf = (tx: Tx) => tx.session ?? fail("connect first");

function admit(): void {
  for (const { session, owner, number } of waiters.by.number.toArray(SEATS - seats.count())) {
    waiters.delete(session);
    tickets.delete(number);
    seats.insert({ session, owner, number });
  }
}

/** Returns the caller's ticket. The game's other reducers should check for a seat. */
export const join_queue = reducer({
  returns: t.u64,
  run(tx) {
    const session = sessionOf(tx);
    ensure(!seats.get(session) && !waiters.get(session), "already here");
    const { number } = tickets.insert({});
    waiters.insert({ session, owner: tx.caller, number });
    admit();
    return number;
  },
});

export function leaveQueue(tx: Tx): void {
  const session = sessionOf(tx);
  tickets.delete(waiters.get(session)?.number ?? 0n);
  waiters.delete(session);
  seats.delete(session);
  admit();
}
