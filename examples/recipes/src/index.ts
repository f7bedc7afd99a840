// The module's half of docs/guide/recipes.md. Each file stands alone.

export * from "./market.js";
export * from "./matchmaking.js";
export * from "./movement.js";
export * from "./queue.js";
export * from "./ranks.js";
