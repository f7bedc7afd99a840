// Lanternfall in several worlds, in TypeScript. Its regions trade with those that run `../../src`.

export * from "../../../lanternfall/typescript/src/index.js";
export * from "./ferry.js";
export * from "./shop.js";
