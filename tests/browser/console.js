// An operator looks round a cluster in Chromium, while it is played and while it loses a node.
//
// `crates/cli/tests/cluster/console.rs` gives this a node's URL and a token, and does what it asks.

import assert from "node:assert/strict";
import { ask, launch, open } from "./chromium.js";

const [url, token, playersToken] = process.argv.slice(2);
const browser = await launch();
const page = await open(browser, url, { width: 1280, height: 860 });

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const follow = (name) => page.getByRole("link", { name, exact: true }).first().click();

async function signIn(text) {
  await page.getByLabel("An admin token").fill(text);
  await page.keyboard.press("Enter");
}

await signIn("a guess");
await shows("form [role=alert]", "token");
await signIn(playersToken);
await shows("form [role=alert]", "needs an admin token");
await signIn(token);
await shows(".figure", "3 of 3");
await shows("tr", /mischief\s*healthy/);

await follow("mischief");
await shows(".figure", /^[1-9][\d,]*transactions a second/);
await shows(".key", /\d (µs|ms|s) p99/);
await page.locator(".badge", { hasText: "agreed" }).nth(2).waitFor();
await shows("tr", /^bump\s*[1-9]/);

// What a player wrote is shown as they wrote it, and is never taken for markup.
const MARKUP = "<img src=x onerror=alert(1)>";
await follow("tables");
await page.getByRole("button", { name: /^note/ }).click();
await shows(".note", /live\s*0 rows/);
await ask(`write ${MARKUP}`);
await shows(".grid td", MARKUP);
await page.getByLabel("Query").fill("SELECT count(*) AS notes FROM note");
await page.keyboard.press("Enter");
await shows(".grid", /^notes\s*1$/);
await page.getByLabel("Query").fill("SELECT * FROM nowhere");
await page.keyboard.press("Enter");
await shows(".note", "there is no table");

await ask(`mutter ${MARKUP}`);
await follow("logs");
await shows(".message", MARKUP);

await follow("history");
await shows("article", "bump(");
await page.getByLabel("row").fill("note:id=1");
await page.keyboard.press("Enter");
await page.locator("article", { hasText: "bump(" }).first().waitFor({ state: "detached" });
const [found, more] = [page.locator("article"), page.getByText("Look further back")];
while ((await found.or(more).first().waitFor(), (await found.count()) === 0)) await more.click();
assert.match(await found.innerText(), /write\(text: "<img.*→ 1\s*\+\s*note/s);
assert.equal(await page.locator("main img").count(), 0);

// The page goes on from the other nodes.
await follow("Reprise");
await ask("kill this node");
await shows(".figure", "2 of 3");
await shows("tr", /mischief\s*2 of 3 copies/);
await follow("mischief");
await follow("change");
page.on("dialog", (dialog) => dialog.accept());
await page.getByLabel("Statements").fill("UPDATE note SET text = 'mended' WHERE id = 1");
await page.keyboard.press("Enter");
await shows("[role=status]", "Rows written: 1");
await page.getByLabel("Reducer").selectOption("write");
await page.getByLabel("Arguments").fill('{"text": "by hand"}');
await page.keyboard.press("Enter");
await shows("[role=status]", "It returned 2");
await follow("Reprise");
await follow("mischief");
await shows("tr", /^a\s*down/);
await shows(".badge", "primary");

// Rates do not outlast the copies that gave them.
await shows("tr", /^bump/);
await ask("stop a second node");
await shows("#trouble", "Down: a, b");
await shows(".figure", /^–transactions a second/);
await shows(".empty", "No serving copy");
await ask("start it again");
await shows("tr", /^bump/);

await browser.close();
process.exit();
