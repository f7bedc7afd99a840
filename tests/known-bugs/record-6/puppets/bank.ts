import { ensure, event, onConnect, onDisconnect, onInit, reducer, t, table } from "@reprise/module";

// In the second edition: export const asides = table("aside", { columns: { id: t.u32 }, key: "id", public: true });
export const purses = table("purse", {
  columns: { id: t.u32, zone: t.u32, gold: t.u32 },
  key: "id",
  indexes: { zone: "zone" },
  public: true,
});
export const tally = table("tally", { columns: { id: t.u32, n: t.u32 }, key: "id", public: true });
export const moved = event("moved", { columns: { n: t.u32, zone: t.u32 }, public: true });
export const journal = table("journal", {
  columns: { n: t.u32, op: t.u32, position: t.u64 },
  key: "n",
});
export const visits = table("visit", {
  columns: { id: t.u32, who: t.identity, enters: t.bool },
  key: "id",
  auto: "id",
});

const spin = (turns: number) => {
  for (let turn = 0; turn < turns; turn++);
};

export const init = onInit(() => {
  tally.insert({ id: 0, n: 0 });
  for (let id = 0; id < 12; id++) purses.insert({ id, zone: id % 3, gold: 100 });
});
export const enter = onConnect((tx) => void visits.insert({ who: tx.caller, enters: true }));
export const leave = onDisconnect((tx) => void visits.insert({ who: tx.caller, enters: false }));

/** Kind 0 pays, 1 moves a purse, 2 fails, 3 panics and 4 loops. Each writes before it can fail. */
export const act = reducer({
  args: { op: t.u32, kind: t.u32, a: t.u32, b: t.u32, amount: t.u32 },
  returns: t.u32,
  run(tx, { op, kind, a, b, amount }) {
    const n = tally.get(0)!.n + 1;
    tally.update({ id: 0, n });
    journal.insert({ n, op, position: BigInt(tx.position) });
    moved.emit({ n, zone: purses.get(a)!.zone });
    const payee = purses.get(b)!;
    purses.update(
      kind === 1 ? { ...payee, zone: amount % 3 } : { ...payee, gold: payee.gold + amount },
    );
    if (kind === 1) return n;
    const payer = purses.get(a)!;
    ensure(payer.gold >= amount && kind !== 2, "no");
    purses.update({ ...payer, gold: payer.gold - amount });
    if (kind === 3) throw new Error("a bug");
    if (kind === 4) spin(Infinity);
    return n;
  },
});

export const toil = reducer({
  args: { turns: t.u32 },
  budgetUs: 10000,
  run: (_tx, { turns }) => spin(turns),
});
