// The tables and reducers of `../../src/lib.rs`. The secrets are in the same file as the predicted reducers.

import {
  ensure,
  fail,
  reducer,
  refusals,
  t,
  table,
  timer,
  type Tx,
  WriteError,
} from "@reprise/module";

const cells = table("cell", {
  columns: { id: t.u32, name: t.string, zone: t.u32, mark: t.option(t.u8), x: t.i16, y: t.i16 },
  key: "id",
  unique: { name: "name" },
  indexes: { zone: "zone", mark: "mark", place: ["x", "y"] },
  public: true,
});
const notes = table("note", {
  columns: { id: t.u32, zone: t.u32 },
  key: "id",
  indexes: { zone: "zone" },
  visible: "zone <> 2",
});
const wallets = table("wallet", {
  columns: { owner: t.identity, coins: t.u32, trace: t.u32 },
  key: "owner",
  visible: "owner = :caller",
});
const tickets = table("ticket", { columns: { id: t.u32 }, key: "id", auto: "id", public: true });
const vaults = table("vault", {
  columns: { id: t.u32, word: t.string, due: t.timestamp },
  key: "id",
  due: "due",
});

const walletOf = ({ caller }: Tx) => wallets.get(caller) ?? { owner: caller, coins: 0, trace: 0 };

function note(tx: Tx, facts: number[]): void {
  const wallet = walletOf(tx);
  wallet.trace = facts.reduce((all, it) => (all * MULTIPLIER + it) % MODULUS, wallet.trace + 1);
  wallets.upsert(wallet);
}

const { MULTIPLIER, modulus: MODULUS } = { MULTIPLIER: 31, modulus: 1_000_003 };
const PLACE = { how: t.u8, id: t.u32, name: t.string, zone: t.u32, x: t.i16, y: t.i16 };

export const put = reducer({
  args: PLACE,
  predict: true,
  run(tx, { how, ...place }) {
    const { id, zone } = place;
    const cell = { ...place, mark: zone > 0 ? id % 3 : null };
    let isDone = true;
    try {
      if (how === 0) cells.insert(cell);
      else if (how === 1) cells.update(cell);
      else if (how === 2) cells.upsert(cell);
      else if (how === 3) isDone = cells.delete(id);
      else notes.upsert({ id, zone });
    } catch (error) {
      if (!(error instanceof WriteError)) throw error;
      isDone = false;
    }
    note(tx, [Number(isDone)]);
  },
});

export const survey = reducer({
  args: PLACE,
  predict: true,
  run(tx, { how, id, name, zone, x, y }) {
    const ids = (rows: Iterable<{ id: number } | undefined>) =>
      [...rows].flatMap((it) => it?.id ?? []);
    const reads = [
      () => ids([cells.get(id)]),
      () => ids([cells.by.name.get(name)]),
      () => ids(cells.by.zone.equal(zone)),
      () => ids(cells.by.zone.range({ gte: zone, lt: zone + 2 }).reverse()),
      () => ids(cells.by.place.within([x, x + 2], [y, y + 2])),
      () => ids(cells.by.place.equal(x).range({ gte: y }).toArray(2)),
      () => ids(cells.by.mark.equal(null)),
      () => ids(cells.by.name.range({ gte: name })),
      () => [cells.by.zone.equal(zone).count()],
      () => [cells.count()],
      () => [notes.get(id)].flatMap((it) => it?.zone ?? []),
    ];
    note(tx, reads[how]?.() ?? ids(notes.by.zone.equal(zone)));
  },
});

export const earn = reducer({
  args: { coins: t.u32, fails: t.bool },
  predict: true,
  run(tx, { coins, fails }) {
    const wallet = walletOf(tx);
    wallets.upsert({ ...wallet, coins: wallet.coins + coins });
    ensure(!fails, "PUBLIC-refusal");
  },
});

const SQUARES = Array.from({ length: 100 }, (_, it) => it * it);
let calls = 0;

export const stray = reducer({
  args: { how: t.string },
  predict: true,
  run(tx, { how }) {
    note(tx, [calls++, SQUARES[7] ?? 0]);
    if (how === "roll") tx.random();
    if (how === "draw") tickets.insert({});
    if (how === "peek") vaults.get(1);
    if (how === "budget") tx.budgetLeft();
    if (how === "spin") for (;;);
    if (how === "panic") throw new Error("astray");
    if (how === "grow") new Uint8Array(600_000).fill(7);
  },
});

const PASSWORD = "SECRET-in-a-constant".trim();
const [FIRST_PRIZE] = `
var MODULUS = "SECRET-in-a-template-${SQUARES.length}";
`.split(";");
const LOOT = new Map<string, number>();
for (const word of ["SECRET-in-static-data"]) LOOT.set(word, SQUARES.length);
const Vault = refusals("VaultError", { SECRETInARefusal: t.unit });

class Lock {
  static readonly word = "SECRET-in-a-class".trim();
  isOpen = false;
}

function secret_helper(word: string): boolean {
  return ["SECRET-in-a-helper", Lock.word, FIRST_PRIZE].includes(word) || LOOT.has(word);
}

export const open_vault = reducer({
  args: { word: t.string },
  run(tx, { word }) {
    if (word !== PASSWORD && !secret_helper(word)) fail(Vault.SECRETInARefusal);
    note(tx, [0]);
  },
});

export const seal_vault = timer(vaults, (_tx, { word }) => console.log("SECRET-in-a-timer", word));
