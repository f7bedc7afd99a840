// The words for a script's mistakes, and for the values that it logs.

import type { Kind, Type } from "./types.js";

/** How deeply `show` looks into a value, and how many of its items it shows. */
const SHOWN_DEPTH = 3;
const SHOWN_ITEMS = 20;
/** How many lines of source a panic names. */
const SHOWN_PLACES = 4;

const SMALL = (least: number, most: number) => `a whole number from ${least} to ${most}`;
const UNSIGNED = "a bigint from 0 to 2n ** 64n - 1n";
const SIGNED = "a bigint from -(2n ** 63n) to 2n ** 63n - 1n";

const EXPECTED: Record<Kind, string> = {
  bool: "true or false",
  u8: SMALL(0, 255),
  u16: SMALL(0, 65_535),
  u32: SMALL(0, 2 ** 32 - 1),
  u64: UNSIGNED,
  i8: SMALL(-128, 127),
  i16: SMALL(-32_768, 32_767),
  i32: SMALL(-(2 ** 31), 2 ** 31 - 1),
  i64: SIGNED,
  f32: "a number that fits in 32 bits",
  f64: "a number",
  string: "a string with no half of a surrogate pair",
  bytes: "a Uint8Array",
  identity: "32 lower-case hexadecimal digits",
  timestamp: SIGNED,
  duration: UNSIGNED,
  option: "a value or null",
  list: "an array",
  struct: "an object with",
  enum: "one of",
  union: "an object whose `tag` is one of",
};

/** What to do instead, for globals that other hosts have. */
const ADVICE: [names: string[], advice: string][] = [
  [["setTimeout", "setInterval", "setImmediate"], "use a table with a `due` column, and a `timer`"],
  [["fetch", "WebSocket", "XMLHttpRequest"], "a reducer cannot reach the network"],
  [
    ["process", "require", "Buffer", "window", "document"],
    "a module runs in neither Node nor a browser",
  ],
  [["crypto"], "use `tx.randomBytes`"],
];

/** A value as `console.log` shows it. */
export function show(value: unknown, depth = SHOWN_DEPTH): string {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return `[function ${value.name}]`;
  if (typeof value !== "object" || value === null) return String(value);
  if (value instanceof Error || value instanceof RegExp) return String(value);
  if (value instanceof Date) return String(value.toJSON());

  const isList = [Array, Uint8Array, Set, Map].some((it) => value instanceof it);
  const items: string[] = [];
  for (const item of isList ? (value as Iterable<unknown>) : Object.keys(value)) {
    if (depth === 0 || items.length === SHOWN_ITEMS) {
      items.push("...");
      break;
    }
    const part = isList ? item : (value as Record<string, unknown>)[item as string];
    items.push((isList ? "" : `${item}: `) + show(part, depth - 1));
  }
  return isList ? `[${items.join(", ")}]` : items.length > 0 ? `{ ${items.join(", ")} }` : "{}";
}

/** Throws the error for a value that does not fit its type. */
export function misfit(name: string, path: (string | number)[], type: Type, value: unknown): never {
  const steps = path.reverse().map((step) => (typeof step === "number" ? `[${step}]` : `.${step}`));
  const isWrongType = type.kind === "string" && typeof value !== "string";
  const expected = isWrongType
    ? "a string"
    : `${EXPECTED[type.kind]} ${type.names.join(", ")}`.trim();
  const shown = show(typeof value === "string" ? value.slice(0, 80) : value, 1);
  const message = `\`${name}${steps.join("")}\` must be ${expected}, not ${shown}`;
  const isNumber = typeof value === "number" || typeof value === "bigint";
  throw isNumber ? new RangeError(message) : new TypeError(message);
}

/** The places in a stack trace, innermost first. Frames of the engine and the SDK have none. */
function placesIn(trace: unknown): string[] {
  const places = new Set<string>();
  for (const line of typeof trace === "string" ? trace.split("\n") : []) {
    const place = line.slice(line.indexOf(" (") + 2, -1);
    if (line.endsWith(")") && place.includes(":")) places.add(place);
  }
  // However deep in a library the trouble is, the author's own line matters most.
  const own = (place: string, depth: number) => depth === 0 || !place.includes("node_modules/");
  return [...places].filter(own).slice(0, SHOWN_PLACES);
}

/** The message of the panic for something that was thrown. `trace` is where that happened. */
export function explain(thrown: unknown, trace: unknown): string {
  const isError = thrown instanceof Error;
  let text = isError ? String(thrown) : `the script threw ${show(thrown)}`;
  if (thrown instanceof ReferenceError) {
    const name = thrown.message.split(" ")[0] ?? "";
    const found = ADVICE.find(([names]) => names.includes(name));
    if (found) text += `; ${found[1]}`;
  }
  const places = placesIn((isError && thrown.stack) || trace);
  return places.length > 0 ? `${text}, at ${places.join(", from ")}` : text;
}
