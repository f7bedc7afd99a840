// What the engine offers the SDK. `engine/exports.c` defines it.

import type { Type } from "./types.js";

type Method = (...values: never[]) => unknown;

export interface Engine {
  tx: object;
  /** Every table, index and range has these methods. */
  rangePrototype: Record<"get", Method>;
  Refusal: new (message: string) => Error;
  ensure(condition: unknown, message: string): void;
  fail(message: string): never;

  // These are called with a table as `this`.
  insert: Method;
  update: Method;
  upsert: Method;
  delete: Method;
  emit: Method;

  /** The next row's key and the row. A key has one byte in each character. */
  rowAfter(table: object, key: string): [string, unknown] | undefined;
  log(level: number, text: string): void;
  /** The `outside` import of `crates/types/src/abi.rs`. */
  outside(operation: number, argument: Uint8Array): string | null;
  encodeText(text: string): Uint8Array;
  decodeText(bytes: Uint8Array): string;
  pack(name: string, type: Type, value: unknown): Uint8Array;

  declareTable(name: string, row: Type, indexes: number[][], autoColumn: number): object;
  declareIndex(table: object, index: number): object;
  numberTable(table: object, id: number): void;
  declareReducer(
    name: string,
    run: Method,
    parameters: Type,
    result: Type,
    isMigration: boolean,
  ): void;
  setDescription(bytes: Uint8Array): void;
  setHandlers(
    /** The message of the panic for something that was thrown. */
    explain: (thrown: unknown, trace: unknown) => string,
    /** Throws for a value that does not fit its type. The path's innermost step is first. */
    misfit: (name: string, path: (string | number)[], type: Type, value: unknown) => never,
    /** The error for a write that clashed in an index, or else found no row. */
    refuseWrite: (table: never, index: number | undefined) => Error,
  ): void;
}

/** A test in Node imports a module for its declarations. There is no engine there, and none of its code can run. */
function standIn(): Engine {
  const absent = (): never => {
    throw new Error("tables exist only inside a world; call a reducer through a `TestWorld`");
  };
  class Refusal extends Error {}
  const fail = (message: string): never => {
    throw new Refusal(message);
  };
  const known: Partial<Engine> = {
    Refusal,
    fail,
    ensure: (condition, message) => (condition ? undefined : fail(message)),
    rangePrototype: { get: absent },
    declareTable: () => ({}),
    declareIndex: () => ({}),
  };
  return new Proxy(known as Engine, { get: (it, name: keyof Engine) => it[name] ?? absent });
}

export const engine: Engine = (globalThis as { __reprise?: Engine }).__reprise ?? standIn();
