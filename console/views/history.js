// Past transactions, the newest first. A node replays them from the archive, a page at a time. The
// filters are in the address, so a caller, a reducer or a row can be followed by a link.

import { askAny } from "../api.js";
import { card, fill, make } from "../dom.js";
import * as format from "../format.js";

const PATIENCE_MS = 120_000;
const CHANGES_SHOWN = 8;
const FIELDS = {
  reducer: "Reducer",
  caller: "Caller",
  row: "Row, as item:id=7",
  to: "Up to position",
};
const CALLERS = { ["0".repeat(32)]: "a timer", ["1".padStart(32, "0")]: "the owner" };

export function history(pulse, world) {
  const filters = new URLSearchParams(location.hash.split("?")[1]);
  const [list, foot] = [make("div.deeds"), make("p.note")];
  const link = (filter, ...children) =>
    make("a", { href: `#/${world}/history?${new URLSearchParams(filter)}` }, children);

  async function load(to, isFirst) {
    const query = new URLSearchParams({ ...Object.fromEntries(filters), ...(to && { to }) });
    fill(foot, "Replaying…");
    try {
      const path = `worlds/${world}/history?${query}`;
      const { transactions, earlier } = await askAny(pulse.urls(world), path, PATIENCE_MS);
      list.append(...transactions.reverse().map((it) => deed(it, link)));
      // The newest snapshot may be so new that nothing follows it.
      if (isFirst && earlier && transactions.length === 0) return load(earlier);
      const more = make("button.quiet", { onclick: () => load(earlier) }, "Look further back");
      fill(
        foot,
        earlier ? [more, ` from position ${earlier}`] : "The archive goes no further back.",
      );
    } catch (error) {
      fill(foot, make("span.bad", { role: "alert" }, error.message));
    }
  }

  load(undefined, true);
  return { element: card("History", form(world, filters), list, foot) };
}

function form(world, filters) {
  const field = ([name, placeholder]) =>
    make("input", { name, placeholder, "aria-label": name, value: filters.get(name) ?? "" });
  const failed = {
    type: "checkbox",
    name: "failed",
    value: "true",
    checked: filters.has("failed"),
  };
  const onsubmit = (event) => {
    event.preventDefault();
    const given = [...new FormData(event.target)].filter(([, text]) => text !== "");
    const address = `#/${world}/history?${new URLSearchParams(given)}`;
    if (location.hash === address) dispatchEvent(new Event("hashchange"));
    location.hash = address;
  };
  return make(
    "form.bar",
    { onsubmit },
    Object.entries(FIELDS).map(field),
    make("label", make("input", failed), " Failed"),
    make("button", "Search"),
  );
}

function deed({ position, time, reducer, caller, value, error, work_us, ...rest }, link) {
  const outcome = error
    ? make("span.bad", ` failed: ${error.message}`)
    : value !== null && make("span.good", ` → ${format.value(value)}`);
  const call = [
    link({ reducer }, reducer),
    !reducer.startsWith("(") && `(${format.fields(rest.arguments)})`,
    outcome,
  ];
  const hidden = Math.max(0, rest.changes.length - CHANGES_SHOWN) + (rest.omitted?.changes ?? 0);
  const effects = [
    rest.changes.slice(0, CHANGES_SHOWN).map((it) => change(it, link)),
    hidden > 0 && effect("faint", "…", "", `and ${format.whole(hidden)} more`),
    rest.events.map((it) => effect("cool", "!", it.table, format.fields(it.row))),
    rest.logs.map((it) => effect("faint", "#", it.level, it.message)),
    rest.omitted && effect("faint", "…", "", "too large to show whole; use `reprise history`"),
  ];
  const who = link({ caller }, rest.cause ?? CALLERS[caller] ?? format.value(caller));
  return make(
    "article",
    make(
      "div.when",
      make("b", format.position(position)),
      make("span", { title: format.time(time) }, format.time(time).slice(11, -1)),
    ),
    make("div", make("code.call", call), effects),
    make(
      "div.when",
      make("span", "by ", who),
      make("span", { title: "Metered work" }, `${work_us} µs`),
    ),
  );
}

const effect = (tone, sign, subject, ...details) =>
  make(
    "code.effect",
    make(`span.${tone}`, sign),
    make(`span.${tone}`, subject),
    make("span", details),
  );

function change({ table, key, before, after }, link) {
  const row = after ?? before;
  const pattern = `${table}:${key.map((name) => `${name}=${row[name]}`)}`;
  const subject = link({ row: pattern }, table);
  if (!before) return effect("good", "+", subject, format.fields(after));
  if (!after) return effect("bad", "−", subject, format.fields(before));

  const text = (it) =>
    JSON.stringify(it, (_, part) => (typeof part === "bigint" ? `${part}` : part));
  const changed = Object.keys(after).filter((name) => text(before[name]) !== text(after[name]));
  const identity = format.fields(Object.fromEntries(key.map((name) => [name, row[name]])));
  const shift = (name) => [
    `, ${name}: ${format.value(before[name])} → `,
    make("b", format.value(after[name])),
  ];
  return effect("warm", "~", subject, identity, changed.map(shift));
}
