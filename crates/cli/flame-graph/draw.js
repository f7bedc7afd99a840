// Draws the profile that `reprise replay --flame-graph` has put in the page.

// @ts-expect-error The package has no types.
import flamegraph from "d3-flame-graph";
import { select } from "d3-selection";

/** @typedef {{ name: string, value: number, children: Box[] }} Box */
/** @typedef {{ frames: string[], work_us: number }} Stack */

const ROW_PIXELS = 24;
const [FOUND, DATABASE, REDUCER, COMPUTING] = ["#e79ce7", "#a9c2f7", "#e5e1d9", "#f5c277"];

/** @type {(selector: string) => HTMLElement} */
const element = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** @type {(stacks: Stack[]) => Box} */
function treeOf(stacks) {
  /** @type {Box} */
  const root = { name: "all reducers", value: 0, children: [] };
  for (const { frames, work_us } of stacks) {
    let box = root;
    root.value += work_us;
    for (const name of frames) {
      let child = box.children.find((it) => it.name === name);
      if (!child) {
        child = { name, value: 0, children: [] };
        box.children.push(child);
      }
      child.value += work_us;
      box = child;
    }
  }
  return root;
}

/** @type {{ world: string, calls: number, stacks: Stack[] }} */
const { world, calls, stacks } = JSON.parse(element("#profile").textContent);
const tree = treeOf(stacks);
const digits = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @type {(node: { data: Box }) => string} */
const label = ({ data: { name, value } }) =>
  `${name}: ${digits.format(value)} µs, ${digits.format((100 * value) / tree.value)}%`;

/** @type {(node: { data: Box, depth: number, highlight?: boolean }) => string} */
function colour({ data, depth, highlight }) {
  if (highlight) return FOUND;
  if (depth < 2) return REDUCER;
  return data.name.startsWith("[") ? DATABASE : COMPUTING;
}

/** @type {(node: { data: Box }, text: string) => boolean} */
const isFound = ({ data }, text) => text !== "" && data.name.toLowerCase().includes(text);

const graph = flamegraph()
  .width(element("main").clientWidth)
  .cellHeight(ROW_PIXELS)
  .inverted(true)
  .transitionDuration(200)
  .setLabelHandler(label)
  .setColorMapper(colour)
  .setSearchMatch(isFound)
  .setDetailsElement(element("#details"));
select("main").datum(tree).call(graph);

element("h1").textContent = `${world}: ${digits.format(calls)} ${calls === 1 ? "call" : "calls"}`;
const search = /** @type {HTMLInputElement} */ (element("input"));
search.addEventListener("input", () => graph.search(search.value.toLowerCase()));
