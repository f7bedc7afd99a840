// Spreads a job over a whole table across many short transactions.
//
// The job is a timer row that remembers the last key it reached, in the form that
// `crates/types/src/cursor.rs` defines. So it survives a failover, and deleting it cancels it.

import { engine } from "./engine.js";
import type { Tx } from "./reducers.js";
import { registry, type TableDeclaration } from "./registry.js";
import type { AnyTable, Table } from "./tables.js";
import type { Timestamp, Type } from "./types.js";

/** Keeps the next slice out of the tick that ran this one. */
const PAUSE_US = 1000n;
const MARK = "\xffjob";
const NEXT_SWEEP_MARK = "\xffdue";
const TIME_BYTES = 8;

type Job = Record<string, unknown>;
type Jobs = Table<Job, unknown[], unknown>;

/** The repeating job that this call is for, as it was when it fired, or as its latest slice stored it. */
let firing: { table: TableDeclaration; columns: string[] } | undefined;

export function sweep(
  this: Jobs,
  job: Job,
  over: AnyTable<unknown>,
  sliceRows: number,
  visit: (row: unknown) => void,
): boolean {
  const { name, row, cursor, due, indexes } = this.declaration;
  const [cursorColumn, dueColumn] = [row.names[cursor], row.names[due]];
  if (cursorColumn === undefined || dueColumn === undefined) {
    throw new TypeError(`\`${name}\` is not a job: give it a \`due\` and a \`cursor\` column`);
  }
  if (!over?.declaration?.indexes.length) {
    throw new TypeError("`sweep` takes a whole table; to visit some of its rows, test each one");
  }
  if (!(sliceRows >= 1)) throw new RangeError("a sweep must visit some rows in each slice");

  const began = job[cursorColumn] as Uint8Array;
  let [reached, begun] = splitCursor(began);
  if (begun !== undefined) checkTable(begun, over.declaration);
  // Slices overwrite the due time, so the cursor carries the one that the first slice found.
  let nextSweep: Timestamp | undefined;
  const own = firing?.table === this.declaration ? firing.columns : undefined;
  const given = own && packColumns(row, job);
  const isOwn = indexes[0]?.columns.every((place) => given?.[place] === own?.[place]);
  // Another job of the table is compared with its own row.
  const fired = own && (isOwn ? own : packColumns(row, storedRow(this, job) ?? job));
  if (fired && reached.endsWith(NEXT_SWEEP_MARK)) [reached, nextSweep] = splitNextSweep(reached);

  let hasEnded = false;
  for (let visited = 0; visited < sliceRows && !hasEnded; visited++) {
    // Each row is read just before its visit, which an earlier visit may have changed.
    const next = engine.rowAfter(over, reached);
    hasEnded = next === undefined;
    if (next) {
      reached = next[0];
      visit(next[1]);
    }
  }

  // The row of a job that repeats is there while it runs, so its reducer may have written or deleted it.
  const stored = fired && storedRow(this, job);
  if (fired && stored) {
    const left = packColumns(row, job);
    for (const [place, column] of row.names.entries()) {
      if (given?.[place] === fired[place] && left[place] === fired[place])
        job[column] = stored[column];
    }
    nextSweep ??= stored[dueColumn] as Timestamp;
    reached = noteNextSweep(reached, nextSweep);
  }
  job[cursorColumn] = hasEnded ? new Uint8Array() : cursorAt(reached, over.declaration.name);
  job[dueColumn] = hasEnded ? (nextSweep ?? job[dueColumn]) : (engine.tx as Tx).time + PAUSE_US;
  if (fired ? stored : !hasEnded) {
    this.upsert(job);
    if (own && isOwn) firing = { table: this.declaration, columns: packColumns(row, job) };
  } else if (began.length > 0 && !hasPeriod(this.declaration, job)) {
    // An earlier slice of this call may have stored the job, which would visit these rows again.
    if (`${storedRow(this, job)?.[cursorColumn]}` === `${began}`) this.delete(...keyOf(this, job));
  }
  return hasEnded;
}

/**
 * A key of one table is no place in another. A name that no table answers to is from before a
 * rename, since an upgrade does not drop a table under a job.
 */
function checkTable(begun: string, swept: TableDeclaration): void {
  const isBegun = ({ name, was }: TableDeclaration) => name === begun || was === begun;
  if (isBegun(swept)) return;
  const other = registry.tables.find((it) => isBegun(it.declaration))?.declaration;
  if (other) {
    throw new Error(
      `this job is part way through \`${other.name}\`, and cannot go on in \`${swept.name}\`: let it end there, or clear its cursor`,
    );
  }
}

function hasPeriod({ row, every }: TableDeclaration, job: Job): boolean {
  return (job[row.names[every] ?? ""] ?? null) !== null;
}

/** Notes a timer's row as it fires, if it is a job that repeats. */
export function noteFiring(table: TableDeclaration, job: Job): void {
  if (job[table.row.names[table.every] ?? ""] !== null)
    firing = { table, columns: packColumns(table.row, job) };
}

/** Each column as text that is equal only for equal values. */
function packColumns({ parts, names }: Type, job: Job): string[] {
  return parts.map((type, place) => {
    const name = names[place] ?? "";
    const value = job[name];
    return typeof value === "object" && value !== null
      ? engine.pack(name, type, value).join()
      : `${typeof value} ${value}`;
  });
}

function storedRow(jobs: Jobs, job: Job): Job | undefined {
  return jobs.get(...keyOf(jobs, job));
}

function keyOf({ declaration: { row, indexes } }: Jobs, job: Job): unknown[] {
  return indexes[0]?.columns.map((place) => job[row.names[place] ?? ""]) ?? [];
}

function noteNextSweep(key: string, due: Timestamp): string {
  const time = new Uint8Array(TIME_BYTES);
  new DataView(time.buffer).setBigInt64(0, due);
  return key + String.fromCharCode(...time) + NEXT_SWEEP_MARK;
}

function splitNextSweep(noted: string): [key: string, due: Timestamp] {
  const keyEnd = -TIME_BYTES - NEXT_SWEEP_MARK.length;
  return [noted.slice(0, keyEnd), new DataView(bytesOf(noted.slice(keyEnd)).buffer).getBigInt64(0)];
}

function splitCursor(cursor: Uint8Array): [key: string, table: string | undefined] {
  const text = String.fromCharCode(...cursor);
  if (!text.endsWith(MARK)) return [text, undefined];
  const nameEnd = text.length - MARK.length - 1;
  const keyEnd = nameEnd - text.charCodeAt(nameEnd);
  return [text.slice(0, keyEnd), text.slice(keyEnd, nameEnd)];
}

function cursorAt(key: string, table: string): Uint8Array {
  return bytesOf(key + table + String.fromCharCode(table.length) + MARK);
}

function bytesOf(text: string): Uint8Array {
  const bytes = new Uint8Array(text.length);
  for (let place = 0; place < bytes.length; place++) bytes[place] = text.charCodeAt(place);
  return bytes;
}
