// Everything that the world holds. A player is spread over several tables, by who may see each part
// and how often it changes.

import { event, fail, type Identity, type Infer, t, table } from "@reprise/module";

/** The key of a table that has one row. */
export const ONLY_ROW = 0;

/** The numbers that the owner can change while the world runs. */
export const RULE_COLUMNS = {
  max_step: t.u32,
  reach: t.u32,
  vein_ore: t.u32,
  respawn_after: t.duration,
  rest_every: t.duration,
  offer_lifetime: t.duration,
};

export const rules = table("rules", {
  columns: { id: t.u8, ...RULE_COLUMNS },
  key: "id",
  public: true,
});

/** Counts all that has entered or left the economy, so that what is in it can be audited. */
export const ledger = table("ledger", {
  columns: {
    id: t.u8,
    players: t.u64,
    gold_minted: t.u64,
    gold_burned: t.u64,
    ore_gathered: t.u64,
    ore_burned: t.u64,
    items_crafted: t.u64,
    items_burned: t.u64,
  },
  key: "id",
});

/** Ties a player's identity, which is their own business, to the id that others know them by. */
export const players = table("player", {
  columns: { id: t.u64, identity: t.identity, days_away: t.u32, story: t.string },
  key: "id",
  unique: { identity: "identity" },
  visible: "identity = :caller",
});

/** How a player looks to others. */
export const avatars = table("avatar", {
  columns: { id: t.u64, name: t.string, crafted: t.u32 },
  key: "id",
  public: true,
});

/** A chunk of the map, or a plot of a sleeper's land. `tiles` has the stamina that each costs, row by row. */
export const terrain = table("terrain", {
  columns: { id: t.u64, growth: t.u32, tiles: t.bytes },
  key: "id",
  public: true,
});

/** Where a player stands, while they are in the world. */
export const locations = table("location", {
  columns: { id: t.u64, chunk: t.u32, x: t.u32, y: t.u32 },
  key: "id",
  indexes: { chunk: "chunk" },
  public: true,
});

export const vitals = table("vitals", {
  columns: { owner: t.identity, stamina: t.u32 },
  key: "owner",
  visible: "owner = :caller",
});

export const purses = table("purse", {
  columns: { owner: t.identity, gold: t.u64, ore: t.u64 },
  key: "owner",
  visible: "owner = :caller",
});

/** A lantern in someone's pack. */
export const items = table("item", {
  columns: { id: t.u64, owner: t.identity, brightness: t.u32, engraving: t.string },
  key: "id",
  indexes: { owner: "owner" },
  visible: "owner = :caller",
});

/** `mined` is all the ore that a vein has ever given. */
export const veins = table("vein", {
  columns: { id: t.u64, chunk: t.u32, x: t.u32, y: t.u32, ore_left: t.u32, mined: t.u64 },
  key: "id",
  indexes: { chunk: "chunk" },
  public: true,
});

/** A lantern held by the market until it is sold, withdrawn or expires. */
export const offers = table("offer", {
  columns: {
    id: t.u64,
    seller: t.identity,
    item: t.u64,
    brightness: t.u32,
    engraving: t.string,
    price: t.u64,
    expires: t.timestamp,
  },
  key: "id",
  auto: "id",
  indexes: { seller: "seller" },
  due: "expires",
  visible: "seller = :caller",
});

/** What passers-by see of the offer with the same id. */
export const listings = table("listing", {
  columns: { id: t.u64, chunk: t.u32, brightness: t.u32, price: t.u64 },
  key: "id",
  indexes: { chunk: "chunk" },
  public: true,
});

/** Names the seller of the offer with the same id. It stands until that would have expired. */
export const stalls = table("stall", {
  columns: { id: t.u64, chunk: t.u32, seller: t.string, closes: t.timestamp },
  key: "id",
  indexes: { chunk: "chunk" },
  due: "closes",
  public: true,
});

/** Gives stamina back to a player who is in the world. */
export const rests = table("rest", {
  columns: { owner: t.identity, due: t.timestamp, every: t.duration },
  key: "owner",
  due: "due",
  every: "every",
});

/** Refills an empty vein. */
export const respawns = table("respawn", {
  columns: { vein: t.u64, due: t.timestamp },
  key: "vein",
  due: "due",
});

/** Ages the sleepers and what they own. `sleepers` is one more than the highest one's number. */
export const weather = table("weather", {
  columns: { id: t.u8, due: t.timestamp, every: t.duration, sleepers: t.u64 },
  key: "id",
  due: "due",
  every: "every",
});

export const chat = event("chat", {
  columns: { chunk: t.u32, speaker: t.u64, text: t.string },
  public: true,
});

export function currentRules(): Infer<typeof rules> {
  return rules.get(ONLY_ROW) ?? fail("the world has no rules");
}

export function currentLedger(): Infer<typeof ledger> {
  return ledger.get(ONLY_ROW) ?? fail("the world has no ledger");
}

/** Makes an entry in the ledger, and returns the totals after it. */
export function record(entry: (totals: Infer<typeof ledger>) => void): Infer<typeof ledger> {
  const totals = currentLedger();
  entry(totals);
  ledger.update(totals);
  return totals;
}

export function purseOf(owner: Identity): Infer<typeof purses> {
  return purses.get(owner) ?? fail("no such player");
}
