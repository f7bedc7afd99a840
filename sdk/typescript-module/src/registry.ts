// What a script has declared. Tables and reducers add themselves as they are made.

import type { Type } from "./types.js";

export interface IndexDeclaration {
  name: string;
  /** Places in the table's columns. */
  columns: number[];
  isUnique: boolean;
}

/** A table or an event. A column is given by its place, which is -1 if the table has no such column. */
export interface TableDeclaration {
  name: string;
  row: Type;
  /** Whether it is public, or else its rule. */
  readers: boolean | string;
  /** The primary key first. Events have none. */
  indexes: IndexDeclaration[];
  auto: number;
  due: number;
  every: number;
  cursor: number;
  was: string | undefined;
}

/** In the order that a schema numbers them. */
export const TRIGGERS = [
  ...["anyone", "owner", "timer", "init", "connect", "disconnect"],
  ...["invariant", "migration", "upgrade", "background", "message", "outcome", "webhook"],
] as const;

export interface ReducerDeclaration {
  /** That of its export, once the whole script has been loaded. */
  name?: string;
  trigger: (typeof TRIGGERS)[number];
  run: (tx: never, values: never) => unknown;
  /** The struct that `run` takes. */
  args: Type;
  returns: Type;
  budgetUs: number | undefined;
  /** The table whose row a timer or a migration takes. */
  table: TableDeclaration | undefined;
  /** The old columns that a migration carries into its new row, so that dropping them destroys nothing. */
  consumes: readonly string[];
  predict: boolean;
  /** It was made where the reducer was, so that a problem that is found later can name that line. */
  origin: Error;
}

export interface Declared<Declaration> {
  /** For the SDK and its test kit. */
  readonly declaration: Declaration;
}

export const registry = {
  tables: [] as Declared<TableDeclaration>[],
  reducers: [] as Declared<ReducerDeclaration>[],
  errors: [] as [name: string, variants: [string, Type][]][],
  /** The types of its messages. They are encoded as the script is loaded, so that no call pays for it. */
  sentTypes: [] as Type[],
  /** Whether the whole script has been loaded. */
  isClosed: false,
  /** Whether this is the module for clients. */
  isPredicting: false,
};

/** Throws unless a declaration may be made now, and has only options that exist. */
export function checkDeclaration(what: string, options: unknown, known: string[]): void {
  if (registry.isClosed) throw new Error(`declare ${what} at the top of a file, not in a reducer`);
  const advice = `${what} takes an object with ${known.map((it) => `\`${it}\``).join(", ")}`;
  if (typeof options !== "object" || options === null) throw new TypeError(advice);
  const unknown = Object.keys(options).find((name) => !known.includes(name));
  if (unknown !== undefined) throw new TypeError(`there is no option \`${unknown}\`; ${advice}`);
}
