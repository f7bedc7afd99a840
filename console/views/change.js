// Changing a world by hand: SQL that writes, and calls of reducers.
// Nothing here is read from the address, so no link and no reload can make a change.

import { askAny } from "../api.js";
import { badge, card, fill, make, refresh } from "../dom.js";
import { editor } from "../editor.js";
import { Unsettled } from "../unsettled.js";

const PATIENCE_MS = 15_000;
const REDUCER_FAILED = 422;

/** @typedef {import("../unsettled.js").Request & { key?: string }} Request */

export function change(pulse, world) {
  const askWorld = (path, request) =>
    askAny(pulse.urls(world), `worlds/${world}/${path}`, PATIENCE_MS, request);
  const sql = editor({
    "aria-label": "Statements",
    required: "",
    placeholder: "UPDATE table SET column = value WHERE condition",
  });
  const values = editor({ "aria-label": "Arguments" });
  const doubts = make("div.stack");
  const reducer = make("select", {
    "aria-label": "Reducer",
    required: "",
    onchange: showParameters,
  });
  let [reducers, nonce, unsettled, isSending] = [[], undefined, undefined, false];

  function showParameters() {
    values.placeholder = JSON.stringify(
      reducers.find((it) => it.name === reducer.value)?.parameters ?? {},
    );
  }

  async function load() {
    nonce ??= (await askWorld("status")).nonce;
    unsettled ??= new Unsettled(nonce);
    showDoubts();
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

  /**
   * @param {Request} request
   * @param {HTMLElement} outcome
   */
  async function send(request, outcome) {
    if (isSending || !confirm(`Run this in ${world}?\n\n${request.path}\n${request.body}`)) return;
    setSending(true);
    fill(outcome, badge("warm", "waiting for the world"));
    let [earlier, keyed] = [undefined, undefined];
    try {
      await load();
      earlier = request.key ? request : unsettled.find(request);
      keyed = earlier ?? unsettled.add(request);
      const headers = { "Idempotency-Key": keyed.key, "Reprise-Nonce": nonce };
      const answer = await askWorld(keyed.path, { method: "POST", body: keyed.body, headers });
      unsettled.forget(keyed);
      fill(outcome, badge("good", `position ${answer.position}`), " ", describe(request, answer));
    } catch (error) {
      // A refusal says nothing of an earlier attempt, unless it is the reducer's own.
      const isOnlyAttempt = !earlier && !error.followsDoubt;
      const isSettled = error.status === REDUCER_FAILED || (error.status < 500 && isOnlyAttempt);
      if (isSettled && keyed) unsettled.forget(keyed);
      const verdict = isSettled || !keyed ? "not done" : "unknown; it is safe to send it again";
      fill(outcome, badge("bad", verdict), " ", error.message);
    } finally {
      setSending(false);
    }
  }

  /** @param {boolean} isOn */
  function setSending(isOn) {
    isSending = isOn;
    for (const it of cards) it.querySelector("button").disabled = isOn;
    showDoubts();
  }

  function showDoubts() {
    if (isSending || !unsettled) return;
    const entry = (request) =>
      make(
        "div.bar",
        { "data-key": request.key },
        make("code.message", `${request.path} ${request.body}`),
        make("button", { onclick: () => send(request, outcomeOf(request)) }, "Send again"),
        make(
          "button.quiet",
          { onclick: () => (unsettled.forget(request), showDoubts()) },
          "Forget",
        ),
      );
    const entries = unsettled.list().map(entry);
    refresh(doubts, entries.length > 0 && card("These may or may not have run", entries));
  }

  const [written, returned] = [0, 1].map(() => make("p.note", { role: "status" }));
  /** @param {Request} request */
  const outcomeOf = ({ path }) => (path === "sql" ? written : returned);

  /**
   * @param {string} label
   * @param {HTMLElement[]} fields
   * @param {() => Request} read
   */
  function form(label, fields, read) {
    const onsubmit = (event) => (event.preventDefault(), send(read(), outcomeOf(read())));
    return make("form.bar", { onsubmit }, fields, make("button", label));
  }

  const write = () => ({ path: "sql", body: sql.value });
  const call = () => ({ path: `call/${reducer.value}`, body: values.value });
  const cards = [
    card("Insert, update or delete", form("Write", [sql], write), written),
    card("Call a reducer", form("Call", [reducer, values], call), returned),
  ];
  // The page says elsewhere when no node answers.
  return { element: [cards, doubts], update: () => void load().catch(() => {}) };
}

/**
 * @param {Request} request
 * @param {{ affected?: number[], value?: unknown }} answer
 * @returns {string}
 */
function describe({ path }, { affected, value }) {
  if (affected) return `Rows written: ${affected.join(", ")}`;
  if (path === "sql") return "That was a query. The tables tab shows rows.";
  return `It returned ${JSON.stringify(value, (_, it) => (typeof it === "bigint" ? String(it) : it))}`;
}
