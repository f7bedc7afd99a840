// The imports by which a predicted reducer reads and writes rows. Each does what a world's would, or gives up.

import { IMPORT_STEPS, ROW_STEPS } from "../limits.js";
import { Reader, Writer } from "../wire/bytes.js";
import { type Fields, keyText, pack, unpackFields } from "../wire/values.js";
import { END, EVERYTHING, type Span } from "./keys.js";
import type { Cross, LayeredTable } from "./layered-table.js";
import { GiveUp, type Imports, type Program } from "./program.js";

const [DONE, MISSING, DUPLICATE] = [0, -1, -2];
const [BACKWARD, EXCLUDE_LOWER, EXCLUDE_UPPER] = [1, 2, 4];
const LENGTH_BYTES = 4;
/** The operations of `outside` that put a message or an HTTP call in the outbox, and that give a script its budget. */
const [SEND, BUDGET] = [3, 17];

/** A row that has been written, and what the layer had for its key before. */
export type Write = [table: LayeredTable, key: string, before: Fields | null | undefined];

/** Rows never change, so each is packed once. */
const packedRows = new WeakMap<Fields, Uint8Array>();
const rowWriter = new Writer();

export class Transaction {
  /** Those of the call that is running. */
  writes: Write[] = [];
  readonly #program: Program;
  readonly #findTable: (id: number) => LayeredTable;

  constructor(program: Program, findTable: (id: number) => LayeredTable) {
    this.#program = program;
    this.#findTable = findTable;
  }

  /** Undoes the call's writes. */
  rollBack(): void {
    for (const [{ written }, key, before] of this.writes.splice(0).reverse()) {
      if (before === undefined) written.delete(key);
      else written.set(key, before);
    }
  }

  imports(): Imports {
    const program = this.#program;
    const write =
      (how: "insert" | "update" | "upsert") =>
      (id = 0, start = 0, length = 0) =>
        this.#write(how, this.#table(id), program.read(start, length));
    const scan = (...values: number[]) => {
      const [out = 0, room = 0, maxRows = 0, ...cross] = values.slice(9);
      return this.#fill(this.#scan(values, cross), out, room, maxRows >>> 0);
    };
    return {
      insert: write("insert"),
      update: write("update"),
      upsert: write("upsert"),
      scan,
      scan_box: scan,
      get: (id = 0, index = 0, key = 0, length = 0, out = 0, room = 0) => {
        const table = this.#table(id);
        const row = table.get(index, this.#key(key, length));
        return row ? program.writeIfFits(out, room, packed(table, row)) : MISSING;
      },
      delete: (id = 0, start = 0, length = 0) => {
        const [table, key] = [this.#table(id), this.#key(start, length)];
        return table.get(0, key) ? this.#put(table, key, null) : MISSING;
      },
      count_range: (...values: number[]) => {
        const [maxRows = 0, ...cross] = values.slice(9);
        return count(this.#scan(values, cross), maxRows >>> 0);
      },
      count: (id = 0) => {
        const { cached, written } = this.#covered(this.#table(id));
        let rows = cached.rows.size;
        for (const [key, row] of written)
          rows += Number(row !== null) - Number(cached.rows.has(key));
        return BigInt(rows);
      },
      outside: (operation) => {
        if (operation === SEND) return MISSING;
        const wanted = operation === BUDGET ? "its budget" : "an account, a setting or a name";
        throw new GiveUp(`asked for ${wanted}`);
      },
    };
  }

  #table(id: number): LayeredTable {
    this.#program.spend(IMPORT_STEPS);
    return this.#findTable(id);
  }

  #covered(table: LayeredTable): LayeredTable {
    table.checkCovered(0, EVERYTHING);
    return table;
  }

  #key(start = 0, length = 0): string {
    return keyText(this.#program.read(start, length));
  }

  #write(how: "insert" | "update" | "upsert", table: LayeredTable, bytes: Uint8Array): number {
    const { name, columns, indexes, autoColumn } = table.schema;
    const row = unpackFields(new Reader(bytes), columns);
    packedRows.set(row, bytes.slice());
    if (how !== "update" && autoColumn !== undefined && Number(row[autoColumn]) === 0) {
      throw new GiveUp(`drew an \`auto\` key of \`${name}\``);
    }
    const key = table.keyOf(0, row);
    // An upsert does the same whether or not there is such a row.
    const old = how === "upsert" ? table.peek(key) : table.get(0, key);
    if (how === "insert" && old) return DUPLICATE;
    if (how === "update" && !old) return MISSING;

    for (let index = 1; index < indexes.length; index++) {
      if (!indexes[index]?.unique) continue;
      const unique = table.keyOf(index, row);
      if (old && table.keyOf(index, old) === unique) continue;
      if (table.get(index, unique)) return DUPLICATE - index;
    }
    return this.#put(table, key, row);
  }

