// The client's copy of the rows in its view, and writing what a node sends into it.
//
// Each query keeps its own copy of a row that it shares with another. Part-way through a delta the
// two may be at different positions, and a patch only means something against its own query's copy.
// They agree again when the delta ends, and only then is the row that readers see replaced.

import { malformed } from "./errors.js";
import { namesIn } from "./names.js";
import { announce, type Note, RowSet } from "./rows.js";
import { Reader, Writer } from "./wire/bytes.js";
import type { Narrower } from "./wire/evolution.js";
import type { ColumnSource } from "./wire/messages.js";
import { hashRows } from "./wire/rows-hash.js";
import { type Field, readFields, type Schema, type TableSchema, type Type } from "./wire/schema.js";
import {
  type Fields,
  isSame,
  keyOf,
  keyText,
  pack,
  setField,
  unpack,
  unpackFields,
} from "./wire/values.js";

/** One live query's rows, by key. */
interface Source {
  table: TableSchema;
  rows: Map<string, Fields>;
  sql: string;
  /** Where its rows are shown: in their table, or in its result if it names columns or totals. */
  shown: RowSet;
  hasOwnResult: boolean;
  /** Whether it has `EVERY`. A row's key is then its place. */
  isSampled?: boolean;
  /** Set if the table has a number that is wider than the bindings know. */
  narrow?: Narrower | undefined;
  /** For a query of whole rows, its result, once the game has asked for that. */
  result?: RowSet | undefined;
}

export type CachedQuery = Readonly<Pick<Source, "table" | "rows" | "sql">>;

/** The layer of predicted rows, as the cache knows it. */
export interface CacheObserver {
  rowChanged(
    rows: RowSet,
    key: string,
    before: Fields | undefined,
    after: Fields | undefined,
  ): void;
  predictedRows(rows: RowSet): RowSet;
}

/** A query to start, and the table that the node says it reads. */
export type Added = [query: number, table: number, sql: string];

const [PUT, PATCH, REMOVE, EVENT] = [0, 1, 2, 3];
/** Stands for the table of a query that has a result of its own. */
const OWN_RESULT = 65535;
/** The same for one that has `EVERY`. */
const SAMPLED = 65534;
const UNDESCRIBED: TableSchema = {
  name: "",
  kind: "rows",
  visibility: "public",
  columns: [],
  indexes: [],
};

export class Cache {
  observer: CacheObserver | undefined;
  #schema: Schema = { tables: [], reducers: [] };
  readonly #tables = new Map<string, RowSet>();
  /** The results that the game has asked for, by their queries. */
  readonly #results = new Map<string, RowSet>();
  readonly #sources = new Map<number, Source>();
  #notes: Note[] = [];

  /** The schema that the rows follow. */
  get schema(): Schema {
    return this.#schema;
  }

  set schema(schema: Schema) {
    this.#schema = schema;
    this.#tables.forEach((table) => this.#followSchema(table));
  }

  /** The rows of a table, whether or not it exists yet. */
  table(name: string): RowSet {
    const table = this.#tables.get(name) ?? this.#followSchema(this.#newRows(name));
    this.#tables.set(name, table);
    return table;
  }

