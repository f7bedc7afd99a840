// A module that uses every part of the SDK, for the tests beside it.

export * from "./hooks.js";
export * from "./language.js";
export * from "./mistakes.js";
export * from "./outside.js";
export * from "./searches.js";
export * from "./timers.js";
export * from "./values.js";
