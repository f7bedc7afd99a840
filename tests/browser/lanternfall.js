// Two people play Lanternfall in Chromium, with keys and clicks alone, while the primary is killed.
//
// `crates/cli/tests/cluster/browser.rs` gives this the page's URL, and deals the faults that it asks for.

import assert from "node:assert/strict";
import { ask, launch, open } from "./chromium.js";

const browser = await launch();

async function arrive(name) {
  const page = await open(browser, process.argv[2], { width: 800, height: 600 });
  await page.getByLabel("Your name").fill(name);
  await page.keyboard.press("Enter");
  await shows(page, "#gold", 1000);
  return page;
}

/** But for the ore, which is predicted, these figures come from the world. */
function shows(page, selector, text) {
  return page.locator(selector, { hasText: new RegExp(`^${text}$`) }).waitFor();
}

async function walk(page, key) {
  const before = await page.locator("#place").innerText();
  await page.keyboard.down(key);
  await page.locator("#place", { hasNotText: before }).waitFor();
  await page.keyboard.up(key);
}

async function say(page, words) {
  await page.getByLabel("Chat").fill(words);
  await page.keyboard.press("Enter");
}

const [ada, bob] = [await arrive("Ada"), await arrive("Bob")];
await ada.locator("#figures", { hasText: "2 nearby" }).waitFor();

await walk(ada, "KeyA");
await ada.keyboard.press("KeyE");
await shows(ada, "#ore", 1);
await say(ada, "<i>lanterns</i> soon");
await shows(bob, "#log li", "Ada<i>lanterns</i> soon");

// These are sent to a node that will never answer them.
await ask("freeze the primary");
await ada.keyboard.press("KeyE");
await ada.keyboard.press("KeyE");
await ada.keyboard.press("KeyC");
await ask("kill it");
await shows(ada, "#pack li span", "Ada’s no. 1");
await shows(ada, "#ore", 2);
await ada.locator("#log", { hasText: "Lost a node" }).waitFor();

await ada.locator("#price").fill("75");
await ada.getByRole("button", { name: "Sell" }).click();
await bob.getByRole("button", { name: "Buy for 75" }).click();
await shows(bob, "#pack li span", "Ada’s no. 1");
await shows(bob, "#gold", 925);
await shows(ada, "#gold", 1074);

await walk(bob, "ArrowUp");
await say(bob, "thank you");
await shows(ada, "#log li", "Bobthank you");

// The page starts from that node alone.
await ask("start it again");
await bob.reload();
await shows(bob, "#gold", 925);
assert.equal(await bob.locator("#who").innerText(), "Bob");
await walk(bob, "ArrowLeft");

await browser.close();
process.exit();
