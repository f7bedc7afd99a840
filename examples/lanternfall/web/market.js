// What is for sale nearby. In a crowd, offers come and go many times a second. So each keeps its row for
// as long as it lasts, and a row is not given to another offer while someone may be about to press it.

import { complain, element, make } from "./page.js";

/** @typedef {import("./bindings/world.js").World} World */
/** @typedef {{ element: HTMLElement, offer: bigint, price: bigint, goneAt?: number }} Row */

/** The most rows for offers that have no stall. All those that have one are shown. */
const NAMELESS_ROWS = 2;
/** How long a row says that its offer has gone. */
const GONE_MS = 1000;
const REFRESH_MS = 200;

/** @param {World} world */
export function showMarket(world) {
  const { listing, offer, stall } = world.tables;
  /** @type {Row[]} */
  const rows = [];

  function refresh() {
    // An offer at another price is a new one, so that no button changes its price under a finger.
    for (const row of rows)
      if (!row.goneAt && listing.get(row.offer)?.price !== row.price) markGone(row);

    const isNew = (/** @type {bigint} */ id) =>
      !offer.get(id) && !rows.some((it) => it.offer === id && !it.goneAt);
    // The older a wanderer's offer is, the less likely another is to take it.
    const waiting = [...listing].filter((it) => isNew(it.id)).sort((a, b) => Number(a.id - b.id));
    const nameless = rows.filter((it) => !stall.get(it.offer) && !isFree(it)).length;
    const chosen = [
      ...waiting.filter((it) => stall.get(it.id)),
      ...waiting.filter((it) => !stall.get(it.id)).slice(0, Math.max(0, NAMELESS_ROWS - nameless)),
    ];
    for (const it of chosen) place(rows, makeRow(world, it));

    for (let last; (last = rows.at(-1)) && isFree(last); rows.pop()) last.element.remove();
  }
  stall.onInsert(refresh);
  setInterval(refresh, REFRESH_MS);
}

/**
 * @param {World} world
 * @param {{ id: bigint, brightness: number, price: bigint }} listing
 * @returns {Row}
 */
function makeRow({ tables, reducers }, { id, brightness, price }) {
  const seller = tables.stall.get(id)?.seller ?? "A wanderer";
  const button = make("button", `Buy for ${price}`);
  button.addEventListener("click", () => reducers.buy({ offer: id, price }).catch(complain));
  return {
    element: make("li", make("span", `${seller}: no. ${brightness}`), button),
    offer: id,
    price,
  };
}

/**
 * @param {Row[]} rows
 * @param {Row} row
 */
function place(rows, row) {
  const free = rows.find(isFree);
  if (free) free.element.replaceWith(row.element);
  else element("market").append(row.element);
  rows[free ? rows.indexOf(free) : rows.length] = row;
}

/** @param {Row} row */
function markGone(row) {
  row.goneAt = performance.now();
  row.element.className = "gone";
  row.element.lastElementChild?.replaceWith(
    Object.assign(make("button", "Gone"), { disabled: true }),
  );
}

/** @param {Row} row */
function isFree({ element, goneAt }) {
  // On a touch screen, what was last touched stays hovered.
  const isPointedAt = matchMedia("(hover: hover)").matches && element.matches(":hover");
  return goneAt !== undefined && performance.now() - goneAt > GONE_MS && !isPointedAt;
}
