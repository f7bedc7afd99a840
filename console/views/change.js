// Changing a world by hand: SQL that writes, and calls of reducers.
// Nothing here is read from the address, so no link and no reload can make a change.

import { askAny } from "../api.js";
import { badge, card, fill, make, refresh } from "../dom.js";
import { editor } from "../editor.js";
import {
  findChange,
  forgetChange,
  hasOneAttempt,
  newChange,
  noteAttempt,
  noteOutcome,
  unsettledChanges,
} from "../unsettled.js";

const PATIENCE_MS = 15_000;
const REDUCER_FAILED = 422;

/** @typedef {import("../unsettled.js").Request} Request */
/** @typedef {import("../unsettled.js").Change} Change */
/** @typedef {import("../unsettled.js").Outcome} Outcome */

export function change(pulse, world) {
  const { nonce } = pulse.world(world);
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
  let [reducers, sending, isOpen] = [[], undefined, true];

  function showParameters() {
    values.placeholder = JSON.stringify(
      reducers.find((it) => it.name === reducer.value)?.parameters ?? {},
    );
  }

  async function load() {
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

  /** @param {Request} request */
  function submit(request) {
    const named = { name: world, nonce };
    send(findChange(named, request) ?? newChange(named, request));
  }

  /** @param {Change} change */
  async function send(change) {
    if (sending || !confirm(question(change, world))) return;
    const status = outcomeOf(change);
    try {
      noteAttempt(change);
    } catch (error) {
      return fill(status, badge("bad", "not done"), ` it cannot be remembered: ${error.message}`);
    }
    setSending(change);
    fill(status, badge("warm", "waiting for the world"));

    const { verdict, text } = await attempt(change);
    // A page that is being reloaded lives on unseen, so only the operator can say that they know of a change that ran.
    if (verdict === "not done" && isOpen && !document.hidden) forgetChange(change);
    else if (verdict) noteOutcome(change, { verdict, text });
    const earlier =
      change.attempts > 0 && `The change of ${timeOf(change)}, which ran at most once. `;
    fill(status, verdictBadge(verdict), " ", earlier, text);
    setSending(undefined);
  }

  /**
   * @param {Change} change
   * @returns {Promise<Partial<Outcome>>} It has no verdict if the change may or may not have run.
   */
  async function attempt(change) {
    const headers = { "Idempotency-Key": change.key, "Reprise-Nonce": nonce };
    try {
      const answer = await askWorld(change.path, { method: "POST", body: change.body, headers });
      return {
        verdict: "done",
        text: `At position ${answer.position}. ${describe(change, answer)}`,
      };
    } catch (error) {
      // A refusal says nothing of another attempt, unless it is the reducer's own.
      const isOnlyAttempt = hasOneAttempt(change) && !error.followsDoubt;
      const isSettled = error.status === REDUCER_FAILED || (error.status < 500 && isOnlyAttempt);
      return { verdict: isSettled ? "not done" : undefined, text: error.message };
    }
  }

  /** @param {Change | undefined} change */
  function setSending(change) {
    sending = change;
    for (const it of cards) it.querySelector("button").disabled = !!change;
    showUnsettled();
  }

  /** @param {Change} change */
  function entry(change) {
    const { key, path, body, outcome } = change;
    const isOfThisWorld = change.world.nonce === nonce;
    const forget = () => (forgetChange(change), showUnsettled());
    return make(
      "div.bar",
      { "data-key": key },
      make("code.message", `${path} ${body}`),
      make("span.faint", timeOf(change), !isOfThisWorld && ", in an earlier world of this name"),
      outcome && make("span", verdictBadge(outcome.verdict), " ", outcome.text),
      !outcome && isOfThisWorld && make("button", { onclick: () => send(change) }, "Send again"),
      make("button.quiet", { onclick: forget }, outcome ? "Dismiss" : "Forget"),
    );
  }

  function showUnsettled() {
    const isHere = (it) => it.world.nonce === nonce || it.world.name === world;
    const changes = unsettledChanges().filter((it) => isHere(it) && it.key !== sending?.key);
    const list = (title, some) => some.length > 0 && card(title, some.map(entry));
    refresh(
      doubts,
      list(
        "These may or may not have run",
        changes.filter((it) => !it.outcome),
      ),
      list(
        "These have ended",
        changes.filter((it) => it.outcome),
      ),
    );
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
    const onsubmit = (event) => (event.preventDefault(), submit(read()));
    return make("form.bar", { onsubmit }, fields, make("button", label));
  }

  const write = () => ({ path: "sql", body: sql.value });
  const call = () => ({ path: `call/${reducer.value}`, body: values.value });
  const cards = [
    card("Insert, update or delete", form("Write", [sql], write), written),
    card("Call a reducer", form("Call", [reducer, values], call), returned),
  ];
  function update() {
    showUnsettled();
    // The page says elsewhere when no node answers.
    load().catch(() => {});
  }
  return { element: [cards, doubts], update, close: () => (isOpen = false) };
}

/**
 * @param {Change} change
 * @param {string} world
 * @returns {string}
 */
function question(change, world) {
  const text = `${change.path}\n${change.body}`;
  if (change.attempts === 0) return `Run this in ${world}?\n\n${text}`;
  const fate = change.outcome ? "and it ran" : "and may have run";
  return (
    `You sent this to ${world} at ${timeOf(change)}, ${fate}. Send that same change again? ` +
    `It will not run twice. To run it a second time, first remove it from the list below.\n\n${text}`
  );
}

/**
 * @param {Change} change
 * @returns {string}
 */
function timeOf({ confirmedAt }) {
  return new Date(confirmedAt).toLocaleString();
}

/**
 * @param {Outcome["verdict"] | undefined} verdict
 * @returns {HTMLElement}
 */
function verdictBadge(verdict) {
  return badge(
    verdict === "done" ? "good" : "bad",
    verdict ?? "unknown; it is safe to send it again",
  );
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