  #newRows(name: string): RowSet {
    return new RowSet(name, (rows) => this.observer?.predictedRows(rows) ?? rows);
  }

  /** The queries of whole rows that feed a table or a result. */
  queriesOf(rows: RowSet): CachedQuery[] {
    const feeding: Source[] = [];
    for (const it of this.#sources.values()) {
      if (!it.hasOwnResult && (it.shown === rows || it.result === rows)) feeding.push(it);
    }
    return feeding;
  }

  #followSchema(table: RowSet): RowSet {
    table.schema = this.#schema.tables.find(({ name }) => name === table.name);
    return table;
  }

  /** The rows of one query, whether or not it is in the view yet. */
  result(sql: string): RowSet {
    const known = this.#results.get(sql);
    if (known) return known;
    const held = [...this.#sources.values()].find((source) => source.sql === sql);
    const result = held?.hasOwnResult ? held.shown : this.#newRows(sql);
    this.#results.set(sql, result);
    if (held && !held.hasOwnResult) {
      [held.result, result.schema, result.expected] = [result, held.table, held.shown.expected];
      for (const [key, row] of held.rows) {
        result.holders.set(key, new Set([held.rows]));
        result.replace(key, row);
      }
    }
    return result;
  }

  /**
   * Drops the rows of the `dropped` queries, starts the `added` ones and applies `delta`, as one
   * update. A query that is both starts empty, so a reload shows only as what differs.
   */
  update(dropped: number[], added: Added[], delta: Uint8Array): void {
    for (const query of dropped) this.#drop(query);
    for (const [query, table, sql] of added) {
      this.checkQuery(sql, this.#schema, table >= SAMPLED);
      if (table >= SAMPLED) this.#addResult(query, sql, table !== OWN_RESULT);
      else this.#add(query, table, sql);
    }

    for (const reader = new Reader(delta); reader.remaining > 0;) {
      const source = this.#sources.get(reader.uint());
      if (!source) throw malformed("a delta names a query that is not in the view");
      const operations = new Reader(reader.bytes());
      while (operations.remaining > 0) this.#apply(source, operations);
    }
    this.#settle();
  }

  /** Replaces the rows of a query that has `EVERY`, as one update. */
  resample(query: number, position: number, pieces: Uint8Array): void {
    const source = this.#sources.get(query);
    if (!source?.isSampled) throw malformed("a sample is of a query that has no rate");
    source.shown.sampledAt = position;
    const earlier = [...source.rows.values()];
    const rows: Fields[] = [];
    for (const reader = new Reader(pieces); reader.remaining > 0;) {
      const head = reader.uint();
      const size = Math.floor(head / 2);
      if (head % 2 === 0) {
        rows.push(unpackFields(new Reader(reader.take(size)), source.table.columns));
        continue;
      }
      const start = reader.uint();
      if (start + size > earlier.length) throw malformed("a sample names rows that are not there");
      rows.push(...earlier.slice(start, start + size));
    }
    for (let place = 0; place < Math.max(rows.length, earlier.length); place++) {
      if (rows[place] !== earlier[place]) this.#write(source, `${place}`, rows[place]);
    }
    this.#settle();
  }

  /**
   * Throws if a query names a table, and a column of it that the bindings could not read in a whole row. A query
   * that samples whole rows uses every column. A result of its own does not say where its columns are from, so its
   * numbers cannot be narrowed. It throws too if it selects one that has become a `bigint`.
   */
  checkQuery(sql: string, schema: Schema, hasOwnResult = false): void {
    const { isNamed, isSelected, sampledTable } = namesIn(sql);
    const isUsed = (column: string) => isNamed(column) || (hasOwnResult && isSelected(column));
    for (const { name, columns } of schema.tables) {
      const table = this.#tables.get(name);
      if (!table || !isNamed(name)) continue;
      table.checkConversion(schema, isUsed);
      // The node refuses a query that does name a column which has gone.
      const isLive = (column: string) => columns.some((it) => it.name === column);
      table.checkFit(columns, (it) => name === sampledTable || (isUsed(it) && isLive(it)));
      if (hasOwnResult) table.checkWidening(columns, isSelected);
    }
  }

  /** The hash of one query's rows. A value that does not pack as it came only has them sent again. */
  hash(query: number, seed: number): bigint {
    const source = this.#sources.get(query);
    const packed = [...(source?.rows.values() ?? [])].map((row) => {
      const writer = new Writer();
      try {
        for (const { name, type } of source?.table.columns ?? [])
          pack(writer, type, row[name], name);
      } catch {
        // The game has written to a row that it was shown, so the hash should differ.
      }
      return writer.finish();
    });
    return hashRows(seed, packed);
  }

  /** Moves every query's rows to a new schema. */
  carryOver(schema: Schema, kept: ColumnSource[][]): void {
    this.schema = schema;
    for (const [query, { table: old, sql, hasOwnResult }] of this.#sources) {
      this.checkQuery(sql, schema, hasOwnResult);
      if (hasOwnResult) continue;
      const id = schema.tables.findIndex(({ name }) => name === old.name);
      const source = this.#add(query, id, sql);
      // A rename leaves packed rows as they are, but these hold their values by name.
      if (!kept[id]?.length && isSame(old.columns, source.table.columns)) continue;
      for (const [key, row] of source.rows) {
        this.#write(source, key, convert(row, old, source.table, kept[id] ?? []));
      }
    }
    this.#settle();
  }

  /** Calls back for what the latest update did. */
  announce(): void {
    announce(this.#notes.splice(0));
  }

  #settle(): void {
    for (const note of this.#notes) {
      settle(note);
      const { shown, key, before, after } = note;
      if (key !== undefined && before !== after)
        this.observer?.rowChanged(shown, key, before, after);
    }
  }

  #drop(query: number): void {
    const source = this.#sources.get(query);
    if (!source) return;
    for (const key of source.rows.keys()) this.#write(source, key, undefined);
    source.shown.sampledAt = undefined;
    this.#sources.delete(query);
  }

  #add(query: number, id: number, sql: string): Source {
    const table = this.schema.tables[id];
    if (!table) throw malformed("a query reads a table that the schema lacks");
    const shown = this.table(table.name);
    const narrow = shown.checkFit(table.columns);
    shown.checkConversion(this.schema);
    shown.checkKey(table.indexes[0]?.columns ?? []);
    const result = this.#results.get(sql);
    if (result) [result.schema, result.expected] = [table, shown.expected];
    const rows = this.#sources.get(query)?.rows ?? new Map<string, Fields>();
    const source = { table, rows, sql, shown, hasOwnResult: false, result, narrow };
    this.#sources.set(query, source);
    return source;
  }

  /** One that is resumed is there already. */
  #addResult(query: number, sql: string, isSampled: boolean): void {
    if (this.#sources.has(query)) return;
    const shown = this.#results.get(sql) ?? this.#newRows(sql);
    const source = { table: UNDESCRIBED, rows: new Map(), sql, shown, hasOwnResult: true };
    this.#sources.set(query, { ...source, isSampled });
  }

  #apply(source: Source, operations: Reader): void {
    const head = operations.uint();
    const [kind, bytes] = [head % 4, operations.take(Math.floor(head / 4))];
    if (kind === REMOVE) return this.#write(source, keyText(bytes), undefined);
    if (kind === PATCH) return this.#patch(source, keyText(bytes), operations);
    if (kind === EVENT && source.hasOwnResult) return describe(source, new Reader(bytes));

    const { columns, indexes } = source.table;
    const row = unpackFields(new Reader(bytes), columns);
    if (kind === PUT && source.isSampled) return this.#write(source, `${source.rows.size}`, row);
    if (kind === PUT) {
      return this.#write(source, keyOf(indexes[0]?.columns ?? [], row), row);
    }
    source.narrow?.(row);
    this.#notes.push({ shown: source.shown, after: row });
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

  #write({ rows, shown, result, narrow }: Source, key: string, row: Fields | undefined): void {
    if (row) narrow?.(row);
    if (row) rows.set(key, row);
    else rows.delete(key);
    this.#touch(shown, key, rows);
    if (result) this.#touch(result, key, rows);
  }

  /** Notes whether the query with these rows now has the key. */
  #touch(shown: RowSet, key: string, rows: Source["rows"]): void {
    const holders = shown.holders.get(key) ?? new Set();
    shown.holders.set(key, holders);
    if (rows.has(key)) holders.add(rows);
    else holders.delete(rows);
    if (!shown.touched.has(key)) this.#notes.push({ shown, key });
    shown.touched.add(key);
  }
}

