// One of a cached table's indexes, in the order in which a reducer would scan it.

import type { Field } from "../wire/schema.js";
import { type Fields, keyOf } from "../wire/values.js";
import type { Span } from "./keys.js";

export interface Entry {
  /** The index's columns, and then the primary key. */
  sortKey: string;
  key: string;
}

/** A block is split at this size, so a change to a large table moves few entries. */
const BLOCK_ENTRIES = 512;

export class SortedIndex {
  readonly #columns: Field[];
  /** None is empty. */
  readonly #blocks: Entry[][] = [];

  constructor(columns: Field[], rows: Map<string, Fields>) {
    this.#columns = columns;
    const entries = Array.from(rows, ([key, row]) => this.entryOf(key, row)).sort(byOrder);
    for (let start = 0; start < entries.length; start += BLOCK_ENTRIES / 2) {
      this.#blocks.push(entries.slice(start, start + BLOCK_ENTRIES / 2));
    }
  }

  entryOf(key: string, row: Fields): Entry {
    return { sortKey: keyOf(this.#columns, row) + key, key };
  }

  replace(key: string, before: Fields | undefined, after: Fields | undefined): void {
    if (before && after && this.#columns.every(({ name }) => before[name] === after[name])) return;
    if (before) this.#remove(this.entryOf(key, before));
    if (after) this.#add(this.entryOf(key, after));
  }

  first({ from, to }: Span): Entry | undefined {
    const [block, place] = this.#find(from);
    const entry = this.#blocks[block]?.[place];
    return entry && entry.sortKey < to ? entry : undefined;
  }

  *scan({ from, to }: Span, isBackward: boolean): Generator<Entry> {
    let [block, place] = this.#find(isBackward ? to : from);
    for (;;) {
      if (isBackward && place === 0) place = this.#blocks[--block]?.length ?? 0;
      if (!isBackward && place === this.#blocks[block]?.length) [block, place] = [block + 1, 0];
      const entry = this.#blocks[block]?.[isBackward ? --place : place++];
      if (!entry || entry.sortKey < from || entry.sortKey >= to) return;
      yield entry;
    }
  }

  #add(entry: Entry): void {
    const [block, place] = this.#find(entry.sortKey);
    const entries = (this.#blocks[block] ??= []);
    entries.splice(place, 0, entry);
    if (entries.length < BLOCK_ENTRIES) return;
    this.#blocks.splice(block + 1, 0, entries.splice(BLOCK_ENTRIES / 2));
  }

  #remove({ sortKey }: Entry): void {
    const [block, place] = this.#find(sortKey);
    const entries = this.#blocks[block];
    if (entries?.[place]?.sortKey === sortKey) entries.splice(place, 1);
    if (entries?.length === 0) this.#blocks.splice(block, 1);
  }

  /** Where the first entry is that is not below this key, or else the end of the last block. */
  #find(sortKey: string): [block: number, place: number] {
    const blocks = this.#blocks;
    const isBelow = (entry: Entry | undefined) => entry !== undefined && entry.sortKey < sortKey;
    const block = countWhile(blocks.length - 1, (it) => isBelow(blocks[it]?.at(-1)));
    const entries = blocks[block] ?? [];
    return [block, countWhile(entries.length, (it) => isBelow(entries[it]))];
  }
}

export function byOrder(left: Entry, right: Entry): number {
  return Number(left.sortKey > right.sortKey) - Number(left.sortKey < right.sortKey);
}

/** A binary search for the first place at which something no longer holds. */
function countWhile(length: number, holds: (place: number) => boolean): number {
  let [low, high] = [0, length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (holds(middle)) low = middle + 1;
    else high = middle;
  }
  return low;
}
