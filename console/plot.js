// Lines over the last two minutes, drawn as SVG. A beat that is unknown leaves a break in its line.

import { make } from "./dom.js";
import { MEMORY } from "./pulse.js";

const [WIDTH, HEIGHT] = [600, 100];
/** A plot that has only just begun is stretched, up to this point. */
const FEWEST_BEATS = 20;

/** The round number at or above the highest value. */
function ceiling(values) {
  const highest = Math.max(...values.filter(Number.isFinite), 0) || 1;
  const unit = 10 ** Math.floor(Math.log10(highest));
  return [1, 2, 4, 6, 8, 10].map((it) => it * unit).find((it) => it >= highest);
}

function paths(values, top, tone) {
  const beats = Math.min(MEMORY, Math.max(values.length, FEWEST_BEATS));
  const runs = [[]];
  values.forEach((value, place) => {
    const x = WIDTH * (1 - (values.length - 1 - place) / (beats - 1));
    if (Number.isFinite(value)) runs.at(-1).push([x, HEIGHT * (1 - value / top)]);
    else runs.push([]);
  });
  return runs
    .filter((run) => run.length > 0)
    .map((run) => {
      const line = `M${run.map(([x, y]) => `${x.toFixed(1)},${y.toFixed(1)}`).join("L")}`;
      const area = `${line}V${HEIGHT}H${run[0][0].toFixed(1)}Z`;
      return [make(`path.area.${tone}`, { d: area }), make(`path.line.${tone}`, { d: line })];
    });
}

const canvas = (kind, ...children) =>
  make(`svg.${kind}`, { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none" }, children);

export const sparkline = (values) => canvas("spark", paths(values, ceiling(values), "warm"));

/** Each line is `{ label, tone, values }`, and `show` formats a value. */
export function plot(lines, show) {
  const top = ceiling(lines.flatMap((it) => it.values));
  const rules = [0, 0.5, 1].map((share) =>
    make("line", { x2: WIDTH, y1: share * HEIGHT, y2: share * HEIGHT }),
  );
  const key = ({ label, tone, values }) =>
    make(`span.${tone}`, make("b", show(values.at(-1))), ` ${label}`);
  const scale = [top, top / 2, 0].map((it) => make("span", show(it)));
  const drawn = lines.map((it) => paths(it.values, top, it.tone));
  return make(
    "div.plot",
    make("div.key", lines.map(key)),
    make("div.scale", scale),
    canvas("lines", rules, drawn),
  );
}
