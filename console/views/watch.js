// @ts-check
// Keeping a live query's rows on the page.
//
// A view's rows have no order, and may lack the columns that they are sorted by. So while a query has
// an order, the view only says when to ask again, and the rows that are shown are the node's answer.

import { badge } from "../dom.js";
import { PAGE_ROWS } from "./grid.js";

const REDRAW_MS = 200;
/** A change to a column that is only sorted by sends nothing, so an order is also asked for this often. */
const REORDER_MS = 1000;
/** After a slow answer, the pause is this many times as long as the answer took. */
const PAUSE_FACTOR = 10;

/** @typedef {import("../reprise.js").Client} Client */
/** @typedef {import("./grid.js").Found} Found */
/** @typedef {import("./grid.js").Row} Row */

/**
 * Goes on until `signal` is aborted, or throws when the query can be watched no longer.
 * @param {Client} client
 * @param {string} sql
 * @param {import("./grid.js").Grid} grid
 * @param {AbortSignal} signal
 */
export async function watch(client, sql, grid, signal) {
  /** @type {Row[]} */
  const events = [];
  /** @type {import("../reprise.js").RepriseError | undefined} */
  let loss;
  const result = client.result(sql);
  // An event can come in the very frame that starts the view, so every stream is listened to.
  const streams = client.schema.tables.filter((it) => it.kind === "events");
  await client.setView([]);
  if (signal.aborted) return;
  const listeners = [
    ...streams.map(({ name }) =>
      client.eventsOf(name).on((event) => events.unshift(event) && events.splice(PAGE_ROWS)),
    ),
    client.onViewLost((reason) => (loss = reason)),
    client.onQueryLost((_, reason) => (loss = reason)),
    client.onClosed((reason) => (loss = reason)),
  ];

  try {
    await client.setView([sql]);
    // A sample has an order and a position of its own.
    const needsOrder = hasOrder(sql) && result.sampledAt === undefined;
    const ordered = needsOrder ? orderedReader(client, sql) : undefined;
    const light = lighter();
    for (; !signal.aborted; await new Promise((wake) => setTimeout(wake, REDRAW_MS))) {
      if (loss) throw loss;
      if (!client.isLive) {
        grid.say(badge("bad", "reconnecting"));
        continue;
      }
      const { columns = [], kind } = result.schema ?? {};
      const rows = kind === "events" ? [...events] : [...result];
      const position = result.sampledAt ?? client.position;
      const found = ordered ? ordered() : { columns, rows, position };
      if (found) grid.show({ ...found, lit: light(found.rows) }, badge("good", "live"));
    }
  } finally {
    listeners.forEach((stop) => stop());
  }
}

/**
 * It may also be true of a query whose text or subquery has these words, which does no harm.
 * @param {string} sql
 */
const hasOrder = (sql) => /\bORDER\b.*\bBY\b/is.test(sql);

/**
 * Returns a function that gives the node's latest answer, if any, and asks again when that is due.
 * @param {Client} client
 * @param {string} sql
 * @returns {() => Found | undefined}
 */
function orderedReader(client, sql) {
  /** @type {Found | undefined} */
  let latest;
  /** @type {unknown} */
  let failure;
  let [askedAt, restsUntil] = [-Infinity, 0];

  async function ask() {
    [askedAt, restsUntil] = [performance.now(), Infinity];
    try {
      const found = await client.sql(sql, "local");
      // A one-off join gives a row once for each partner, and a live one gives it once.
      latest = { ...found, rows: [...new Map(found.rows.map((it) => [textOf(it), it])).values()] };
    } catch (error) {
      failure = error;
    }
    restsUntil = performance.now() + (performance.now() - askedAt) * PAUSE_FACTOR;
  }

  return () => {
    if (failure) throw failure;
    const now = performance.now();
    const isDue = client.position > (latest?.position ?? -1) || now >= askedAt + REORDER_MS;
    if (isDue && now >= restsUntil && !document.hidden) void ask();
    return latest;
  };
}

/** @param {Row} row */
const textOf = (row) =>
  JSON.stringify(row, (_, it) => (typeof it === "bigint" || typeof it === "number" ? `${it}` : it));

/**
 * Returns a function that picks out the rows which were not there the last time.
 * @returns {(rows: Row[]) => Set<Row>}
 */
function lighter() {
  /** @type {WeakMap<Row, string>} */
  const texts = new WeakMap();
  /** @param {Row} row */
  const known = (row) => texts.get(row) ?? texts.set(row, textOf(row)).get(row);
  /** @type {Set<string | undefined> | undefined} */
  let seen;
  return (rows) => {
    const lit = new Set(rows.filter((row) => seen?.has(known(row)) === false));
    seen = new Set(rows.map(known));
    return lit;
  };
}
