// A world's outbox, the outcomes whose reducers failed, and how it is set up to deal with the outside.

import { askAny } from "../api.js";
import { badge, card, make, refresh, table } from "../dom.js";
import * as format from "../format.js";

const REQUEST = {
  "Id#": (it) => String(it.id),
  Time: (it) => make("span.faint", format.time(it.time)),
  To: (it) => it.to,
  What: (it) => it.what,
  Value: (it) => make("code.message", format.value(it.value)),
};

function describe({ outbox, requests, failed, accepts, settings, secrets, webhooks }) {
  const counts = ["Waiting", "Failed", "Delivered", "Refused", "Unknown", "Received", "Webhooks"];
  const totals = counts.map((name) => [`${name}#`, (it) => String(it[name.toLowerCase()])]);
  const setUp = [
    ...accepts.map((name) => ["sender", name, ""]),
    ...settings.map((it) => ["setting", it.name, it.value]),
    ...secrets.map((it) => ["secret", it.name, it.usable ? "" : "cannot be opened; set it again"]),
    ...webhooks.map((it) => ["webhook", it.reducer, `${it.scheme}, signed with ${it.secret}`]),
  ];
  return [
    card(
      ["The outbox", outbox.held && badge("warm", "held")],
      make("div.scroll", table(Object.fromEntries(totals), [outbox])),
    ),
    card("Waiting", make("div.scroll", table(REQUEST, requests, "Nothing waits."))),
    card(
      "Failed outcomes",
      make(
        "div.scroll",
        table({ ...REQUEST, Error: (it) => it.error }, failed, "No outcome has failed."),
      ),
    ),
    card(
      "Settings",
      table(
        { Kind: (it) => it[0], Name: (it) => it[1], Value: (it) => it[2] },
        setUp,
        "Nothing is set.",
      ),
    ),
  ];
}

export function outside(pulse, world) {
  const element = make("div.stack");
  let asking;

  function update() {
    asking ??= askAny(pulse.urls(world), `worlds/${world}/outside`)
      .then((answer) => refresh(element, ...describe(answer)))
      .catch((error) => refresh(element, make("p.bad", error.message)))
      .finally(() => (asking = undefined));
  }

  return { element, update };
}