  #put(table: LayeredTable, key: string, row: Fields | null): number {
    this.writes.push([table, key, table.written.get(key)]);
    table.written.set(key, row);
    return DONE;
  }

  /** Takes the nine arguments that every kind of scan begins with, and those of a box. */
  *#scan(values: number[], [offset = 0, bounds, boundsLength]: number[]): Generator<Uint8Array> {
    const [id = 0, index = 0, flags = 0] = values;
    const [table, isBackward] = [this.#table(id), (flags & BACKWARD) !== 0];
    const [lower, upper] = [this.#key(values[3], values[4]), this.#key(values[5], values[6])];
    const span: Span = {
      from: lower && flags & EXCLUDE_LOWER ? lower + END : lower,
      to: upper && flags & EXCLUDE_UPPER ? upper : upper + END,
    };
    const both = this.#key(bounds, boundsLength);
    const width = both.length / 2;
    const cross: Cross = { offset, least: both.slice(0, width), most: both.slice(width) };
    table.checkCovered(index, span, width > 0 ? cross : undefined);

    const after = this.#program.read(values[7] ?? 0, values[8] ?? 0);
    if (after.length > 0) {
      const row = unpackFields(new Reader(after), table.schema.columns);
      const sortKey = table.keyOf(index, row) + table.keyOf(0, row);
      if (isBackward && sortKey < span.to) span.to = sortKey;
      if (!isBackward && sortKey >= span.from) span.from = sortKey + END;
    }
    for (const row of table.scan(index, span, isBackward)) {
      this.#program.spend(ROW_STEPS);
      const value = width > 0 ? table.keyOf(index, row).slice(offset, offset + width) : "";
      if (cross.least <= value && value <= cross.most) yield packed(table, row);
    }
  }

  /** Returns what was written, and the room that the next row would need. */
  #fill(rows: Iterable<Uint8Array>, out: number, room: number, maxRows: number): bigint {
    const batch = new Writer();
    let next = 0;
    for (const row of rows) {
      if (maxRows-- === 0 || batch.length + LENGTH_BYTES + row.length > room) {
        next = LENGTH_BYTES + row.length;
        break;
      }
      for (let shift = 0; shift < 8 * LENGTH_BYTES; shift += 8) batch.byte(row.length >> shift);
      batch.raw(row);
    }
    this.#program.write(out, batch.finish());
    return (BigInt(next) << 32n) | BigInt(batch.length);
  }
}

function count(rows: Iterable<unknown>, most: number): bigint {
  let counted = 0;
  for (const _ of rows) if (counted === most || ++counted === most) break;
  return BigInt(counted);
}

function packed({ schema }: LayeredTable, row: Fields): Uint8Array {
  let bytes = packedRows.get(row);
  if (!bytes) {
    rowWriter.clear();
    for (const { name, type } of schema.columns) pack(rowWriter, type, row[name], name);
    packedRows.set(row, (bytes = rowWriter.finish().slice()));
  }
  return bytes;
}
