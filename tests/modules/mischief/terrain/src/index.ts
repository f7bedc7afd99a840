// A game whose rows take no room in the log, and need not compress.

import { reducer, t, table } from "@reprise/module";

export const chunks = table("chunk", { columns: { id: t.u32, cells: t.bytes }, key: "id" });

export const shape = reducer({
  args: { id: t.u32 },
  budgetUs: 10_000,
  run(_, { id }) {
    const cells = new Uint32Array(5000);
    for (let at = 0; at < cells.length; at++) cells[at] = Math.random() * 2 ** 32;
    chunks.upsert({ id, cells: new Uint8Array(cells.buffer) });
  },
});

export const erase = reducer({ args: { id: t.u32 }, run: (_, { id }) => void chunks.delete(id) });

/** Ten blank chunks, which compress to nothing until they are shaped. */
export const lay_out = reducer({
  args: { first: t.u32 },
  budgetUs: 10_000,
  run(_, { first }) {
    const cells = new Uint8Array(20_000);
    for (let id = first; id < first + 10; id++) chunks.upsert({ id, cells });
  },
});

export const chat = reducer({ args: { text: t.string }, budgetUs: 10_000, run() {} });
