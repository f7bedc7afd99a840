// An administrator changes rows by SQL while two people have Lanternfall open.
//
// `crates/cli/tests/cluster/browser.rs` gives this the page's URL, and runs the statements that it asks for.

import assert from "node:assert/strict";
import { ask, launch, open } from "./chromium.js";

const browser = await launch();
const shows = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function arrive(name) {
  const page = await open(browser, process.argv[2], { width: 800, height: 600 });
  await page.getByLabel("Your name").fill(name);
  await page.keyboard.press("Enter");
  await shows(page, "#gold", "1000");
  return page;
}

const [ada, bob] = [await arrive("Ada"), await arrive("Bob")];

await ask("UPDATE avatar SET name = 'Adele' WHERE id = 1; UPDATE location SET x = 2, y = 2");
await shows(ada, "#who", "Adele");
await shows(ada, "#place", /^2, 2$/);
await ada.keyboard.press("KeyD");
await shows(ada, "#place", /^[3-9], 2$/);

await ask("UPDATE purse SET ore = 100");
await ada.keyboard.press("KeyC");
await ada.keyboard.press("KeyC");
await shows(ada, "#load", "2 of 8");
await ask("UPDATE item SET engraving = 'Eve'");
await shows(ada, "#pack li", "Eve’s no. 2");

const sell = ada.getByRole("button", { name: "Sell" }).first();
await ada.locator("#price").fill("1.9");
await sell.click();
assert.match(await ada.locator("#toast").textContent(), /whole number/);
await ada.locator("#price").fill("60");
await sell.click();
await shows(ada, "#pack li", "On offer at 60");
assert.equal(await ada.evaluate(() => document.activeElement.id), "");
// This is the second half of a double click.
await sell.dispatchEvent("click", { detail: 2 });

await ask("UPDATE offer SET price = 600");
await bob.getByRole("button", { name: "Buy for 60" }).click();
await bob.locator("#toast", { hasText: "The price has changed" }).waitFor({ state: "attached" });
const formerButton = await bob.getByRole("button", { name: "Buy for 60" }).elementHandle();
await ask("UPDATE listing SET price = 600");
// This click was on its way while both rows changed.
await bob.locator("#toast").evaluate((toast) => toast.replaceChildren());
await formerButton.evaluate((button) => button.click());
await bob.locator("#toast", { hasText: "The price has changed" }).waitFor({ state: "attached" });
await bob.getByRole("button", { name: "Buy for 600" }).click();
await shows(bob, "#gold", /^400$/);
await shows(ada, "#gold", /^1599$/);
assert.equal(await ada.locator("#load").innerText(), "1 of 8");

await browser.close();
process.exit();
