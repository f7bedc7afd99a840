// @ts-check
// A query's rows, a page at a time, under a line that says what they are.

import { fill, make, refresh } from "../dom.js";
import * as format from "../format.js";

export const PAGE_ROWS = 100;

/** @typedef {import("../reprise.js").Field} Field */
/** @typedef {import("../reprise.js").Fields} Row */
/** @typedef {{ columns: Field[], rows: Row[], position: number, lit?: Set<Row> }} Found */

export class Grid {
  #note = make("p.note");
  #body = make("div.scroll.grid");
  #pager = make("div.bar");
  #page = 0;
  #redraw = () => {};
  #earlier = this.#button("Previous", -1);
  #later = this.#button("Next", 1);
  element = [this.#note, this.#body, this.#pager];

  /**
   * Shows some words in place of any rows.
   * @param {...unknown} words
   */
  say(...words) {
    refresh(this.#note, ...words);
    fill(this.#body);
    fill(this.#pager);
  }

  /** @param {unknown} error */
  complain(error) {
    this.say(make("span.bad", { role: "alert" }, error instanceof Error ? error.message : error));
  }

  /** Goes back to the first page, for another query. */
  rewind() {
    this.#page = 0;
  }

  /**
   * @param {Found} found
   * @param {unknown} [state] What the line begins with.
   */
  show(found, state) {
    const { columns, rows, position, lit } = found;
    const lastPage = Math.max(0, Math.ceil(rows.length / PAGE_ROWS) - 1);
    this.#page = Math.min(this.#page, lastPage);
    this.#redraw = () => this.show(found, state);

    const first = this.#page * PAGE_ROWS;
    const shown = rows.slice(first, first + PAGE_ROWS);
    const count = `${format.whole(rows.length)} ${rows.length === 1 ? "row" : "rows"}`;
    const range = lastPage > 0 ? ` (${first + 1} to ${first + shown.length} shown)` : "";
    refresh(this.#note, state, ` ${count} at position ${position}${range}`);
    refresh(this.#body, rowTable(columns, shown, lit));

    this.#earlier.toggleAttribute("disabled", this.#page === 0);
    this.#later.toggleAttribute("disabled", this.#page === lastPage);
    if (lastPage === 0) fill(this.#pager);
    else if (!this.#later.isConnected) fill(this.#pager, this.#earlier, this.#later);
  }

  /**
   * @param {string} label
   * @param {number} step
   */
  #button(label, step) {
    const onclick = () => {
      this.#page += step;
      this.#redraw();
    };
    return make("button.quiet", { onclick }, label);
  }
}

/**
 * @param {Field[]} columns
 * @param {Row[]} rows
 * @param {Set<Row> | undefined} lit
 */
function rowTable(columns, rows, lit) {
  const heading = columns.map((it) => make(`th${alignment(it)}`, it.name));
  const body = rows.map((row) => {
    const cells = columns.map((it) => cell(it, row[it.name]));
    return make(lit?.has(row) ? "tr.lit" : "tr", cells);
  });
  return make("table", make("thead", make("tr", heading)), make("tbody", body));
}

/** @param {Field} column */
const kindOf = ({ type }) => (type.kind === "option" ? type.inner.kind : type.kind);

/** @param {Field} column */
const alignment = (column) => (/^[uif]\d|duration/.test(kindOf(column)) ? ".number" : "");

/**
 * An identity is shown whole, so that it can be copied. A time's title is what SQL takes for it.
 * @param {Field} column
 * @param {unknown} value
 */
function cell(column, value) {
  const kind = value === null ? "null" : kindOf(column);
  if (kind === "identity") return make("td", value);
  if (kind === "timestamp") return make("td", { title: String(value) }, format.time(value));
  const title = typeof value === "string" ? value : undefined;
  const text = kind === "f32" ? format.f32(value) : format.value(value);
  return make(`td${alignment(column)}`, { title }, text);
}
