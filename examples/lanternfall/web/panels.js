// The purse, the pack and the market. Each is drawn from the cache, and keeps no state of the game's.

import { complain, element, field, make, toast } from "./page.js";

/** @typedef {import("./bindings/world.js").World} World */
/** @typedef {{ key: string, text: string, verb: string, act: () => Promise<unknown> }} Entry */

const MARKET_ROWS = 5;
/** In a crowd most offers are taken at once. Only those that last this long are worth showing. */
const MARKET_REFRESH_MS = 1000;

/**
 * @param {World} world
 * @param {import("./hero.js").Hero} hero
 */
export function showPanels(world, hero) {
  const { purse, vitals, location } = world.tables;
  element("who").textContent = hero.name;

  function refresh() {
    const [own, here] = [purse.get(world.identity), location.get(hero.id)];
    element("gold").textContent = String(own?.gold ?? 0);
    element("ore").textContent = String(own?.ore ?? 0);
    element("place").textContent = here ? `${here.x}, ${here.y}` : "";
    element("stamina").setAttribute("value", String(vitals.get(world.identity)?.stamina ?? 0));
    showList("pack", packEntries(world));
  }
  refresh();
  world.onUpdate(refresh);

  purse.onUpdate(({ gold }, before) => {
    if (gold > before.gold) toast(`sold, for ${gold - before.gold} gold after the fee`);
  });
  showMarket(world);
}

/**
 * @param {World} world
 * @returns {Entry[]}
 */
function packEntries({ tables, reducers }) {
  const items = [...tables.item].map(({ id, brightness, engraving }) => ({
    key: `item ${id}`,
    text: `${engraving}’s no. ${brightness}`,
    verb: "Sell",
    act: () => reducers.offer({ item: id, price: BigInt(Math.trunc(+field("price").value)) }),
  }));
  const offers = [...tables.offer].map(({ id, price }) => ({
    key: `offer ${id}`,
    text: `On offer at ${price}`,
    verb: "Withdraw",
    act: () => reducers.cancel({ offer: id }),
  }));
  return [...items, ...offers];
}

/** @param {World} world */
function showMarket({ tables: { listing, offer }, reducers }) {
  let seen = new Set(listing);
  setInterval(() => {
    const lasting = [...listing].filter((it) => seen.has(it) && !offer.get(it.id));
    seen = new Set(listing);
    const entries = lasting.map(({ id, brightness, price }) => ({
      key: `listing ${id}`,
      text: `Brightness ${brightness}`,
      verb: `Buy for ${price}`,
      act: () => reducers.accept({ offer: id }),
    }));
    showList("market", entries, MARKET_ROWS);
  }, MARKET_REFRESH_MS);
}

/**
 * Rows that stay are left as they are, so that a button is not replaced while it is being pressed.
 *
 * @param {string} id
 * @param {Entry[]} entries
 */
function showList(id, entries, rows = Infinity) {
  const list = element(id);
  const missing = new Map(entries.map((entry) => [entry.key, entry]));
  for (const row of [...list.querySelectorAll("li")]) {
    if (!missing.delete(row.dataset["key"] ?? "")) row.remove();
  }
  for (const { key, text, verb, act } of [...missing.values()].slice(
    0,
    rows - list.children.length,
  )) {
    const button = make("button", verb);
    button.addEventListener("click", () => act().catch(complain));
    const row = make("li", make("span", text), button);
    row.dataset["key"] = key;
    list.append(row);
  }
}
