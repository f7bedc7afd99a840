// Starts the Chromium that is on the path, for tests that drive a page.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { once } from "node:events";
import { chromium } from "playwright-core";

/** Only a test that is going to fail waits this long. */
const PATIENCE_MS = 120_000;

export function launch() {
  const executablePath = execSync("command -v chromium", { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** Opens a tab of its own. Anything that the page throws fails the test. */
export async function open(browser, url, viewport = { width: 960, height: 640 }, device = {}) {
  const page = await browser.newPage({ viewport, ...device });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => {
    throw error;
  });
  await page.goto(url);
  return page;
}

/** The same, on a small phone with a touch screen. */
export function openOnPhone(browser, url) {
  return open(browser, url, { width: 360, height: 640 }, { isMobile: true, hasTouch: true });
}

/** Fails unless a control is large enough for a finger, and lies within the width of the screen. */
export async function assertFingerFits(control) {
  await control.waitFor();
  const { x, width, height } = await control.boundingBox();
  const isInSight = x >= 0 && x + width <= control.page().viewportSize().width;
  assert.ok(isInSight && Math.min(width, height) >= 44, `${control}: ${width}×${height} at ${x}`);
}

/** Saves a picture of the page, if `SCREENSHOTS` names a folder for it. */
export async function photograph(page, name) {
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: `${folder}/${name}.png` });
}

/** Has the test that started this story do something to the cluster. */
export async function ask(wish) {
  console.log(wish);
  await once(process.stdin, "data");
}
