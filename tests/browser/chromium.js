// Starts the Chromium that is on the path, for tests that drive a page.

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
export async function open(browser, url, viewport = { width: 960, height: 640 }) {
  const page = await browser.newPage({ viewport });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => {
    throw error;
  });
  await page.goto(url);
  return page;
}

/** Has the test that started this story do something to the cluster. */
export async function ask(wish) {
  console.log(wish);
  await once(process.stdin, "data");
}
