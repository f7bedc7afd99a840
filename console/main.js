// The console: signing in, choosing a view by the address, and giving it a beat each second.
//
// A view is a function of the pulse and a world's name. It returns its `element`, an `update` to
// call at each beat, and perhaps a `close`.

import { token } from "./api.js";
import { fill, make } from "./dom.js";
import { Pulse } from "./pulse.js";
import { history } from "./views/history.js";
import { logs } from "./views/logs.js";
import { overview } from "./views/overview.js";
import { tables } from "./views/tables.js";
import { world } from "./views/world.js";

const BEAT_MS = 1000;
const TABS = { "": world, tables, logs, history };

const [main, trail, trouble, leave] = ["main", "#trail", "#trouble", "#leave"].map((it) =>
  document.querySelector(it),
);
const pulse = new Pulse();
let view;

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
  view = name ? TABS[tab](pulse, name) : overview(pulse);
  document.title = name ? `${name} · Reprise` : "Reprise";
  fill(trail, name && Object.keys(TABS).map(link));
  fill(main, view.element);
  view.update?.();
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
  [view, leave.hidden, trouble.hidden] = [undefined, true, true];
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
  fill(main, make("p.empty", "Asking the cluster…"));
  for (; ; await new Promise((wake) => setTimeout(wake, BEAT_MS))) {
    if (document.hidden && view) continue;
    const failure = await pulse.beat(address().name).catch((error) => error);
    if ([401, 403].includes(failure?.status)) return signIn(failure.message);

    [leave.hidden, trouble.hidden] = [false, !failure];
    trouble.textContent = `The directory does not answer: ${failure?.message}`;
    if (view) view.update?.();
    else show();
  }
}

addEventListener("hashchange", () => view && show());
leave.addEventListener("click", () => {
  token.forget();
  location.reload();
});
if (token.get()) run();
else signIn();
