// Spreads a job over a whole table across many short transactions.
//
// The job is a timer row that remembers the last key it reached, in the form that
// `crates/types/src/cursor.rs` defines. So it survives a failover, and deleting it cancels it.

import { engine } from "./engine.js";
import type { Tx } from "./reducers.js";
import type { AnyTable } from "./tables.js";

/** Keeps the next slice out of the tick that ran this one. */
const PAUSE_US = 1000n;
const MARK = "\xffjob";

type Job = Record<string, unknown>;

export function sweep(
  this: AnyTable<Job>,
  job: Job,
  over: AnyTable<unknown>,
  sliceRows: number,
  visit: (row: unknown) => void,
): boolean {
  const { name, row, cursor, due } = this.declaration;
  const [cursorColumn, dueColumn] = [row.names[cursor], row.names[due]];
  if (cursorColumn === undefined || dueColumn === undefined) {
    throw new TypeError(`\`${name}\` is not a job: give it a \`due\` and a \`cursor\` column`);
  }
  if (!(sliceRows >= 1)) throw new RangeError("a sweep must visit some rows in each slice");

  let reached = keyIn(job[cursorColumn] as Uint8Array);
  for (let visited = 0; visited < sliceRows; visited++) {
    // Each row is read just before its visit, which an earlier visit may have changed.
    const next = engine.rowAfter(over, reached);
    if (next === undefined) return true;
    reached = next[0];
    visit(next[1]);
  }

  job[cursorColumn] = cursorAt(reached, over.declaration.name);
  job[dueColumn] = (engine.tx as Tx).time + PAUSE_US;
  this.upsert(job);
  return false;
}

function keyIn(cursor: Uint8Array): string {
  if (!String.fromCharCode(...cursor.subarray(-MARK.length)).endsWith(MARK)) {
    return String.fromCharCode(...cursor);
  }
  const nameEnd = cursor.length - MARK.length - 1;
  return String.fromCharCode(...cursor.subarray(0, nameEnd - (cursor[nameEnd] ?? 0)));
}

function cursorAt(key: string, table: string): Uint8Array {
  const text = key + table + String.fromCharCode(table.length) + MARK;
  const bytes = new Uint8Array(text.length);
  for (let place = 0; place < bytes.length; place++) bytes[place] = text.charCodeAt(place);
  return bytes;
}
