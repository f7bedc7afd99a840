// A page stays connected while the debugger holds its scripts still, as a background tab's may be.
//
// `crates/cli/tests/cluster/presence.rs` gives this a node's URL.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { ask, launch, open } from "./chromium.js";

const node = process.argv[2];
const source = readFileSync(
  new URL("../../sdk/typescript/dist/reprise.js", import.meta.url),
  "utf8",
);
const browser = await launch();
const page = await open(browser, `${node}/v1/health`);

await page.evaluate(
  async ([source, node]) => {
    const module = URL.createObjectURL(new Blob([source], { type: "text/javascript" }));
    const { Client } = await import(module);
    // With this much patience the page never pings, so only the browser can speak for it.
    const patience = { idleMs: 600_000 };
    window.client = await Client.connect({ nodes: [node], world: "mischief", patience });
    window.breaks = [];
    window.client.onDisconnected((reason) => window.breaks.push(reason.message));
  },
  [source, node],
);

const tab = await page.context().newCDPSession(page);
await tab.send("Debugger.enable");
const paused = new Promise((resolve) => tab.once("Debugger.paused", resolve));
const resumed = tab.send("Runtime.evaluate", { expression: "debugger" });
await paused;
await ask("wait until a silent client has been given up");
await tab.send("Debugger.resume");
await resumed;

const breaks = await page.evaluate(async () => {
  await window.client.sql("SELECT * FROM tally");
  return window.breaks;
});
// A busy node may send its clients away, but not for this reason.
const timeouts = breaks.filter((reason) => reason.includes("ping"));
assert.deepEqual(timeouts, []);
await browser.close();
process.exit();
