// One table's rows as the game sees them: each once, as of one position, with indexes and callbacks.

import { badArguments, mention, RepriseError } from "./errors.js";
import { valueText } from "./matching.js";
import { Signal } from "./signal.js";
import { becomesBigint, canRead, type Narrower, narrower, parse } from "./wire/evolution.js";
import { describe, type Field, type Schema, type TableSchema, type Type } from "./wire/schema.js";
import { type Fields, fieldOf, isRecord, isSame } from "./wire/values.js";

/** A column, with its type in the bindings. A game cannot ask by fields that it does not know. */
type IndexedColumn = Field & { known: Type };

/** The rows by their values in some columns. */
class Index {
  readonly #columns: IndexedColumn[];
  /** Each holds its rows by their keys, since in a sample one object may move, or be in two places. */
  readonly #groups = new Map<string, Map<string, Fields>>();

  constructor(columns: IndexedColumn[], rows: Map<string, Fields>) {
    this.#columns = columns;
    for (const [key, row] of rows) this.add(key, row);
  }

  get(values: Fields): Iterable<Fields> {
    return this.#groups.get(this.#text(values))?.values() ?? [];
  }

  add(key: string, row: Fields): void {
    const text = this.#text(row);
    this.#groups.set(text, (this.#groups.get(text) ?? new Map<string, Fields>()).set(key, row));
  }

  delete(key: string, row: Fields): void {
    const text = this.#text(row);
    const group = this.#groups.get(text);
    if (group?.delete(key) && group.size === 0) this.#groups.delete(text);
  }

  #text(values: Fields): string {
    return this.#columns
      .map(({ name, type, known }) => valueText(type, values[name], name, known))
      .join();
  }
}

/** One row's net change, or an event. */
export interface Note {
  shown: RowSet;
  /** Events have none. */
  key?: string;
  before?: Fields | undefined;
  after?: Fields | undefined;
}

/** Calls back for each of these. */
export function announce(notes: Note[]): void {
  for (const { shown, key, before, after } of notes) {
    if (before === after) continue;
    if (before && after) shown.updated.emit(after, before);
    else if (before) shown.deleted.emit(before);
    else if (after) (key === undefined ? shown.happened : shown.inserted).emit(after);
  }
}

export class RowSet {
  readonly name: string;
  /** By key. */
  readonly rows = new Map<string, Fields>();
  /** The rows of each query that has the key. */
  readonly holders = new Map<string, Set<Map<string, Fields>>>();
  /** The keys that the update in progress has written to. */
  readonly touched = new Set<string>();
  /** Each column's type, as the bindings know it. */
  expected: Record<string, string> = {};
  /** The columns of the primary key, as the bindings know it. */
  expectedKey: string[] | undefined;
  /** For the result of a query that has `EVERY`, when its rows were last known to be so. */
  sampledAt: number | undefined;

  readonly inserted = new Signal<[row: Fields]>();
  readonly updated = new Signal<[row: Fields, before: Fields]>();
  readonly deleted = new Signal<[row: Fields]>();
  readonly happened = new Signal<[event: Fields]>();
  /** Each is built when it is first used, and kept up from then on. */
  readonly #indexes = new Map<string, Index>();

  readonly #predict: (rows: RowSet) => RowSet;
  #schema: TableSchema | undefined;

  constructor(name: string, predict = (rows: RowSet) => rows) {
    this.name = name;
    this.#predict = predict;
  }

  /** The same rows, as the client's unsettled calls are expected to leave them. */
  get predicted(): RowSet {
    return this.#predict(this);
  }

  /** What the rows follow, if the world has such a table or the view has such a query. */
  get schema(): TableSchema | undefined {
    return this.#schema;
  }

