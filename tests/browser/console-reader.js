// The owner looks at a world that has a copy on the confined reader `d`.
//
// `crates/cli/tests/cluster/security/readers.rs` gives this a node's URL and the token.

import { launch, openOnPhone } from "./chromium.js";

const [url, token] = process.argv.slice(2);
const browser = await launch();
const page = await openOnPhone(browser, url);

await page.getByLabel("An admin token").fill(token);
await page.getByRole("button", { name: "Open the console" }).tap();
await page.getByRole("link", { name: "mischief", exact: true }).first().tap();
await page.locator("tbody tr", { hasText: /^d.*read copy/ }).waitFor();

await page.getByRole("link", { name: "tables", exact: true }).first().tap();
await page.getByRole("button", { name: /^note/ }).waitFor();

await browser.close();
process.exit();
