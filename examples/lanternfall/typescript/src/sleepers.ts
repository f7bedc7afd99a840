// Players who are away, with their packs and their land: the bulk of an old world.
//
// They are made from a seed, so that large worlds can be tested. A real game has no need of this file.
// The rows are as large as the Rust module's, but their random bytes come from a cheaper generator.

import { ensure, milliseconds, reducer, t, timer, type Tx } from "@reprise/module";
import { items, ONLY_ROW, players, terrain, weather } from "./tables.js";

/** Sleepers' rows have this id or a higher one. */
export const FIRST_SLEEPER_ID = 1n << 40n;
/** The sleepers that one call has the budget for. */
const MAX_SLEEPERS_PER_CALL = 20;

const ITEMS_EACH = 4;
const PLOTS_EACH = 5;
/** These bring each row to 200 bytes. */
const TEXT_BYTES = 170;
const PLOT_BYTES = 186;
/** Only this much of each is random, so that it compresses about as well as real data. */
const RANDOM_WORDS = 20;

const WEATHER_EVERY = milliseconds(50);
const AGED_EACH_TIME = 20;

const decoder = new TextDecoder();

/** Xorshift32. Unlike `tx.random`, it gives the same world for the same seed. */
class Noise {
  constructor(private state: number) {}

  /** Random ASCII, and then dots. */
  bytes(length: number): Uint8Array {
    const bytes = new Uint8Array(length).fill(".".charCodeAt(0));
    const words = new Int32Array(bytes.buffer, 0, RANDOM_WORDS);
    let bits = this.state;
    for (let place = 0; place < RANDOM_WORDS; place++) {
      bits ^= bits << 13;
      bits ^= bits >>> 17;
      bits ^= bits << 5;
      words[place] = (bits & 0x3f3f3f3f) + 0x30303030;
    }
    this.state = bits;
    return bytes;
  }

  text(): string {
    return decoder.decode(this.bytes(TEXT_BYTES));
  }
}

/** Adds `count` sleepers, numbered from `first`. */
export const load_sleepers = reducer({
  args: { first: t.u64, count: t.u32, seed: t.u64 },
  owner: true,
  budgetUs: 10_000,
  run(tx, { first, count, seed }) {
    ensure(
      1 <= count && count <= MAX_SLEEPERS_PER_CALL,
      `load 1 to ${MAX_SLEEPERS_PER_CALL} sleepers in a call`,
    );
    const end = first + BigInt(count);
    for (let number = first; number < end; number++) loadSleeper(number, seed);

    const row = weather.get(ONLY_ROW) ?? {
      id: ONLY_ROW,
      due: tx.time + WEATHER_EVERY,
      every: WEATHER_EVERY,
      sleepers: 0n,
    };
    if (row.sleepers < end) row.sleepers = end;
    weather.upsert(row);
  },
});

function loadSleeper(number: bigint, seed: bigint): void {
  // As scattered as real identities are, so that sleepers lie among the living in every index.
  const scattered = BigInt.asUintN(64, (seed + number) * 0x9e3779b97f4a7c15n);
  const identity = ((scattered << 64n) | number).toString(16).padStart(32, "0");
  const noise = new Noise(Number(scattered >> 32n) | 1);

  players.insert({ id: idOf(number, 1, 0), identity, days_away: 0, story: noise.text() });
  for (let place = 0; place < ITEMS_EACH; place++) {
    const id = idOf(number, ITEMS_EACH, place);
    items.insert({ id, owner: identity, brightness: 1, engraving: noise.text() });
  }
  for (let place = 0; place < PLOTS_EACH; place++) {
    terrain.insert({
      id: idOf(number, PLOTS_EACH, place),
      growth: 0,
      tiles: noise.bytes(PLOT_BYTES),
    });
  }
}

/** Time passes for a few sleepers. */
export const age = timer(weather, (tx, { sleepers }) => {
  for (let aged = 0; aged < AGED_EACH_TIME; aged++)
    ageSleeper(tx, BigInt(tx.randomInt(0, Number(sleepers))));
});

function ageSleeper(tx: Tx, number: bigint): void {
  const player = players.get(idOf(number, 1, 0));
  const item = items.get(idOf(number, ITEMS_EACH, tx.randomInt(0, ITEMS_EACH)));
  const plot = terrain.get(idOf(number, PLOTS_EACH, tx.randomInt(0, PLOTS_EACH)));
  // Sleepers can be loaded in any order, so this one may not be here yet.
  if (!player || !item || !plot) return;

  player.days_away += 1;
  item.brightness = tx.randomInt(1, 1000);
  plot.growth += 1;
  players.update(player);
  items.update(item);
  terrain.update(plot);
}

/** The id of one of a sleeper's rows, in a table where every sleeper has `each`. */
function idOf(number: bigint, each: number, place: number): bigint {
  return FIRST_SLEEPER_ID + number * BigInt(each) + BigInt(place);
}
