// Changing a world by hand: SQL that writes, and calls of reducers.
// Nothing here is read from the address, so no link and no reload can make a change.

import { askAny } from "../api.js";
import { badge, card, fill, make } from "../dom.js";

const PATIENCE_MS = 15_000;

export function change(pulse, world) {
  const askWorld = (path, request) =>
    askAny(pulse.urls(world), `worlds/${world}/${path}`, PATIENCE_MS, request);
  const sql = make("input.sql", {
    "aria-label": "Statements",
    spellcheck: "false",
    required: "",
    placeholder: "UPDATE player SET gold = gold + 50 WHERE id = 7",
  });
  const values = make("input.sql", { "aria-label": "Arguments", spellcheck: "false" });
  const reducer = make("select", {
    "aria-label": "Reducer",
    required: "",
    onchange: showParameters,
  });
  let [reducers, nonce] = [[], undefined];

  function showParameters() {
    values.placeholder = JSON.stringify(
      reducers.find((it) => it.name === reducer.value)?.parameters ?? {},
    );
  }

  async function load() {
    nonce ??= (await askWorld("status")).nonce;
    const schema = await askWorld("schema");
    const callable = schema.reducers.filter((it) =>
      ["anyone", "owner", "invariant"].includes(it.trigger),
    );
    if (JSON.stringify(callable) === JSON.stringify(reducers)) return;
    const chosen = reducer.value;
    reducers = callable;
    fill(
      reducer,
      make("option", { value: "" }, "Choose a reducer"),
      reducers.map(({ name }) => make("option", { selected: name === chosen }, name)),
    );
    showParameters();
  }

  /** A request whose outcome is unknown keeps its key, so that sending it again runs it only once. */
  function form(label, fields, read, describe) {
    const [button, outcome] = [make("button", label), make("p.note", { role: "status" })];
    const keys = new Map();
    async function onsubmit(event) {
      event.preventDefault();
      const [path, body] = read();
      const id = `${path} ${body}`;
      if (!confirm(`Run this in ${world}?\n\n${id}`)) return;
      if (!keys.has(id)) keys.set(id, crypto.getRandomValues(new Uint32Array(4)).join("x"));
      button.disabled = true;
      try {
        await load();
        const headers = { "Idempotency-Key": keys.get(id), "Reprise-Nonce": nonce };
        const answer = await askWorld(path, { method: "POST", body, headers });
        keys.delete(id);
        fill(outcome, badge("good", `position ${answer.position}`), " ", describe(answer));
      } catch (error) {
        const isSettled = error.status < 500 && error.status !== 429;
        if (isSettled) keys.delete(id);
        fill(
          outcome,
          badge("bad", isSettled ? "not done" : "unknown; it is safe to send it again"),
          " ",
          error.message,
        );
      } finally {
        button.disabled = false;
      }
    }
    return [make("form.bar", { onsubmit }, fields, button), outcome];
  }

  const written = ({ affected }) =>
    affected
      ? `Rows written: ${affected.join(", ")}`
      : "That was a query. The tables tab shows rows.";
  const returned = ({ value }) =>
    `It returned ${JSON.stringify(value, (_, it) => (typeof it === "bigint" ? String(it) : it))}`;
  const element = [
    card(
      "Insert, update or delete",
      form("Write", sql, () => ["sql", sql.value], written),
    ),
    card(
      "Call a reducer",
      form("Call", [reducer, values], () => [`call/${reducer.value}`, values.value], returned),
    ),
  ];
  // The page says elsewhere when no node answers.
  return { element, update: () => void load().catch(() => {}) };
}
