// Coming, going, walking, resting and talking.

import {
  ensure,
  fail,
  type Identity,
  type Infer,
  onDisconnect,
  reducer,
  t,
  timer,
  type Tx,
} from "@reprise/module";
import { distance, tile } from "./map.js";
import {
  avatars,
  chat,
  currentRules,
  locations,
  players,
  purses,
  record,
  rests,
  vitals,
} from "./tables.js";

const STARTING_GOLD = 1000n;
/** What a newcomer has, and the most that resting gives. */
const MAX_STAMINA = 100;
const STAMINA_PER_REST = 10;
const MAX_NAME_BYTES = 32;
const MAX_CHAT_BYTES = 200;

const encoder = new TextEncoder();

/** Puts the caller on the map, and returns their id. Only a newcomer's name is kept. */
export const enter = reducer({
  args: { name: t.string, x: t.u32, y: t.u32 },
  returns: t.u64,
  run(tx, { name, x, y }) {
    ensure(fits(name, MAX_NAME_BYTES), "bad name");
    const { chunk } = tile(x, y);
    const id = players.by.identity.get(tx.caller)?.id ?? welcome(tx, name, x, y);

    ensure(!locations.get(id), "already here");
    locations.insert({ id, chunk, x, y });

    const every = currentRules().rest_every;
    rests.insert({ owner: tx.caller, due: tx.time + every, every });
    return id;
  },
});

function welcome(tx: Tx, name: string, x: number, y: number): bigint {
  console.log(`${name} has come to Lanternfall, at ${x}, ${y}`);
  return register(tx.caller, name, STARTING_GOLD);
}

/** Makes the rows of a new player, and returns their id. */
export function register(owner: Identity, name: string, gold: bigint): bigint {
  const id = record((totals) => {
    totals.players += 1n;
    totals.gold_minted += gold;
  }).players;

  players.insert({ id, identity: owner, days_away: 0, story: "" });
  avatars.insert({ id, name, crafted: 0 });
  vitals.insert({ owner, stamina: MAX_STAMINA });
  purses.insert({ owner, gold, ore: 0n });
  return id;
}

/** Takes a player off the map. What they own waits for them, and their offers stand. */
export const leave = onDisconnect((tx) => {
  const player = players.by.identity.get(tx.caller);
  if (!player) return;
  locations.delete(player.id);
  rests.delete(tx.caller);
});

/** Walks to a tile nearby. */
export const move_to = reducer({
  args: { x: t.u32, y: t.u32 },
  predict: true,
  run(tx, { x, y }) {
    const here = whereabouts(tx);
    ensure(distance(here, x, y) <= currentRules().max_step, "too far");

    const { chunk, stamina } = tile(x, y);
    locations.update({ id: here.id, chunk, x, y });
    spendStamina(tx, stamina);
  },
});

/** Speaks to everyone who is watching the caller's chunk. */
export const say = reducer({
  args: { text: t.string },
  predict: true,
  run(tx, { text }) {
    const here = whereabouts(tx);
    ensure(fits(text, MAX_CHAT_BYTES), "bad message");

    chat.emit({ chunk: here.chunk, speaker: here.id, text });
    spendStamina(tx, 1);
  },
});

/** Gives some stamina back. */
export const recover = timer(rests, (_tx, { owner }) => {
  const rested = vitals.get(owner) ?? fail("no such player");
  rested.stamina = Math.min(MAX_STAMINA, rested.stamina + STAMINA_PER_REST);
  vitals.update(rested);
});

/** Where the caller stands. Every action starts with this. */
export function whereabouts(tx: Tx): Infer<typeof locations> {
  const player = players.by.identity.get(tx.caller);
  return (player && locations.get(player.id)) ?? fail("not in the world");
}

/** Every action ends with this, which bounds how fast anyone can act. */
export function spendStamina(tx: Tx, cost: number): void {
  const own = vitals.get(tx.caller) ?? fail("no such player");
  ensure(own.stamina >= cost, "too tired");
  own.stamina -= cost;
  vitals.update(own);
}

function fits(text: string, maxBytes: number): boolean {
  return text !== "" && encoder.encode(text).length <= maxBytes;
}
