// The purse and the pack. Each is drawn from the cache and its predicted rows, and keeps no state of the game's.

import { PACK_ITEMS } from "./hero.js";
import { complain, element, field, make, toast } from "./page.js";

/** @typedef {import("./bindings/world.js").World} World */
/** @typedef {{ key: string, text: string, verb: string, act: () => Promise<unknown> }} Entry */

const BURNING_MS = 4000;

/**
 * @param {World} world
 * @param {import("./hero.js").Hero} hero
 */
export function showPanels(world, hero) {
  const { purse, vitals, location, avatar } = world.tables;

  function refresh() {
    const [own, here] = [purse.get(world.identity), location.get(hero.id)];
    element("who").textContent = avatar.get(hero.id)?.name ?? hero.name;
    element("gold").textContent = String(own?.gold ?? 0);
    element("ore").textContent = String(purse.predicted.get(world.identity)?.ore ?? 0);
    element("place").textContent = here ? `${here.x}, ${here.y}` : "";
    element("stamina").setAttribute(
      "value",
      String(vitals.predicted.get(world.identity)?.stamina ?? 0),
    );
    element("load").textContent = `${world.tables.item.size} of ${PACK_ITEMS}`;
    showList("pack", packEntries(world));
  }
  refresh();
  world.onUpdate(refresh);
  world.onPrediction(refresh);

  purse.onUpdate(({ gold }, before) => {
    if (gold > before.gold) toast(`you have received ${gold - before.gold} gold`);
  });
  tellOfBurning(world);
  offerSheets();
}

/**
 * @param {World} world
 * @returns {Entry[]}
 */
function packEntries({ tables, reducers }) {
  const items = [...tables.item].map(({ id, brightness, engraving }) => ({
    key: `item ${id} ${brightness} ${engraving}`,
    text: `${engraving}’s no. ${brightness}`,
    verb: "Sell",
    act: async () => reducers.open_stall({ item: id, price: takePrice() }),
  }));
  const offers = [...tables.offer].map(({ id, price }) => ({
    key: `offer ${id} ${price}`,
    text: `On offer at ${price}`,
    verb: "Withdraw",
    act: () => reducers.cancel({ offer: id }),
  }));
  return [...items, ...offers];
}

/**
 * Quick taps count up too, but each of those is meant.
 *
 * @param {MouseEvent} event
 * @returns {boolean}
 */
const isSecondClick = (event) => event.detail > 1 && matchMedia("(hover: hover)").matches;

/**
 * Gives the keys back to the game.
 *
 * @returns {bigint}
 */
function takePrice() {
  const price = field("price");
  if (!Number.isInteger(price.valueAsNumber)) throw new Error("ask a whole number of gold");
  price.blur();
  return BigInt(price.valueAsNumber);
}

/**
 * A lantern that arrives in a full pack burns the oldest there.
 *
 * @param {World} world
 */
function tellOfBurning({ tables: { item, offer } }) {
  item.onDelete(({ id, engraving, brightness }) => {
    if (item.size < PACK_ITEMS || [...offer].some((it) => it.item === id)) return;
    toast(`your pack was full, so ${engraving}’s no. ${brightness} was burned`, BURNING_MS);
  });
}

/** A small screen has room for one of the pack, the market and the chat at a time. */
function offerSheets() {
  const tabs = [...element("actions").querySelectorAll("[aria-controls]")];
  for (const pressed of tabs) {
    pressed.addEventListener("click", () => {
      for (const tab of tabs) {
        const isOpen = tab === pressed && tab.ariaExpanded !== "true";
        tab.ariaExpanded = String(isOpen);
        element(tab.getAttribute("aria-controls") ?? "").classList.toggle("open", isOpen);
      }
      element("log").scrollTop = element("log").scrollHeight;
    });
  }
}

/**
 * Rows that stay are left as they are, so that a button is not replaced while it is being pressed.
 *
 * @param {string} id
 * @param {Entry[]} entries
 */
function showList(id, entries) {
  const list = element(id);
  const missing = new Map(entries.map((entry) => [entry.key, entry]));
  for (const row of [...list.querySelectorAll("li")]) {
    if (!missing.delete(row.dataset["key"] ?? "")) row.remove();
  }
  for (const { key, text, verb, act } of missing.values()) {
    const button = make("button", verb);
    // The first click of a double one may have slid another row under the pointer.
    button.addEventListener("click", (event) => isSecondClick(event) || act().catch(complain));
    const row = make("li", make("span", text), button);
    row.dataset["key"] = key;
    list.append(row);
  }
}
