// Someone from support pastes a statement into the console, and loses the reply to another.
//
// `crates/cli/tests/cluster/console.rs` gives this a node's URL and a token.

import assert from "node:assert/strict";
import { ask, launch, open } from "./chromium.js";

const [url, token] = process.argv.slice(2);
const browser = await launch();
const page = await open(browser, url);

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const follow = (name) => page.getByRole("link", { name, exact: true }).first().click();
const status = page.locator("main [role=status]").first();

async function paste(label, text) {
  await page.getByLabel(label).clear();
  await page.keyboard.insertText(text);
  await page.keyboard.press("Enter");
}

await page.getByLabel("An admin token").fill(token);
await page.keyboard.press("Enter");
await follow("bank");
await follow("change");
let question;
page.on("dialog", (dialog) => {
  question = dialog.message();
  dialog.accept();
});

await paste("Statements", "UPDATE account SET balance = 3 -- ticket 41\nWHERE id = 2");
await shows("[role=status]", "Rows written");
assert.match(await status.innerText(), /Rows written: 1$/);

// The page cannot tell whether anyone saw that, since it lives on while a reload waits for a frozen node.
await page.reload();
await shows(".card", /have ended.*ticket 41.*Rows written: 1/s);
await paste("Statements", "UPDATE account SET balance = 3 -- ticket 41\nWHERE id = 2");
await shows("[role=status]", "which ran at most once");
assert.match(question, /and it ran/);
await page.getByText("Dismiss").click();

// The next write runs, and its reply is lost.
let lose;
const lost = new Promise((resolve) => (lose = resolve));
await page.route("**/sql", async (route) => {
  await Promise.allSettled([route.fetch(), lost]);
  await route.abort().catch(() => {});
});
const GIFT = "UPDATE account SET balance = balance + 100 WHERE id = 1";
await Promise.all([page.waitForRequest("**/sql"), paste("Statements", GIFT)]);
assert.doesNotMatch(await status.innerText(), /Rows written/);
lose();
await shows("[role=status]", "it is safe to send it again");
await page.unrouteAll({ behavior: "wait" });

await page.reload();
await shows(".card", /may or may not have run.*balance \+ 100/);
await paste("Statements", GIFT);
await shows("[role=status]", /The change of .*, which ran at most once.*Rows written: 1/);
assert.match(question, /and may have run/);
await page.getByText("may or may not have run").waitFor({ state: "detached" });
await page.getByText("Dismiss").click();

// The world says nothing for a while, as beside a frozen replica. Support goes away, and comes back to try again.
let thaw;
const thawed = new Promise((resolve) => (thaw = resolve));
await page.route("**/v1/worlds/bank/**", async (route) => {
  await thawed;
  await route.continue().catch(() => {});
});
const [BONUS, MISTAKE] = [GIFT.replace("100", "1000"), "UPDATE account SET gold = 1 WHERE id = 1"];
for (const statement of [BONUS, BONUS, MISTAKE]) {
  await paste("Statements", statement);
  await shows("[role=status]", "waiting for the world");
  await follow("logs");
  await page.getByRole("link", { name: "changes to bank" }).click();
  await shows(".card code", statement);
}
thaw();
await shows(".card", /have ended.*balance \+ 1000.*Rows written: 1/);
await shows(".card", /have ended.*gold = 1.*not done/);
await page.unrouteAll({ behavior: "wait" });
assert.equal(await page.locator("[data-key]").count(), 2);
for (const _ of [BONUS, MISTAKE]) await page.getByText("Dismiss").first().click();
await page.getByText("have ended").waitFor({ state: "detached" });

await follow("tables");
await paste("Query", "SELECT COUNT(*) AS n FROM account -- the rich\nWHERE balance > 3");
await shows(".grid", /^n\s*1$/);
await ask("count the players");

// This is how the directory lists a world once a dead voter has lost its seat.
await page.route("**/v1/worlds", async (route) => {
  const response = await route.fetch().catch(() => {});
  if (!response?.ok()) return route.abort().catch(() => {});
  const json = await response.json();
  Object.assign(json.worlds[0], { voters: ["a", "b"], joining: ["c"] });
  await route.fulfill({ response, json }).catch(() => {});
});
await ask("kill the third node");
await page.goto(url);
await shows("tr", /bank\s*2 of 3 copies/);

await page.unrouteAll({ behavior: "ignoreErrors" });
await browser.close();
process.exit();
