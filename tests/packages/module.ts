// The bank, with an event for the hooks to hear.

import { event, reducer, t } from "@reprise/module";

export * from "./bank.js";

export const chat = event("chat", { columns: { text: t.string }, public: true });

export const say = reducer({
  args: { text: t.string },
  run(_tx, { text }) {
    chat.emit({ text });
  },
});
