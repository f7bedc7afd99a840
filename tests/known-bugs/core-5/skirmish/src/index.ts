// Every transaction that commits leaves a deed, from which `../../check.py` works out all the other rows.

import {
  ensure,
  event,
  isPrediction,
  milliseconds,
  onInit,
  reducer,
  t,
  table,
  timer,
  type Tx,
} from "@reprise/module";

const OF_MY_PARTY = "party IN (SELECT party FROM member WHERE player = :caller)";
const [UNITS, STONES] = [40, 2000];

const units = table("unit", {
  columns: { id: t.u32, owner: t.identity, cloak: t.u8, x: t.i32, y: t.i32, score: t.i32 },
  key: "id",
  indexes: { owner: "owner", place: ["x", "y"], y: "y", score: "score" },
  visible: "cloak <> 1 OR owner = :caller",
});
const flags = table("flag", {
  columns: { id: t.u32, x: t.i32, y: t.i32, score: t.i32 },
  key: "id",
  indexes: { place: ["x", "y"], y: "y", score: "score" },
  public: true,
});
const cameras = table("camera", {
  columns: { owner: t.identity, x: t.i32, y: t.i32, coins: t.i32 },
  key: "owner",
  visible: "owner = :caller",
});
const members = table("member", {
  columns: { player: t.identity, party: t.u32 },
  key: "player",
  indexes: { party: "party" },
  public: true,
});
const loot = table("loot", {
  columns: { id: t.u32, party: t.u32, flag: t.u32 },
  key: "id",
  indexes: { party: "party", flag: "flag" },
  visible: OF_MY_PARTY,
});
const friends = table("friend", {
  columns: { owner: t.identity, flag: t.u32 },
  key: ["owner", "flag"],
  indexes: { flag: "flag" },
  visible: "owner = :caller",
});
const stones = table("stone", { columns: { id: t.u32, weight: t.u32 }, key: "id" });
const ticks = table("tick", {
  columns: { id: t.u8, due: t.timestamp, every: t.duration },
  key: "id",
  due: "due",
  every: "every",
});

const MOVE = { op: t.u32, kind: t.string, a: t.u32, b: t.i32, c: t.i32 };
const deeds = table("deed", {
  columns: { id: t.u64, position: t.u64, ms: t.u64, caller: t.identity, ...MOVE },
  key: "id",
  auto: "id",
});
export const cries = event("cry", { columns: { party: t.u32, op: t.u32 }, visible: OF_MY_PARTY });

type Move = { op: number; kind: string; a: number; b: number; c: number };

function play(tx: Tx, move: Move): void {
  const [{ op, kind, a, b, c }, owner] = [move, tx.caller];
  const camera = () => cameras.get(owner) ?? { owner, x: 0, y: 0, coins: 0 };
  const flag = () => flags.get(a) ?? { id: a, x: 0, y: 0, score: 0 };
  if (kind === "unit") units.upsert({ id: a, owner, cloak: op % 3, x: b, y: c, score: op % 7 });
  else if (kind === "slay") units.delete(a);
  else if (kind === "flag") flags.upsert({ ...flag(), x: b, y: c });
  else if (kind === "score") flags.upsert({ ...flag(), score: b });
  else if (kind === "furl") flags.delete(a);
  else if (kind === "look") cameras.upsert({ ...camera(), x: b, y: c });
  else if (kind === "earn" || kind === "cheat")
    cameras.upsert({ ...camera(), coins: camera().coins + 1 });
  else if (kind === "join") members.upsert({ player: owner, party: a % 3 });
  else if (kind === "leave") members.delete(owner);
  else if (kind === "loot") loot.upsert({ id: a, party: op % 3, flag: b + 10 });
  else if (kind === "spend") loot.delete(a);
  else if (kind === "befriend") friends.upsert({ owner, flag: a });
  else if (kind === "spurn") friends.delete(owner, a);
  else if (kind === "cry") cries.emit({ party: a % 3, op });
  ensure(kind !== "cheat", "no cheating");
  if (!isPrediction())
    deeds.insert({ ...move, position: BigInt(tx.position), ms: BigInt(Date.now()), caller: owner });
}

export const act = reducer({ args: MOVE, predict: true, run: play });

/** It reads enough rows to be scouted, and which ones depends on its random numbers. */
export const ponder = reducer({
  args: MOVE,
  budgetUs: 10_000,
  run(tx, move) {
    for (let it = 0; it < 300; it++) stones.get(tx.randomInt(0, STONES));
    play(tx, { ...move, kind: "score", b: tx.randomInt(-10, 10) });
  },
});

export const init = onInit(
  (tx) => {
    for (let id = 0; id < STONES; id++) stones.insert({ id, weight: id });
    ticks.insert({ id: 0, due: tx.time, every: milliseconds(200) });
  },
  { budgetUs: 10_000 },
);

export const tick = timer(ticks, (tx) => {
  const [a, b, c] = [tx.randomInt(0, UNITS), tx.randomInt(-10, 10), tx.randomInt(-10, 10)];
  play(tx, { op: 0, kind: "flag", a, b, c });
});