  set schema(schema: TableSchema | undefined) {
    if (!isSame(schema?.columns, this.#schema?.columns)) this.#indexes.clear();
    this.#schema = schema;
  }

  /** Throws unless rows with these columns have all that the bindings promise. Returns what they must go through first. */
  checkFit(columns: Field[], isUsed = (_column: string) => true): Narrower | undefined {
    const grown: Field[] = [];
    for (const [name, expected] of Object.entries(this.expected)) {
      if (!isUsed(name)) continue;
      const column = columns.find((it) => it.name === name);
      const found = column ? describe(column.type) : "gone";
      if (found === expected) continue;
      if (!column || !canRead(expected, column.type)) {
        throw outdated(`${this.name}.${name}`, expected, found);
      }
      grown.push({ name, type: parse(expected) });
    }
    const known = { kind: "struct", fields: grown } as const;
    return narrower(known, { kind: "struct", fields: columns }, this.name);
  }

  /** Throws if a migration function takes a row that the bindings can read, and changes the type of a column that is used. */
  checkConversion({ tables, reducers }: Schema, isUsed = (_column: string) => true): void {
    const known = Object.entries(this.expected);
    const live = tables.find((it) => it.name === this.name)?.columns ?? [];
    const isRetyped = (name: string, type: string) =>
      live.some((it) => it.name === name && describe(it.type) !== type);
    for (const { trigger, parameters } of reducers) {
      const [row] = parameters;
      if (trigger !== "migration" || row?.name !== this.name || !("fields" in row.type)) continue;
      const { fields } = row.type;
      const isTaken = ([name, type]: [string, string]) =>
        fields.some(
          (it) => it.name === name && (describe(it.type) === type || canRead(type, it.type)),
        );
      const retyped = fields.filter((it) => isRetyped(it.name, describe(it.type)));
      const converted = known.find(
        ([name, type]) =>
          isUsed(name) && isRetyped(name, type) && retyped.some((it) => it.name === name),
      );
      if (converted && known.every(isTaken))
        throw outdated(`${this.name}.${converted[0]}`, converted[1], "converted by a migration");
    }
  }

  /** Throws if a column that is selected now gives a `bigint` where the bindings have a `number`. */
  checkWidening(columns: Field[], isSelected: (column: string) => boolean): void {
    for (const { name, type } of columns) {
      const known = fieldOf(this.expected, name);
      if (typeof known === "string" && isSelected(name) && becomesBigint(parse(known), type)) {
        throw outdated(`${this.name}.${name}`, known, describe(type));
      }
    }
  }

  /** Throws unless the bindings' key is the one that tells these rows apart. */
  checkKey(key: Field[]): void {
    if (!this.expectedKey) return;
    const words = (names: string[]) => `keyed by (${names.join(", ")})`;
    const [expected, found] = [words(this.expectedKey), words(key.map(({ name }) => name))];
    if (found !== expected) throw outdated(this.name, expected, found);
  }

  /** The rows that have these values. */
  matching(values: Fields): Iterable<Fields> {
    if (!this.#schema) return [];
    if (!isRecord(values)) {
      throw badArguments(`rows are found by an object of their values, not ${mention(values)}`);
    }
    const { columns } = this.#schema;
    const find = (name: string) => {
      const column = columns.find((it) => it.name === name);
      if (!column) throw badArguments(`\`${this.name}\` has no column ${mention(name)}`);
      const known = fieldOf(this.expected, name);
      return { ...column, known: typeof known === "string" ? parse(known) : column.type };
    };
    const names = Object.keys(values);
    const index = this.#indexes.get(names.join()) ?? new Index(names.map(find), this.rows);
    this.#indexes.set(names.join(), index);
    return index.get(values);
  }

  replace(key: string, row: Fields | undefined): void {
    const old = this.rows.get(key);
    for (const index of this.#indexes.values()) {
      if (old) index.delete(key, old);
      if (row) index.add(key, row);
    }
    if (row) this.rows.set(key, row);
    else this.rows.delete(key);
  }
}

export function outdated(name: string, expected: string, found: string): RepriseError {
  const message = `\`${name}\` was ${expected} when this client was built, and is now ${found}`;
  return new RepriseError("outdated_client", `${message}: run \`reprise generate\` again`);
}
