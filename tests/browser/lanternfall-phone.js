// Someone plays Lanternfall on a phone, by touch alone, beside someone at a desk.
//
// `crates/cli/tests/cluster/browser.rs` gives this the page's URL while the world is down.

import assert from "node:assert/strict";
import { ask, assertFingerFits, launch, open, openOnPhone, photograph } from "./chromium.js";

const browser = await launch();
const ada = await openOnPhone(browser, process.argv[2]);

const shows = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function tap(name) {
  const button = ada.getByRole("button", { name }).first();
  await assertFingerFits(button);
  await button.tap();
}

await shows(ada, "#notice", "not answering");
await ask("start the world");
await ada.locator("#notice").waitFor({ state: "hidden" });
await ada.getByLabel("Your name").fill("灯".repeat(11));
await tap("Enter");
await shows(ada, "#notice", "too long");
await ada.getByLabel("Your name").fill("Ada");
await tap("Enter");
await shows(ada, "#gold", "1000");

const bob = await open(browser, process.argv[2]);
await bob.getByLabel("Your name").fill("Bob");
await bob.keyboard.press("Enter");
await shows(bob, "#gold", "1000");

// Equal texts keep their own lines and names.
await tap("Talk");
for (const [line, page] of [ada, bob, bob].entries()) {
  await page.getByLabel("Chat").fill("hi");
  await page.keyboard.press("Enter");
  await ada.locator("#log li").nth(line).waitFor();
}
assert.deepEqual(await ada.locator("#log li").allTextContents(), ["Adahi", "Bobhi", "Bobhi"]);

await tap("Pack");
for (let made = 1; made <= 8; made++) {
  await tap("Gather");
  await tap("Craft");
  await shows(ada, "#load", `${made} of 8`);
}
await shows(bob, "#log li", /^Ada.*crafts lantern no. 8/);
await tap("Gather");
await shows(ada, "#ore", "1");

// The page notes each toast, since a slow machine might not see one before it goes.
await ada.evaluate(() => {
  const toast = document.getElementById("toast");
  globalThis.toasts = [];
  new MutationObserver(() => toasts.push(toast.textContent)).observe(toast, { childList: true });
  // A double click is warned twice, and only a press that comes later confirms.
  const start = performance.now();
  for (const afterMs of [0, 150, 1500]) {
    performance.now = () => start + afterMs;
    toast.textContent = "";
    document.getElementById("craft").click();
    toasts.push(`${afterMs}: ${toast.textContent.slice(0, 17)}`);
  }
  delete performance.now;
});
assert.deepEqual(await ada.evaluate(() => toasts.slice(0, 3)), [
  "0: Your pack is full",
  "150: Your pack is full",
  "1500: ",
]);
await ada.waitForFunction(() => /Ada’s no. 1 was burned/.test(toasts.join()));

// An offer names its seller, and keeps its row when the one above it goes.
for (const price of [11, 12]) {
  await ada.locator("#price").fill(String(price));
  await tap("Sell");
  await shows(ada, "#pack li", `On offer at ${price}`);
  await shows(bob, "#market li", new RegExp(`^Ada: no. \\dBuy for ${price}$`));
}
const second = bob.getByRole("button", { name: "Buy for 12" });
const place = await second.boundingBox();
await bob.getByRole("button", { name: "Buy for 11" }).click();
await shows(bob, "#market li", "Gone");
await shows(bob, "#pack li", "Ada’s");
assert.deepEqual(await second.boundingBox(), place);

for (const [width, height] of [
  [390, 720],
  [360, 640],
  [640, 360],
]) {
  await ada.setViewportSize({ width, height });
  for (const sheet of ["Market", "Talk", "Pack"]) {
    await tap(sheet);
    await photograph(ada, `lanternfall-${width}-${sheet}`);
    const aroundHero = await ada.evaluate(() =>
      [-24, 0, 24].flatMap((x) =>
        [-24, 0, 24].map(
          (y) => document.elementFromPoint(innerWidth / 2 + x, innerHeight / 2 + y).id,
        ),
      ),
    );
    assert.deepEqual(new Set(aroundHero), new Set(["scene"]), `${sheet} at ${width}`);
  }
}

// Newcomers arrive from 22 to 25 across, and a walk of seven tiles leaves that behind.
await ada.setViewportSize({ width: 360, height: 640 });
const [x, y] = (await ada.locator("#place").innerText()).split(", ");
await ada.touchscreen.tap(180 - 7 * 20, 320);
await shows(ada, "#place", `${x - 7}, ${y}`);
await ada.reload();
await shows(ada, "#who", "Ada");
assert.equal(await ada.locator("#place").innerText(), `${x - 7}, ${y}`);

await browser.close();
process.exit();