/** Takes the columns and the key of a query that has a result of its own. */
function describe(source: Source, reader: Reader): void {
  const columns = readFields(reader);
  const key = { name: "", columns: reader.list(() => reader.oneOf(columns)), unique: true };
  source.table = { ...UNDESCRIBED, columns, indexes: [key] };
  source.shown.schema = source.table;
  // One that is resumed keeps its rows, and so their position.
  if (source.isSampled) source.shown.sampledAt ??= reader.uint();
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

/** Without `sources`, each column stays in its place. */
function convert(
  row: Fields,
  old: TableSchema,
  table: TableSchema,
  sources: ColumnSource[],
): Fields {
  const converted: Fields = {};
  table.columns.forEach(({ name, type }, place) => {
    const source = sources[place] ?? place;
    const value =
      typeof source === "number"
        ? carryValue(row, old.columns[source], type)
        : unpack(new Reader(source), type);
    setField(converted, name, value);
  });
  return converted;
}

/** The same bytes can unpack to another value, as they do once an enum has its first payload. */
function carryValue(row: Fields, from: Field | undefined, type: Type): unknown {
  if (!from) throw malformed("an upgrade keeps a column that its table lacks");
  if (isSame(from.type, type)) return row[from.name];
  const writer = new Writer();
  pack(writer, from.type, row[from.name], from.name);
  return unpack(new Reader(writer.finish()), type);
}
