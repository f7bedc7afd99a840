// The chores of `../../src/lib.rs`, for comparing what the engine's work costs with how long it takes:
// `cargo run --release -p reprise-sandbox --example prices -- 100000 FILE`, where `reprise build` made FILE.
//
// A chore whose name ends in `_tenth` does a tenth of what Rust's does.

import { event, fail, reducer, t, table, type Tx } from "@reprise/module";

const parcels = table("parcel", {
  columns: { id: t.u32, shelf: t.u32, weight: t.u64 },
  key: "id",
  indexes: { shelf: "shelf" },
  public: true,
});
const knocks = event("knock", { columns: { id: t.u32 }, public: true });

/** Each chore is told how many parcels there are. */
function chore(work: (tx: Tx, count: number) => void) {
  return reducer({ args: { count: t.u32 }, run: (tx, { count }) => work(tx, count) });
}

/** Calls `visit` with numbers below `bound` that follow no pattern, and differ from one call to the next. */
function scatter(tx: Tx, count: number, bound: number, visit: (number: number) => void): void {
  let state = Number(tx.position);
  for (let made = 0; made < count; made++) {
    state = (Math.imul(state, 1_664_525) + 1_013_904_223) | 0;
    visit((state >>> 2) % bound);
  }
}

export const nothing = chore(() => {});

export const refuse = chore(() => {
  try {
    fail("no");
  } catch {
    return;
  }
});

export const transfer = chore((tx, count) =>
  scatter(tx, 2, count, (id) => {
    const found = parcels.get(id) ?? fail("no such parcel");
    found.weight += 1n;
    parcels.update(found);
  }),
);

export const count_up_tenth = chore(() => {
  for (let number = 0; number < 50_000; number++);
});

export const sort_tenth = chore((tx) => {
  const numbers: number[] = [];
  scatter(tx, 2000, 2 ** 30, (number) => numbers.push(number));
  numbers.sort((left, right) => left - right);
});

export const hash_map_tenth = chore((tx) => {
  const counts = new Map<number, number>();
  scatter(tx, 2000, 400, (key) => counts.set(key, (counts.get(key) ?? 0) + 1));
});

export const format_tenth = chore((tx) =>
  scatter(tx, 500, 2 ** 30, (it) => `parcel ${it} weighs ${String(it % 977).padStart(8)}`),
);

export const orbit_tenth = chore(() => {
  const moons = Array.from({ length: 99 }, (_, it) => ({ x: it + 1, y: 0, dx: 0, dy: 0.1 }));
  for (let step = 0; step < 50; step++) {
    for (const moon of moons) {
      const pull = -0.01 / Math.sqrt(moon.x * moon.x + moon.y * moon.y) ** 3;
      moon.x += moon.dx += moon.x * pull;
      moon.y += moon.dy += moon.y * pull;
    }
  }
});

export const json = chore(() =>
  JSON.parse(JSON.stringify(parcels.toArray(200).map((it) => [it.id]))),
);

export const match_text = chore(() =>
  "the quick brown fox ".repeat(200).replace(/[aeiou]\w/g, "-"),
);

export const grow_memory = chore(() => new Uint8Array(1 << 20));

export const emit_events = chore(() => {
  for (let id = 0; id < 5000; id++) knocks.emit({ id });
});

export const get_rows = chore((tx, count) => scatter(tx, 3000, count, (id) => parcels.get(id)));

export const scan_by_key = chore(() => {
  for (const parcel of parcels) if (parcel.id === 9999) break;
});

export const scan_briefly = chore((tx, count) =>
  scatter(tx, 1000, count, (shelf) =>
    parcels.by.shelf.range({ gte: shelf, lt: shelf + 2 }).toArray(),
  ),
);

export const move_rows = chore((tx, count) =>
  scatter(tx, 1000, count, (id) => parcels.update({ id, shelf: id, weight: 0n })),
);
