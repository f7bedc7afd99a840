// The globals that a module has beside the language's own. This file runs before any of the script.

import { engine } from "./engine.js";
import { explain, misfit, show } from "./messages.js";
import { WriteError } from "./refusals.js";
import type { Declared, TableDeclaration } from "./registry.js";
import { TextDecoder, TextEncoder } from "./text.js";

function logger(level: number): (...values: unknown[]) => void {
  return (...values) => {
    const parts = values.map((value) => (typeof value === "string" ? value : show(value)));
    engine.log(level, parts.join(" "));
  };
}

function refuseWrite(
  { declaration }: Declared<TableDeclaration>,
  index: number | undefined,
): Error {
  return new WriteError(declaration.name, declaration.indexes[index ?? -1]?.name);
}

/** QuickJS has these methods, but would pass over their locale and options. Each takes so many other arguments. */
const LOCALE_METHODS: [prototype: object, names: string[], others: number][] = [
  [Date.prototype, ["toLocaleString", "toLocaleDateString", "toLocaleTimeString"], 0],
  [Number.prototype, ["toLocaleString"], 0],
  [BigInt.prototype, ["toLocaleString"], 0],
  [Array.prototype, ["toLocaleString"], 0],
  [String.prototype, ["toLocaleLowerCase", "toLocaleUpperCase"], 0],
  [String.prototype, ["localeCompare"], 1],
];

function refuseLocales(prototype: object, name: string, others: number): void {
  const plain = Reflect.get(prototype, name);
  function value(this: unknown, ...given: unknown[]): unknown {
    if (given[others] !== undefined || given[others + 1] !== undefined) {
      throw new RangeError(`a module has no \`Intl\`, so \`${name}\` takes no locale or options`);
    }
    return Reflect.apply(plain, this, given);
  }
  Object.defineProperty(prototype, name, { value, writable: true, configurable: true });
}

for (const [prototype, names, others] of LOCALE_METHODS) {
  for (const name of names) refuseLocales(prototype, name, others);
}

const [debug, info, warn, error] = [0, 1, 2, 3].map(logger);
const console = { debug, log: info, info, warn, error };
Object.assign(globalThis, { console, TextEncoder, TextDecoder });

// Libraries add frames of their own between the throw and the author's line.
Object.assign(Error, { stackTraceLimit: 24 });
engine.setHandlers(explain, misfit, refuseWrite);
