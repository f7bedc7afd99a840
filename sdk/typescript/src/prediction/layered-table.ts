// One table as a predicted reducer sees it: the cache's rows, under those that earlier predictions wrote.
//
// A row that is there is known. That one is not there is known only where the view covers it, and any other
// read gives up the prediction.

import type { RowSet } from "../rows.js";
import type { Field, TableSchema } from "../wire/schema.js";
import { type Fields, keyOf } from "../wire/values.js";
import type { Coverage } from "./coverage.js";
import { boundsOfSpan, columnAt, EVERYTHING, type Span, startingWith } from "./keys.js";
import { GiveUp } from "./program.js";
import { byOrder, SortedIndex } from "./sorted-index.js";

/** A box's bounds on the column that starts so many bytes into each key. Both are included. */
export interface Cross {
  offset: number;
  least: string;
  most: string;
}

export class LayeredTable {
  /** As the predicted reducers declare it. */
  readonly schema: TableSchema;
  readonly cached: RowSet;
  /** By key. One that has been deleted is null. */
  readonly written = new Map<string, Fields | null>();
  readonly #coverage: Coverage;
  /** Each is built when it is first scanned, and kept up from then on. */
  readonly #indexes = new Map<number, SortedIndex>();

  constructor(schema: TableSchema, cached: RowSet, coverage: Coverage) {
    this.schema = schema;
    this.cached = cached;
    this.#coverage = coverage;
  }

  /** The cache has replaced a row. */
  follow(key: string, before: Fields | undefined, after: Fields | undefined): void {
    try {
      for (const index of this.#indexes.values()) index.replace(key, before, after);
    } catch {
      // The game has written to a row that it was shown. That may spoil a prediction, but must not end the client.
      this.#indexes.clear();
    }
  }

  keyOf(index: number, row: Fields): string {
    return keyOf(this.#columnsOf(index), row);
  }

  /** The row with this primary key, if the client knows of one. */
  peek(key: string): Fields | undefined {
    const written = this.written.get(key);
    return written === undefined ? this.cached.rows.get(key) : (written ?? undefined);
  }

  /** The first row with this key in an index. */
  get(index: number, key: string): Fields | undefined {
    const row = index === 0 ? this.peek(key) : this.#first(index, startingWith(key));
    const isKnown = row ? this.schema.indexes[index]?.unique : index === 0 && this.written.has(key);
    if (!isKnown) this.checkCovered(index, startingWith(key));
    return row;
  }

  #first(index: number, span: Span): Fields | undefined {
    if (this.written.size > 0) return this.scan(index, span, false).next().value;
    const entry = this.#index(index).first(span);
    return entry && this.cached.rows.get(entry.key);
  }

  /** Gives up unless every row in this part of an index is known. */
  checkCovered(index: number, span: Span, cross?: Cross): void {
    if (span.from >= span.to) return;
    const columns = this.#columnsOf(index);
    const spans = boundsOfSpan(columns, span);
    const crossed = cross && columnAt(columns, span.from, cross.offset);
    if (crossed && !spans.has(crossed.name)) {
      spans.set(crossed.name, { from: cross.least, to: startingWith(cross.most).to });
    }
    if (this.#coverage.isComplete(this.cached, (name) => spans.get(name) ?? EVERYTHING)) return;
    throw new GiveUp(`read \`${this.schema.name}\` outside the view`);
  }

  /** The rows that the client knows of. The span is of sort keys, which end in the primary key. */
  *scan(index: number, span: Span, isBackward: boolean): Generator<Fields, undefined> {
    const sorted = this.#index(index);
    // The next to come is last.
    const own = [...this.written]
      .flatMap(([key, row]) => (row ? [{ ...sorted.entryOf(key, row), row }] : []))
      .filter(({ sortKey }) => span.from <= sortKey && sortKey < span.to)
      .sort((left, right) => (isBackward ? byOrder(left, right) : byOrder(right, left)));

    for (const { sortKey, key } of sorted.scan(span, isBackward)) {
      for (let next; (next = own.at(-1)) && next.sortKey < sortKey !== isBackward; own.pop()) {
        yield next.row;
      }
      const row = this.cached.rows.get(key);
      if (row && !this.written.has(key)) yield row;
    }
    for (const { row } of own.reverse()) yield row;
  }

  #index(index: number): SortedIndex {
    const sorted =
      this.#indexes.get(index) ?? new SortedIndex(this.#columnsOf(index), this.cached.rows);
    this.#indexes.set(index, sorted);
    return sorted;
  }

  #columnsOf(index: number): Field[] {
    const columns = this.schema.indexes[index]?.columns;
    if (!columns) throw new GiveUp(`used an index that \`${this.schema.name}\` lacks`);
    return columns;
  }
}
