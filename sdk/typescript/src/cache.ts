// The client's copy of the rows in its view, and writing what a node sends into it.
//
// Each query keeps its own copy of a row that it shares with another. Part-way through a delta the
// two may be at different positions, and a patch only means something against its own query's copy.
// They agree again when the delta ends, and only then is the row that readers see replaced.

import { malformed } from "./errors.js";
import { RowSet } from "./rows.js";
import { Reader } from "./wire/bytes.js";
import type { ColumnSource } from "./wire/messages.js";
import type { Schema, TableSchema } from "./wire/schema.js";
import { type Fields, isSame, packKey, unpack, unpackFields } from "./wire/values.js";

/** One live query's rows, by key. */
interface Source {
  table: TableSchema;
  rows: Map<string, Fields>;
  shown: RowSet;
}

/** One row's net change, or an event. */
interface Note {
  shown: RowSet;
  /** Events have none. */
  key?: string;
  before?: Fields | undefined;
  after?: Fields | undefined;
}

const [PUT, PATCH, REMOVE] = [0, 1, 2];

export class Cache {
  /** The schema that the rows follow. */
  schema: Schema = { tables: [], reducers: [] };
  readonly #tables = new Map<string, RowSet>();
  readonly #sources = new Map<number, Source>();
  #notes: Note[] = [];

  /** The rows of a table, whether or not it exists yet. */
  table(name: string): RowSet {
    const table = this.#tables.get(name) ?? new RowSet(name);
    this.#tables.set(name, table);
    return table;
  }

  /**
   * Drops the rows of the `dropped` queries, starts the `added` ones and applies `delta`, as one
   * update. A query that is both starts empty, so a reload shows only as what differs.
   */
  update(dropped: number[], added: [query: number, table: number][], delta: Uint8Array): void {
    for (const query of dropped) this.#drop(query);
    for (const [query, table] of added) this.#add(query, table);

    for (const reader = new Reader(delta); reader.remaining > 0;) {
      const source = this.#sources.get(reader.uint());
      if (!source) throw malformed("a delta names a query that is not in the view");
      const operations = new Reader(reader.bytes());
      while (operations.remaining > 0) this.#apply(source, operations);
    }
    this.#notes.forEach(settle);
  }

  /** Moves every query's rows to a new schema. */
  carryOver(schema: Schema, kept: ColumnSource[][]): void {
    this.schema = schema;
    for (const [query, { table: old }] of this.#sources) {
      const id = schema.tables.findIndex(({ name }) => name === old.name);
      const source = this.#add(query, id);
      if (!kept[id]?.length) continue;
      for (const [key, row] of source.rows) {
        this.#write(source, key, convert(row, old, source.table, kept[id]));
      }
    }
    this.#notes.forEach(settle);
  }

  /** Calls back for what the latest update did. */
  announce(): void {
    for (const { shown, key, before, after } of this.#notes.splice(0)) {
      if (before === after) continue;
      if (before && after) shown.updated.emit(after, before);
      else if (before) shown.deleted.emit(before);
      else if (after) (key === undefined ? shown.happened : shown.inserted).emit(after);
    }
  }

  #drop(query: number): void {
    const source = this.#sources.get(query);
    if (!source) return;
    for (const key of source.rows.keys()) this.#write(source, key, undefined);
    this.#sources.delete(query);
  }

  #add(query: number, id: number): Source {
    const table = this.schema.tables[id];
    if (!table) throw malformed("a query reads a table that the schema lacks");
    const shown = this.table(table.name);
    shown.checkFit(table.columns);
    const source = { table, shown, rows: this.#sources.get(query)?.rows ?? new Map() };
    this.#sources.set(query, source);
    return source;
  }

  #apply(source: Source, operations: Reader): void {
    const head = operations.uint();
    const [kind, bytes] = [head % 4, operations.take(Math.floor(head / 4))];
    if (kind === REMOVE) return this.#write(source, keyText(bytes), undefined);
    if (kind === PATCH) return this.#patch(source, keyText(bytes), operations);

    const { columns, indexes } = source.table;
    const row = unpackFields(new Reader(bytes), columns);
    if (kind === PUT) this.#write(source, keyText(packKey(indexes[0]?.columns ?? [], row)), row);
    else this.#notes.push({ shown: source.shown, after: row });
  }

  #patch(source: Source, key: string, operations: Reader): void {
    const old = source.rows.get(key);
    if (!old) throw malformed("a patch names a row that its query does not have");

    const row = { ...old };
    let mask = operations.bigUint();
    const values = new Reader(operations.bytes());
    for (const { name, type } of source.table.columns) {
      if (mask & 1n) row[name] = unpack(values, type);
      mask >>= 1n;
    }
    this.#write(source, key, row);
  }

  #write({ rows, shown }: Source, key: string, row: Fields | undefined): void {
    const holders = shown.holders.get(key) ?? new Set();
    shown.holders.set(key, holders);
    if (row) {
      rows.set(key, row);
      holders.add(rows);
    } else {
      rows.delete(key);
      holders.delete(rows);
    }
    if (!shown.touched.has(key)) this.#notes.push({ shown, key });
    shown.touched.add(key);
  }
}

/** Shows what a touched row has become. One that is as it was stays the same object. */
function settle(note: Note): void {
  const { shown, key } = note;
  if (key === undefined) return;
  const [holder] = shown.holders.get(key) ?? [];
  if (!holder) shown.holders.delete(key);
  shown.touched.delete(key);

  const row = holder?.get(key);
  note.before = shown.rows.get(key);
  note.after = isSame(note.before, row) ? note.before : row;
  if (note.after !== note.before) shown.replace(key, note.after);
}

function convert(
  row: Fields,
  old: TableSchema,
  table: TableSchema,
  sources: ColumnSource[],
): Fields {
  const converted: Fields = {};
  table.columns.forEach(({ name, type }, place) => {
    const source = sources[place] ?? -1;
    converted[name] =
      typeof source === "number"
        ? row[old.columns[source]?.name ?? ""]
        : unpack(new Reader(source), type);
  });
  return converted;
}

function keyText(key: Uint8Array): string {
  return String.fromCharCode(...key);
}
