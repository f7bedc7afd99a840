// Someone from support uses the console on a phone, with a token that may only read.
//
// `crates/cli/tests/cluster/console.rs` gives this a node's URL and the token.

import assert from "node:assert/strict";
import { assertFingerFits, launch, openOnPhone, photograph } from "./chromium.js";

const [url, token] = process.argv.slice(2);
const browser = await launch();
const page = await openOnPhone(browser, url);

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function follow(name) {
  await photograph(page, `console-before-${name}`);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, name);
  await page.getByRole("link", { name, exact: true }).first().tap();
}

await page.getByLabel("An admin token").fill(token);
await page.getByRole("button", { name: "Open the console" }).tap();
await shows(".chip", "primary");
await shows("tbody tr:first-child", /^bank/);
await page.getByRole("button", { name: "World" }).tap();
await page.getByRole("button", { name: "World ↑" }).tap();
await shows("tbody tr:first-child", /^mischief/);

// `open` is called once and is slow, and `transfer` is quick and sometimes fails.
await follow("bank");
await page.getByRole("button", { name: "Failed" }).tap();
await shows("tbody tr:first-child", /^transfer/);
await page.getByRole("button", { name: "Work each" }).tap();
await shows("tbody tr:first-child", /^open/);

await follow("Reprise");
await follow("mischief");
await shows("#trail a", "outside");
for (const tab of await page.locator("#trail a").all()) await assertFingerFits(tab);
await follow("logs");
await page.getByPlaceholder("Filter").fill("LANTERN ");
await shows(".message", "a lantern is lost");
await follow("history");
await shows("article", "mutter(");

await follow("change");
page.on("dialog", (dialog) => dialog.accept());
await page.getByLabel("Statements").fill("UPDATE note SET text = 'mended' WHERE id = 1");
await page.getByRole("button", { name: "Write" }).tap();
await page.getByLabel("Reducer").selectOption("write");
await page.getByLabel("Arguments").fill('{"text": "by hand"}');
await page.getByRole("button", { name: "Call" }).tap();
await page.locator("[role=status]", { hasText: "not done" }).nth(1).waitFor();

await follow("tables");
await page.getByRole("button", { name: /^note/ }).waitFor();
await page.getByPlaceholder("Find a table").fill("NOTE");
await page.locator(".list button:visible").tap();
await shows(".note", /live\s*1 row/);
await shows(".grid td", "as it was");
await follow("outside");

await browser.close();
process.exit();
