// An operator opens a world whose tick keeps failing.
//
// `crates/cli/tests/cluster/stuck_ticks.rs` gives this a node's URL and a token.

import { launch, open } from "./chromium.js";

const [url, token] = process.argv.slice(2);
const browser = await launch();
const page = await open(browser, url, { width: 1280, height: 860 });

await page.getByLabel("An admin token").fill(token);
await page.keyboard.press("Enter");
await page.getByText("a timer keeps failing").waitFor();
await page.getByRole("link", { name: "horde", exact: true }).first().click();
await page.getByText("Repeating timers that keep failing").waitFor();
await page.locator("tr", { hasText: /tick.*failing.*budget/ }).waitFor();

await browser.close();
process.exit();
