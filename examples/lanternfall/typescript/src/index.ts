// Lanternfall in TypeScript. It has the schema and the rules of `../../src`, so the same page and the
// same simulated players can play it. Reducers keep the names that those know them by.

export * from "./admin.js";
export * from "./audit.js";
export * from "./crafting.js";
export * from "./map.js";
export * from "./market.js";
export * from "./mining.js";
export * from "./players.js";
export * from "./sleepers.js";
export * from "./tables.js";
