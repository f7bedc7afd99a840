// A world's tables, and queries on them: once, or kept live by the same client that games use.
// The query is in the address, so that Back and a reload return to it.

import { token } from "../api.js";
import { badge, card, fill, make, refresh } from "../dom.js";
import { editor as makeEditor } from "../editor.js";
import * as format from "../format.js";
import { Client } from "../reprise.js";
import { Grid, PAGE_ROWS } from "./grid.js";
import { watch } from "./watch.js";

/** A larger table is not watched whole unless that is asked for, since the node would have to send it. */
const MOST_ROWS_WATCHED = 2000;

export function tables(pulse, world) {
  const [list, grid] = [make("nav.list"), new Grid()];
  const editor = makeEditor({ "aria-label": "Query" });
  const search = make("input", { type: "search", placeholder: "Find a table", oninput: drawList });
  let sizes = new Map();
  let client, task, isConnecting, isCounting, isClosed;
  /** What is being shown. It is run again on a new client, or after a refusal that may pass. */
  let [wanted, isOwed] = [undefined, false];

  async function connect() {
    isConnecting = true;
    try {
      client = await Client.connect({ nodes: pulse.urls(world), world, token: token.get() });
      if (isClosed) return client.close();
      client.onClosed(() => ([client, isOwed] = [undefined, true]));
      isOwed = true;
      update();
    } catch (error) {
      grid.complain(error);
    } finally {
      isConnecting = false;
    }
  }

  /** Runs a query, in place of whatever was being shown. */
  async function run(query, isRetry) {
    task?.abort();
    const { signal } = (task = new AbortController());
    [wanted, isOwed] = [query, false];
    if (!isRetry) grid.rewind();
    if (!query) return grid.say("Choose a table, or write a query.");
    history.replaceState(null, "", `#/${world}/tables?${new URLSearchParams(query)}`);
    if (!client) return;
    if (/^\s*(insert|update|delete)\b/i.test(query.once ?? query.watch))
      return grid.say(make("a", { href: `#/${world}/change` }, "To write, use the change tab."));
    if (!isRetry) grid.say("Asking…");
    try {
      if ("watch" in query) return await watch(client, query.watch, grid, signal);
      await client.setView([]);
      const found = await client.sql(query.once, "local");
      if (!signal.aborted) grid.show(found);
    } catch (error) {
      if (signal.aborted) return;
      grid.complain(error);
      isOwed ||= error.isTransient;
    }
  }

  function choose({ name }) {
    const isSmall = !(sizes.get(name) > MOST_ROWS_WATCHED);
    editor.value = `SELECT * FROM "${name}"${isSmall ? "" : ` LIMIT ${PAGE_ROWS}`}`;
    void run(isSmall ? { watch: editor.value } : { once: editor.value });
    drawList();
  }

  /** A table keeps its own count, so this reads no row. */
  async function count() {
    isCounting = true;
    const counted = client.schema.tables.filter((it) => it.kind !== "events");
    const size = async ({ name }) => {
      const found = await client
        .sql(`SELECT count(*) AS n FROM "${name}"`, "local")
        .catch(() => {});
      return [name, Number(found?.rows[0].n)];
    };
    sizes = new Map(await Promise.all(counted.map(size)));
    isCounting = false;
    drawList();
  }

  function drawList() {
    const all = (client?.schema.tables ?? []).toSorted((a, b) => a.name.localeCompare(b.name));
    const names = (items) => [...items].map((it) => it.name).join();
    const entry = (it) =>
      make("button", { name: it.name, onclick: () => choose(it) }, it.name, make("span"));
    if (names(all) !== names(list.children)) fill(list, all.map(entry));
    all.forEach(({ name, kind }, place) => {
      const button = list.children[place];
      button.hidden = !format.matches(name, search.value);
      const size = format.whole(client.isLive ? sizes.get(name) : undefined);
      refresh(button.lastChild, kind === "events" ? "events" : size);
      button.toggleAttribute("aria-current", editor.value.startsWith(`SELECT * FROM "${name}"`));
    });
  }

  function update() {
    if (!client && !isConnecting) void connect();
    if (client?.isLive) {
      if (isOwed) void run(wanted, true);
      if (!isCounting) void count();
    } else if (client) {
      // Whatever is being asked waits for a node, and is asked afresh when there is one.
      task?.abort();
      isOwed = true;
      grid.say(badge("bad", "reconnecting"));
    }
    drawList();
  }

  function close() {
    isClosed = true;
    task?.abort();
    client?.close();
  }

  const [kind, sql] = [...new URLSearchParams(location.hash.split("?")[1])][0] ?? [];
  if (sql && ["once", "watch"].includes(kind)) [wanted, editor.value] = [{ [kind]: sql }, sql];
  grid.say("Connecting…");

  const onsubmit = (event) => (event.preventDefault(), run({ once: editor.value }));
  const onclick = () => run({ watch: editor.value });
  const live = make("button", { type: "button", onclick }, "Watch");
  const form = make("form.bar", { onsubmit }, editor, make("button.quiet", "Run once"), live);
  const element = make(
    "div.split",
    card(["Tables", search], list),
    card("Query", form, grid.element),
  );
  return { element, update, close };
}
