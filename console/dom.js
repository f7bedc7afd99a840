// Making elements. Text is only ever added as text, since much of it was written by players.

const SVG_TAGS = new Set(["svg", "path", "line", "text"]);

/** As in `make("td.number", { title }, "7")`. The attributes may be left out. */
export function make(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);

  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value);
  }
  return fill(element, children);
}

/** Replaces an element's children. Lists are flattened, and what is false or missing is left out. */
export function fill(element, ...children) {
  const isShown = (child) => child !== false && child !== undefined && child !== null;
  element.replaceChildren(...children.flat(Infinity).filter(isShown));
  return element;
}

/** The same, unless nothing would change, so that a selection or a click is not lost every second. */
export function refresh(element, ...children) {
  const fresh = make("div", children);
  if (fresh.innerHTML !== element.innerHTML) fill(element, [...fresh.childNodes]);
}

/** `columns` maps each heading to what makes its cell from a row. A heading that ends in # is numeric. */
export function table(columns, rows, whenEmpty, label = (_heading, text) => text) {
  if (rows.length === 0) return make("p.empty", whenEmpty);
  const entries = Object.entries(columns);
  const kind = (heading) => (heading.endsWith("#") ? ".number" : "");
  const heading = ([name]) => make(`th${kind(name)}`, label(name, name.replace(/#$/, "")));
  const cells = (row) => entries.map(([name, cell]) => make(`td${kind(name)}`, cell(row)));
  const body = rows.map((row) => make("tr", cells(row)));
  return make("table", make("thead", make("tr", entries.map(heading))), make("tbody", body));
}

export const card = (title, ...children) => make("section.card", make("h2", title), children);

export const badge = (tone, text, title) => make(`span.badge.${tone}`, { title }, text);

export const figure = (label, value) => make("div.figure", make("b", value), make("span", label));

/** A bar that is `share` full. */
export const meter = (share) => make("meter", { value: Math.round(share * 100) / 100 || 0 });
