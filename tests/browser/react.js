// Plays tests/packages/app.tsx, in a bank whose first accounts hold 100 each.

import assert from "node:assert/strict";
import { ask, launch, open } from "./chromium.js";

const browser = await launch();
const page = await open(browser, process.argv[2]);
const sees = (id, text) => page.waitForSelector(`#${id}:text-is("${text}")`);
const press = (name) => page.getByRole("button", { name }).click();

await sees("first", "100 100");
await sees("mistake", "bad_query");
await press("pay");
await sees("first", "99 101");
await sees("twin", "99 101");

// A call shows in the predicted rows while it has not even been sent.
await sees("cheers", "0 0");
await page.evaluate(() => {
  window.sendCalls = world.holdCalls();
});
await press("cheer");
await press("cheer");
await sees("cheers", "0 2");
await page.evaluate(() => sendCalls());
await sees("cheers", "2 2");

// One component's leaving does not take the query from another.
await press("hide");
await press("say");
await press("pay");
await sees("first", "98 102");
assert.equal(await page.textContent("#heard"), "heard hello");

// A query that a busy node refuses is asked for again, and one that no component shows leaves the view.
await page.evaluate(() => {
  world.subscribe = () => {
    delete world.subscribe;
    return Promise.reject({ code: "overloaded", isTransient: true, retryAfterMs: 10 });
  };
});
await press("narrow");
await sees("first", "98");
await page.waitForFunction(() => world.tables.account.size === 1);

await ask(await page.evaluate(() => world.node));
await press("pay");
await sees("first", "97");
await sees("state", "connected");

await press("leave");
await page.waitForFunction(() => world.node === undefined);
await sees("state", "failed");
await browser.close();
process.exit();
