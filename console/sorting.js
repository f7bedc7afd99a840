// @ts-check
// A table that is sorted by whichever of its headings was last pressed.

import { make, refresh, table } from "./dom.js";

/** @typedef {string | number | undefined} Key */

/** @template Row */
export class SortedTable {
  element = make("div.scroll");
  #keys;
  #heading;
  #isReversed = false;
  #redraw = () => {};

  /**
   * At the first press, texts are in the order of the alphabet and numbers have the greatest first.
   * @param {Record<string, (row: Row) => Key>} keys For each heading that can be pressed.
   * @param {string} heading The one to begin with.
   */
  constructor(keys, heading) {
    this.#keys = keys;
    this.#heading = heading;
  }

  /**
   * Takes what `table` does. Rows that tie keep their order.
   * @param {Record<string, (row: Row) => unknown>} columns
   * @param {Row[]} rows
   * @param {string} whenEmpty
   */
  show(columns, rows, whenEmpty, mostRows = Infinity) {
    this.#redraw = () => this.show(columns, rows, whenEmpty, mostRows);
    const key = this.#keys[this.#heading] ?? (() => undefined);
    const sorted = rows.toSorted((a, b) => compare(key(a), key(b), this.#isReversed));
    const isAscending = rows.some((it) => typeof key(it) === "string") !== this.#isReversed;
    /** @type {(heading: string, text: string) => unknown} */
    const label = (heading, text) =>
      this.#keys[heading] ? this.#button(heading, text, isAscending) : text;
    const fresh = table(columns, sorted.slice(0, mostRows), whenEmpty, label);

    // The headings stay while only the figures change, so that a press or the focus is not lost.
    const [head, body] = this.element.querySelectorAll("thead, tbody");
    if (head?.isEqualNode(fresh.tHead ?? null)) refresh(body, [...fresh.tBodies[0].rows]);
    else refresh(this.element, fresh);
  }

  /** @type {(heading: string, text: string, isAscending: boolean) => HTMLElement} */
  #button(heading, text, isAscending) {
    const onclick = () => {
      this.#isReversed = heading === this.#heading && !this.#isReversed;
      this.#heading = heading;
      this.#redraw();
      this.element.querySelector("[aria-current]")?.focus();
    };
    const isChosen = heading === this.#heading;
    const arrow = isChosen && (isAscending ? " ↑" : " ↓");
    return make("button", { onclick, "aria-current": isChosen }, text, arrow);
  }
}

/**
 * A figure that is unknown comes last, either way.
 * @type {(a: Key, b: Key, isReversed: boolean) => number}
 */
function compare(a, b, isReversed) {
  /** @type {(key: Key) => number} */
  const unknown = (key) => Number(typeof key !== "string" && !Number.isFinite(key));
  if (unknown(a) || unknown(b)) return unknown(a) - unknown(b);
  const order = typeof a === "string" ? a.localeCompare(String(b)) : Number(b) - Number(a);
  return isReversed ? -order : order;
}
