// The console: signing in, choosing a view by the address, and giving it a beat each second.
//
// A view is a function of the pulse and a world's name. It returns its `element`, an `update` to
// call at each beat, and perhaps a `close`.

import { token } from "./api.js";
import { fill, make, refresh } from "./dom.js";
import { Pulse } from "./pulse.js";
import { unsettledChanges } from "./unsettled.js";
import { change } from "./views/change.js";
import { history } from "./views/history.js";
import { logs } from "./views/logs.js";
import { outside } from "./views/outside.js";
import { overview } from "./views/overview.js";
import { tables } from "./views/tables.js";
import { world } from "./views/world.js";

const BEAT_MS = 1000;
const TABS = { "": world, tables, logs, history, change, outside };

const [main, trail, trouble, leave] = ["main", "#trail", "#trouble", "#leave"].map((it) =>
  document.querySelector(it),
);
const unsettled = document.querySelector("#unsettled");
let pulse, view, shownNonce;

function address() {
  const [, name = "", tab = ""] = location.hash.split("?")[0].split("/");
  return { name, tab: Object.hasOwn(TABS, tab) ? tab : "" };
}

function show() {
  const { name, tab } = address();
  const link = (to) =>
    make(
      "a",
      { href: `#/${name}/${to}`, "aria-current": to === tab && "page" },
      to === "" ? name : to,
    );
  view?.close?.();
  shownNonce = pulse.world(name)?.nonce;
  if (!name) view = overview(pulse);
  else view = pulse.world(name) ? TABS[tab](pulse, name) : missing(name);
  document.title = name ? `${name} · Reprise` : "Reprise";
  fill(trail, name && Object.keys(TABS).map(link));
  fill(main, view.element);
  view.update?.();
  showUnsettled();
}

/** On every other page, points to the changes whose outcomes have not been seen. */
function showUnsettled() {
  const { name, tab } = address();
  const changes = unsettledChanges();
  const hasAny = (it) =>
    changes.some(({ world }) => world.nonce === it.nonce || world.name === it.name);
  const worlds = pulse.worlds.filter((it) => hasAny(it) && !(tab === "change" && it.name === name));
  const link = (it) => [" ", make("a", { href: `#/${it.name}/change` }, `changes to ${it.name}`)];
  unsettled.hidden = worlds.length === 0;
  refresh(unsettled, "You have not seen what became of your", worlds.map(link));
}

/** Takes the place of a world's pages while the directory does not list it. */
function missing(name) {
  const element = make("p.empty");
  const update = () =>
    refresh(
      element,
      pulse.failure
        ? `\`${name}\` cannot be found until the directory answers.`
        : `There is no world named \`${name}\`.`,
    );
  return { element, update };
}

function showTrouble() {
  const down = pulse.surveyed.filter((it) => !pulse.isUp(it)).map((it) => it.name);
  const nodes = down.length > 0 ? ` Down: ${down.join(", ")}.` : "";
  trouble.hidden = !pulse.failure;
  refresh(trouble, `Outage: the directory does not answer (${pulse.failure?.message}).${nodes}`);
}

function signIn(complaint) {
  const field = make("input", { id: "token", type: "password", required: "", autocomplete: "off" });
  const onsubmit = (event) => {
    event.preventDefault();
    token.set(field.value.trim());
    run();
  };
  token.forget();
  view?.close?.();
  [view, leave.hidden, trouble.hidden, unsettled.hidden] = [undefined, true, true, true];
  fill(trail);
  fill(
    main,
    make(
      "form.card.door",
      { onsubmit },
      make("h1", "Sign in"),
      make("label", { for: "token" }, "An admin token that can read every world"),
      field,
      complaint && make("p.bad", { role: "alert" }, complaint),
      make("button", "Open the console"),
      make("p.faint", "To make one: ", make("code", "reprise token issue console --worlds '*'")),
    ),
  );
  field.focus();
}

/** Goes on until the token is refused. A tab that nobody is looking at asks nothing. */
async function run() {
  pulse = new Pulse();
  fill(main, make("p.empty", "Asking the cluster…"));
  for (; ; await new Promise((wake) => setTimeout(wake, BEAT_MS))) {
    if (document.hidden && view) continue;
    await pulse.beat(address().name);
    if ([401, 403].includes(pulse.failure?.status)) return signIn(pulse.failure.message);

    leave.hidden = false;
    showTrouble();
    showUnsettled();
    // A world that is deleted, or made again under its name, leaves nothing on the page.
    if (view && shownNonce === pulse.world(address().name)?.nonce) view.update?.();
    else show();
  }
}

addEventListener("hashchange", () => {
  if (view) show();
  scrollTo(0, 0);
});
leave.addEventListener("click", () => {
  token.forget();
  location.reload();
});
if (token.get()) run();
else signIn();
