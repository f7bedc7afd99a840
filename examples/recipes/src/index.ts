// The module's half of docs/guide/recipes.md. Each file stands alone.

import { onDisconnect } from "@reprise/module";
import { stopSeeking } from "./matchmaking.js";
import { leaveQueue } from "./queue.js";

export * from "./market.js";
export * from "./matchmaking.js";
export * from "./movement.js";
export * from "./queue.js";
export * from "./ranks.js";

export const leave = onDisconnect((tx) => {
  leaveQueue(tx);
  stopSeeking(tx);
});
