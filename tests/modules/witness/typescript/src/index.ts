// The fault test's module in TypeScript, with the rules of `../../src/rules.rs`. The test replays the
// chain of deeds in Rust, so it also checks the engine's arithmetic. Give it to `./x chaos --module FILE`.

import {
  ensure,
  fail,
  milliseconds,
  onConnect,
  onDisconnect,
  onInit,
  reducer,
  t,
  timer,
  type Tx,
} from "@reprise/module";
import { mix, type Plan, planOf, PURSES, SHELVES } from "./plan.js";
import { alarms, charms, deeds, echoes, heads, letters, purses, visitors } from "./tables.js";

const KINDS = { act: 0n, ring: 1n, arrive: 2n, leave: 3n };
const IDLE_PURSES = 3000n;
const ALARM_PERIOD = milliseconds(300);
const FORGOTTEN_AT_ONCE = 1000;

/** Always 0 when a call starts, unless memory outlives a call. */
let calls = 0n;

export const init = onInit(
  () => {
    heads.insert({ id: 0n, count: 0n, digest: 0n });
    for (let id = 0n; id < PURSES; id++)
      purses.insert({ id, shelf: id % SHELVES, coins: 1_000_000n });
    for (let id = PURSES; id < PURSES + IDLE_PURSES; id++)
      purses.insert({ id, shelf: SHELVES, coins: 0n });
  },
  { budgetUs: 10_000 },
);

export const act = reducer({
  args: { tag: t.u64 },
  returns: t.u64,
  run(tx, { tag }) {
    const plan = planOf(tag);
    const before = heads.get(0n) ?? fail("no head");

    const seen = mix(
      pay(plan),
      toggleCharm(plan),
      setAlarm(tx, plan),
      BigInt(charms.by.purse.equal(plan.to).count()),
      BigInt([...purses.by.shelf.equal(plan.shelf)].length),
      calls++,
    );
    letters.upsert({ recipient: tx.caller, tag });
    echoes.emit({ shelf: plan.shelf, tag });
    if (plan.logs) console.info(`${tag}`);
    const digest = testify(tx, KINDS.act, tag, seen);

    if (plan.ending === "error") fail(`${before.digest}`);
    if (plan.ending === "panic") throw new Error("as planned");
    while (plan.ending === "loop");
    return digest;
  },
});

function pay(plan: Plan): bigint {
  const from = purses.get(plan.from) ?? fail("no such purse");
  const share = from.coins / 3n;
  purses.update({ ...from, coins: from.coins - share });

  const to = purses.get(plan.to) ?? fail("no such purse");
  purses.update({ id: to.id, shelf: plan.shelf, coins: to.coins + share });
  return share;
}

function toggleCharm({ slot, from }: Plan): bigint {
  const charm = charms.by.slot.get(slot);
  if (charm) charms.delete(charm.id);
  return (charm ?? charms.insert({ slot, purse: from })).id;
}

function setAlarm(tx: Tx, { alarm }: Plan): bigint {
  if (!alarm) return 0n;
  const every = alarm.rings > 1n ? ALARM_PERIOD : null;
  return alarms.insert({ due: tx.time + alarm.after, every, rings_left: alarm.rings }).id;
}

export const ring = timer(alarms, (tx, alarm) => {
  testify(tx, KINDS.ring, alarm.id, alarm.due);
  ensure(alarm.rings_left > 0n, "a dud");

  const next = alarms.get(alarm.id);
  if (!next) return;
  next.rings_left -= 1n;
  if (next.rings_left === 0n) alarms.delete(next.id);
  else alarms.update(next);
});

export const arrive = onConnect((tx) => {
  visitors.upsert({ who: tx.caller });
  testify(tx, KINDS.arrive, 0n, 0n);
});

export const leave = onDisconnect((tx) => {
  visitors.delete(tx.caller);
  testify(tx, KINDS.leave, 0n, 0n);
});

export const forget = reducer({
  args: { through: t.u64 },
  owner: true,
  budgetUs: 5000,
  run(_tx, { through }) {
    for (const deed of deeds.by.key.range({ lte: through }).toArray(FORGOTTEN_AT_ONCE))
      deeds.delete(deed.number);
  },
});

/** Adds this transaction to the chain, and returns the new digest. */
function testify(tx: Tx, kind: bigint, tag: bigint, seen: bigint): bigint {
  const { position, time, caller: who } = tx;
  const roll = new DataView(tx.randomBytes(8).buffer).getBigUint64(0);
  const context = mix(position, time, BigInt(`0x${who.slice(16)}`), roll);
  const digest = mix((heads.get(0n) ?? fail("no head")).digest, context, kind, tag, seen);

  const deed = deeds.insert({ position, time, kind, who, tag, seen, roll, digest });
  heads.update({ id: 0n, count: deed.number, digest });
  return digest;
}
