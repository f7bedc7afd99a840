// A game whose bans run out, so that `connect` depends on the time.

import { fail, onConnect, reducer, t, table } from "@reprise/module";

export const bans = table("ban", {
  columns: { who: t.identity, until: t.timestamp },
  key: "who",
  public: true,
});

export const connect = onConnect((tx) => {
  const ban = bans.get(tx.caller);
  if (ban && tx.time < ban.until) fail("you are banned");
});

export const banish = reducer({
  args: { who: t.identity, seconds: t.u32 },
  owner: true,
  run(tx, { who, seconds }) {
    tx.endSessions(who, "you are banned");
    bans.upsert({ who, until: tx.time + BigInt(seconds) * 1_000_000n });
  },
});

export const flags = table("flag", { columns: { id: t.u32, cloth: t.string }, key: "id" });

/** Takes up so much of the quota. */
export const wave = reducer({
  args: { id: t.u32, bytes: t.u32 },
  run(_, { id, bytes }) {
    flags.upsert({ id, cloth: "x".repeat(bytes) });
  },
});
