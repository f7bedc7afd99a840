// An operator follows a message in the console, from a held outbox to an outcome that fails.
//
// `crates/cli/tests/cluster/outside_tools.rs` gives this a node's URL and a token, and runs the commands that it prints.

import assert from "node:assert/strict";
import { ask, launch, open } from "./chromium.js";

const [url, token] = process.argv.slice(2);
const browser = await launch();
const page = await open(browser, url, { width: 1280, height: 860 });
const row = (hasText) => page.locator("tr", { hasText }).first().waitFor();

await page.getByLabel("An admin token").fill(token);
await page.keyboard.press("Enter");
for (const name of ["west", "outside"]) {
  await page.getByRole("link", { name, exact: true }).first().click();
}
await page.getByText("held", { exact: true }).waitFor();
await row(/east\s*arrive/);
await row("<b>yes</b>");
await row("signed with signing");
assert.doesNotMatch(await page.content(), /hush/);

await ask("outbox release --world west");
await row("the books are closed");
await page.getByText("Nothing waits.").waitFor();

await browser.close();
process.exit();
