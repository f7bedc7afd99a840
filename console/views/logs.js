// What a world's module has logged, the newest first.

import { askAny } from "../api.js";
import { badge, card, make, refresh, table } from "../dom.js";
import * as format from "../format.js";

const LINES_KEPT = 1000;
const LINES_SHOWN = 200;
const TONES = { debug: "faint", info: "plain", warn: "warm", error: "bad" };

export function logs(pulse, world) {
  const body = make("div.scroll.log");
  const search = make("input", { type: "search", placeholder: "Filter", oninput: draw });
  let [lines, after, isAsking, problem] = [[], 0, false, undefined];

  function draw() {
    const matches = (it) => format.matches(`${it.level} ${it.reducer} ${it.message}`, search.value);
    const link = ({ position }) =>
      make("a", { href: `#/${world}/history?to=${position}` }, format.position(position));
    const columns = {
      "Position#": link,
      Time: (it) => make("span.faint", format.time(it.time)),
      Level: (it) => badge(TONES[it.level], it.level),
      Reducer: (it) => it.reducer,
      Message: (it) => make("code.message", it.message),
    };
    const shown = lines.filter(matches).slice(0, LINES_SHOWN);
    const whyNone = lines.length > 0 ? "No line matches." : !problem && "Nothing is logged.";
    refresh(body, problem && make("p.bad", problem), table(columns, shown, whyNone));
  }

  async function update() {
    if (isAsking) return;
    isAsking = true;
    try {
      const answer = await askAny(pulse.urls(world), `worlds/${world}/logs?after=${after}`);
      lines = [...answer.lines.reverse(), ...lines].slice(0, LINES_KEPT);
      [after, problem] = [Math.max(after, answer.position), undefined];
    } catch (error) {
      problem = error.message;
    }
    isAsking = false;
    draw();
  }

  return { element: card(["The module's log", search], body), update };
}
