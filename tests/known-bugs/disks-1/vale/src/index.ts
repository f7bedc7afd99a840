import { reducer, t, table, timer } from "@reprise/module";

export const chunks = table("chunk", {
  columns: { id: t.u32, cells: t.bytes },
  key: "id",
  public: true,
});
export const notes = table("note", {
  columns: { id: t.u32, text: t.string },
  key: "id",
  public: true,
});
export const clocks = table("clock", {
  columns: { id: t.u32, due: t.timestamp, every: t.duration },
  key: "id",
  due: "due",
  every: "every",
});
export const beats = table("beat", {
  columns: { id: t.u32, last: t.timestamp, count: t.u32, gap_ms: t.u32 },
  key: "id",
  public: true,
});
export const crops = table("crop", {
  columns: { id: t.u32, due: t.timestamp },
  key: "id",
  due: "due",
});

export const chat = reducer({ args: { text: t.string }, budgetUs: 10_000, run() {} });
export const write = reducer({
  args: { id: t.u32, text: t.string },
  budgetUs: 10_000,
  run(_, it) {
    notes.upsert(it);
  },
});
export const lay_out = reducer({
  args: { first: t.u32 },
  budgetUs: 10_000,
  run(_, { first }) {
    const cells = new Uint8Array(20_000);
    for (let id = first; id < first + 10; id++) chunks.upsert({ id, cells });
  },
});
export const find_path = reducer({
  args: { mib: t.u32 },
  budgetUs: 10_000,
  run(_, { mib }) {
    new Uint8Array(mib << 20).fill(1, -1);
  },
});

export const repeat = reducer({
  args: { id: t.u32, ms: t.u32 },
  run(tx, { id, ms }) {
    clocks.insert({ id, due: tx.time, every: BigInt(ms) * 1000n });
  },
});
export const tick = timer(clocks, (tx, { id }) => {
  const { last, count, gap_ms } = beats.get(id) ?? { last: tx.time, count: 0, gap_ms: 0 };
  beats.upsert({
    id,
    last: tx.time,
    count: count + 1,
    gap_ms: Math.max(gap_ms, Number((tx.time - last) / 1000n)),
  });
});
export const sow = reducer({
  args: { first: t.u32, second: t.u32 },
  budgetUs: 10_000,
  run(_, { first, second }) {
    for (let id = first; id < first + 500; id++)
      crops.insert({ id, due: BigInt(second) * 1_000_000n });
  },
});
export const ripen = timer(crops, () => {
  for (let it = 0; it < 3000; it++);
});
