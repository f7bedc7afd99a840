// The two tabs of docs/guide/tutorial.md, in headless Chromium. It reads the name of one scene after
// another, plays each, and answers "done". A scene that goes wrong ends the process.

import { createInterface } from "node:readline";
import { launch, open } from "../browser/chromium.js";

const browser = await launch();
const tabs = [await open(browser, process.argv[2]), await open(browser, process.argv[2])];

/** The first tab clicks, and the second sees it there. */
async function walk(percent) {
  const field = tabs[0].locator("#field");
  const { width, height } = await field.boundingBox();
  const share = (percent + 0.5) / 100;
  await field.click({ position: { x: width * share, y: height * share } });
  await tabs[1].waitForSelector(`.player:not(.me)[style*="left: ${percent}%; top: ${percent}%"]`);
}

async function reloadAndCount(steps) {
  for (const tab of tabs) await tab.reload();
  await tabs[0].waitForSelector(`.player.me:text-is("${steps}")`);
  await tabs[1].waitForSelector(`.player:not(.me):text-is("${steps}")`);
}

const scenes = {
  async "two tabs share the world"() {
    for (const tab of tabs) await tab.getByText("2 here").waitFor();
    await walk(20);
  },
  "the tabs play on": () => walk(40),
  "the old tabs play on": () => walk(60),
  "the tabs show one step": () => reloadAndCount(1),
  "the old tabs are told why": () => tabs[1].getByText(/steps.*reprise generate/).waitFor(),
};

for await (const name of createInterface({ input: process.stdin })) {
  await scenes[name]();
  console.log("done");
}
await browser.close();
