// Pairs players of about one rating, and gives both the key of their match.

import { fail, reducer, t, table, type Tx } from "@reprise/module";

const SPREAD = 100;

export const seekers = table("seeker", {
  columns: { owner: t.identity, rating: t.i32, session: t.u64 },
  key: "owner",
  indexes: { rating: "rating" },
});

export const summonses = table("summons", {
  columns: { owner: t.identity, key: t.string },
  key: "owner",
  visible: "owner = :caller",
});

/** A real game reads the rating from a table of its own. */
export const seek = reducer({
  args: { rating: t.i16 },
  run(tx, { rating }) {
    seekers.delete(tx.caller);
    summonses.delete(tx.caller);
    const rival = seekers.by.rating.range({ gte: rating - SPREAD, lte: rating + SPREAD }).first();
    const session = tx.session ?? fail("connect first");
    if (!rival) return seekers.insert({ owner: tx.caller, rating, session });

    seekers.delete(rival.owner);
    // Whoever knows the key can enter the match, so no one else can guess it.
    const key = Array.from(tx.randomBytes(12), (it) => it.toString(16).padStart(2, "0")).join("");
    for (const owner of [tx.caller, rival.owner]) summonses.upsert({ owner, key });
    return undefined;
  },
});

/** A reloaded page may seek before its old session ends. */
export function stopSeeking(tx: Tx): void {
  if (seekers.get(tx.caller)?.session === tx.session) seekers.delete(tx.caller);
}
