// The bank, with an event for the hooks to hear, and a reducer for them to predict.

import { event, reducer, t, table } from "@reprise/module";

export * from "./bank.js";

export const chat = event("chat", { columns: { text: t.string }, public: true });

const cheers = table("cheer", { columns: { id: t.u8, count: t.u32 }, key: "id", public: true });

export const cheer = reducer({
  predict: true,
  run: () => cheers.upsert({ id: 0, count: (cheers.get(0)?.count ?? 0) + 1 }),
});

export const say = reducer({
  args: { text: t.string },
  run(_tx, { text }) {
    chat.emit({ text });
  },
});
