// An operator watches queries in the console, and then meets a deleted world and an outage.
//
// `crates/cli/tests/cluster/console.rs` gives this a node's URL and a token, and does what it asks.

import assert from "node:assert/strict";
import { createServer, request } from "node:http";
import { ask, launch, open } from "./chromium.js";

const [url, token] = process.argv.slice(2);
const browser = await launch();
let page = await open(browser, url, { width: 1280, height: 860 });

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const lacks = (selector) => page.locator(selector).first().waitFor({ state: "detached" });
const follow = (name) => page.getByRole("link", { name, exact: true }).first().click();

async function signIn(text) {
  await page.getByLabel("An admin token").fill(text);
  await page.keyboard.press("Enter");
}

async function press(button, sql) {
  await page.getByLabel("Query").fill(sql);
  await page.getByRole("button", { name: button }).click();
}

/** Waits for the grid to have just these rows in this order, each as its cells with `/` between. */
const holds = (rows) =>
  page.waitForFunction((rows) => {
    const lines = [...document.querySelectorAll(".grid tbody tr")];
    return (
      lines.map((it) => [...it.cells].map((it) => it.textContent).join("/")).join(" ") === rows
    );
  }, rows);

async function watchesAsItRuns(sql, rows) {
  await press("Run once", sql);
  await shows(".note", /^\s*\d+ rows? at/);
  await holds(rows);
  await press("Watch", sql);
  await shows(".note", "live");
  await holds(rows);
}

await signIn(`“${token}”`);
await shows("form [role=alert]", "curly quotes");
await signIn(token);
await page.getByPlaceholder("Find a world").fill("GAM");
await follow("gamut");
await follow("tables");
await shows(".list button", /^label\s*3$/);

// Pieces 1, 2 and 3 are in zone 1, and are worth 20, 30 and 10. Their labels are b, c and a.
await watchesAsItRuns("SELECT text, tag FROM label WHERE tag = 2", '"c"/2');
await watchesAsItRuns("SELECT count(*), sum(worth) FROM piece", "3/60");
await ask("place 4 1 5");
await holds("4/65");
await shows(".list button", /^piece\s*4$/);

const JOIN = "FROM piece AS p JOIN label AS l ON l.tag = p.tag WHERE p.worth > 25";
await watchesAsItRuns(`SELECT "l".* ${JOIN}`, '2/"c"');
await watchesAsItRuns("SELECT * FROM label ORDER BY text DESC LIMIT 3", '2/"c" 1/"b" 3/"a"');
await ask("label 3 z");
await holds('3/"z" 2/"c" 1/"b"');

// The order is by a column that the view lacks, and changes while the view does not.
await watchesAsItRuns("SELECT tag FROM label ORDER BY text LIMIT 3", "1 2 3");
await ask("label 3 a");
await holds("3 1 2");
await page.reload();
await holds("3 1 2");

// A sample has its own order, keeps equal rows, and moves on while the view's position stands still.
await press("Watch", "SELECT zone FROM piece WHERE worth > 15 ORDER BY worth EVERY 50 MS");
await holds("1 1");
const position = async () => /position\s*([\d,]+)/.exec(await page.locator("main").innerText())[1];
const before = await position();
await ask("place 5 2 25");
await holds("1 2 1");
assert.notEqual(await position(), before);

await press("Watch", "SELECT * FROM tick");
await shows(".note", /live\s*0 rows/);
await ask("bump");
await holds(`${"1".padStart(32, "0")}/1`);

await page.getByRole("button", { name: /^from/ }).click();
await shows(".grid th", "row");
await press("Watch", "SELECT * FROM label");
await shows(".grid td", '"c"');
await press("Run once", "SELECT * FROM nowhere");
await shows(".note", "there is no table");
assert.equal(await page.locator(".grid td").count(), 0);

await page.goto(`${url}/console/#/bank/tables`);
await page.getByRole("button", { name: /^account/ }).click();
await shows(".note", "150 rows");
await page.getByRole("button", { name: "Next" }).click();
await shows(".note", "101 to 150 shown");
await ask("delete bank");
await shows("main", "There is no world named `bank`");
await lacks(".grid");

await page.goto(`${url}/console/#/gamut/tables`);
await press("Watch", "SELECT count(*) FROM label");
await holds("3");
await ask("stop two nodes");
await shows("#trouble", "Down: b, c");
await shows(".note", "reconnecting");
await lacks(".grid td");
await shows(".list button", /^label\s*–$/);
const watching = page;

// This page has nothing but what it finds out now. It comes through a proxy, under a path.
const proxy = createServer((asked, answer) => {
  if (!asked.url.startsWith("/game/")) return answer.writeHead(404).end("<h1>Not found</h1>");
  const { method, headers } = asked;
  const passed = request(url + asked.url.slice("/game".length), { method, headers }, (reply) => {
    reply.pipe(answer.writeHead(reply.statusCode, reply.headers));
  });
  asked.pipe(passed);
});
await new Promise((listening) => proxy.listen(0, "127.0.0.1", listening));
page = await open(browser, `http://127.0.0.1:${proxy.address().port}/game/console`);
await signIn(token);
await shows("#trouble", /cannot reach its peers.*Down: b, c/);
await shows(".figure", "1 of 3");
await shows("tr", /^b\s*down/);
assert.doesNotMatch(await page.locator("main").innerText(), /No worlds|\b0\s+worlds/);

await ask("start two nodes");
await shows("tr", /gamut\s*healthy/);
await page.locator("#trouble").waitFor({ state: "hidden" });
page = watching;
await holds("3");

await browser.close();
process.exit();
