// A world's tables, and queries on them: once, or kept live by the same client that games use.

import { token } from "../api.js";
import { badge, card, fill, make, refresh } from "../dom.js";
import * as format from "../format.js";
import { Client } from "../reprise.js";

const ROWS_SHOWN = 100;
/** A larger table is not watched whole unless that is asked for, since the node would have to send it. */
const MOST_ROWS_WATCHED = 2000;
const REDRAW_MS = 200;

export function tables(pulse, world) {
  const [list, grid, note] = [make("nav.list"), make("div.scroll.grid"), make("p.note")];
  const editor = make("input.sql", { "aria-label": "Query", spellcheck: "false" });
  const connecting = Client.connect({ nodes: pulse.urls(world), world, token: token.get() });
  const sizes = new Map();
  let stopWatching,
    asked = 0;

  /** Does something with the client, in place of whatever was being shown. */
  async function attempt(work) {
    const turn = ++asked;
    stopWatching?.();
    fill(note, "Asking…");
    try {
      const show = await work(await connecting);
      if (turn === asked) stopWatching = show();
    } catch (error) {
      if (turn === asked) fill(note, make("span.bad", { role: "alert" }, error.message));
    }
  }

  const runOnce = () =>
    attempt(async (client) => {
      await client.setView([]);
      const { position, columns, rows } = await client.sql(editor.value, "local");
      return () => {
        fill(note, `${count(rows.length)} at position ${position}`);
        fill(grid, rowTable(columns, rows));
      };
    });

  const watch = () =>
    attempt(async (client) => {
      await client.setView([editor.value]);
      return () => follow(client, subject(client, editor.value), grid, note);
    });

  function choose({ name }) {
    const isSmall = !(sizes.get(name) > MOST_ROWS_WATCHED);
    editor.value = `SELECT * FROM ${name}${isSmall ? "" : ` LIMIT ${ROWS_SHOWN}`}`;
    [...list.children].forEach((it) => it.toggleAttribute("aria-current", it.name === name));
    (isSmall ? watch : runOnce)();
  }

  attempt(async (client) => {
    const all = client.schema.tables.toSorted((a, b) => a.name.localeCompare(b.name));
    for (const { name } of all.filter((it) => it.kind !== "events")) {
      const { rows } = await client.sql(`SELECT count(*) AS n FROM "${name}"`, "local");
      sizes.set(name, Number(rows[0].n));
    }
    const size = ({ name }) => (sizes.has(name) ? format.whole(sizes.get(name)) : "events");
    const entry = (it) =>
      make("button", { name: it.name, onclick: () => choose(it) }, it.name, make("span", size(it)));
    fill(list, all.map(entry));
    return () => void fill(note, "Choose a table, or write a query.");
  });

  const onsubmit = (event) => (event.preventDefault(), runOnce());
  const live = make("button", { type: "button", onclick: watch }, "Watch");
  const form = make("form.bar", { onsubmit }, editor, make("button.quiet", "Run once"), live);
  const close = () => {
    asked += 1;
    stopWatching?.();
    connecting.then(
      (client) => client.close(),
      () => {},
    );
  };
  return {
    element: make("div.split", card("Tables", list), card("Query", form, note, grid)),
    close,
  };
}

const count = (rows) =>
  `${format.whole(rows)} ${rows === 1 ? "row" : "rows"}` +
  (rows > ROWS_SHOWN ? ` (${ROWS_SHOWN} shown)` : "");

/** A live query gives whole rows of one table: `FROM table`, or in a join the one before `.*`. */
function subject(client, sql) {
  const [, chosen] = sql.match(/SELECT\s+"?(\w+)"?\.\*/i) ?? [];
  const sources = [...sql.matchAll(/(?:FROM|JOIN)\s+"?(\w+)"?(?=(?:\s+(?:AS\s+)?(\w+))?)/gi)];
  const [, name] = sources.find((it) => chosen && it.slice(1).includes(chosen)) ?? sources[0];
  return client.schema.tables.find((it) => it.name === name || it.name === name.toLowerCase());
}

/** Keeps the grid showing a table of the view, with the rows that have just changed lit. */
function follow(client, { name, kind, columns }, grid, note) {
  const events = [];
  const stopHearing =
    kind === "events" &&
    client.eventsOf(name).on((event) => events.unshift(event) && events.splice(ROWS_SHOWN));
  let seen;
  const draw = () => {
    const rows = kind === "events" ? events : [...client.table(name)];
    const state = client.isLive ? badge("good", "live") : badge("bad", "reconnecting");
    refresh(note, state, ` ${count(rows.length)} at position ${client.position}`);
    refresh(grid, rowTable(columns, rows, seen));
    seen = new Set(rows);
  };
  draw();
  const timer = setInterval(draw, REDRAW_MS);
  return () => (clearInterval(timer), stopHearing && stopHearing());
}

function rowTable(columns, rows, seen) {
  const kind = ({ type }) => (/^[uif]\d|timestamp|duration/.test(type.kind) ? ".number" : "");
  const cell = (row, column) => {
    const value = row[column.name];
    const title = typeof value === "string" ? value : undefined;
    return make(`td${kind(column)}`, { title }, format.value(value));
  };
  const line = (row) =>
    make(
      seen?.has(row) === false ? "tr.lit" : "tr",
      columns.map((it) => cell(row, it)),
    );
  const heading = make(
    "tr",
    columns.map((it) => make(`th${kind(it)}`, it.name)),
  );
  return make("table", make("thead", heading), make("tbody", rows.slice(0, ROWS_SHOWN).map(line)));
}
