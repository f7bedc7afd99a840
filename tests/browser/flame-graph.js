// A developer opens the flame graph of a bank's calls, searches it and zooms in.
//
// `crates/cli/tests/cluster/flame_graphs.rs` gives this the page's file.

import { pathToFileURL } from "node:url";
import { launch, open } from "./chromium.js";

const browser = await launch();
const page = await open(browser, pathToFileURL(process.argv[2]).href);
const box = (name) => page.locator(`g[name^="${name}"]`).first();

await page.getByRole("heading", { name: "bank: 2 calls" }).waitFor();
await box("open (examples/bank/src/lib.rs:").waitFor({ state: "attached" });
await page.getByLabel("Find").fill("INSERT");
await box("[insert]").locator('rect[fill="#e79ce7"]').waitFor();
await box("[insert]").click();
await page.locator('g.fade[name="open"]').waitFor();

await browser.close();
process.exit();
