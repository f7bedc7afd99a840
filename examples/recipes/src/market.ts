// A market. Goods on offer live in the offer's row, so they can be sold only once.

import { ensure, fail, type Identity, reducer, t, table } from "@reprise/module";

export const holdings = table("holding", {
  columns: { owner: t.identity, kind: t.string, count: t.u32 },
  key: ["owner", "kind"],
  visible: "owner = :caller",
});

export const offers = table("offer", {
  columns: { id: t.u64, seller: t.identity, kind: t.string, price: t.u32 },
  key: "id",
  auto: "id",
  indexes: { cheapest: ["kind", "price"] },
  public: true,
});

function give(owner: Identity, kind: string, change: number): void {
  const count = (holdings.get(owner, kind)?.count ?? 0) + change;
  ensure(count >= 0, `not enough ${kind}`);
  holdings.upsert({ owner, kind, count });
}

export const grant = reducer({
  args: { owner: t.identity, kind: t.string, count: t.u32 },
  owner: true,
  run: (_tx, { owner, kind, count }) => give(owner, kind, count),
});

export const sell = reducer({
  args: { kind: t.string, price: t.u32 },
  run(tx, { kind, price }) {
    give(tx.caller, kind, -1);
    offers.insert({ seller: tx.caller, kind, price });
  },
});

/** Takes the cheapest offer that is left, so the loser of a race gets the next. Returns what it cost. */
export const buy = reducer({
  args: { kind: t.string, most: t.u32 },
  returns: t.u32,
  run(tx, { kind, most }) {
    const offer = offers.by.cheapest.equal(kind).range({ lte: most }).first() ?? fail("sold out");
    offers.delete(offer.id);
    give(tx.caller, "gold", -offer.price);
    give(offer.seller, "gold", offer.price);
    give(tx.caller, kind, 1);
    return offer.price;
  },
});
