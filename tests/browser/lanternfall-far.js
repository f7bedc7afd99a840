// Someone plays Lanternfall 100 ms from the server, and their avatar moves in the frame after the key.
//
// From the key on, nothing that the node sends is let through until that frame, so a slow machine proves as much.

import assert from "node:assert/strict";
import { launch, open } from "./chromium.js";

const browser = await launch();
const page = await open(browser, "about:blank", { width: 800, height: 600 });
await page.addInitScript(() => {
  const ONE_WAY_MS = 50;
  window.held = undefined;
  window.WebSocket = class extends WebSocket {
    send(frame) {
      setTimeout(() => super.send(frame), ONE_WAY_MS);
    }
    addEventListener(type, listener) {
      const arrive = (event) => (held ? held.push(() => listener(event)) : listener(event));
      super.addEventListener(type, (event) => setTimeout(arrive, ONE_WAY_MS, event));
    }
  };
  // The camera is on the hero, and is aimed once in each frame.
  window.aims = [];
  const { setTransform } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.setTransform = function (...values) {
    if (this.canvas.id === "scene") aims.push(values[4]);
    setTransform.apply(this, values);
  };
});
await page.goto(process.argv[2]);
await page.getByLabel("Your name").fill("Ada");
await page.keyboard.press("Enter");
await page.locator("#gold", { hasText: "1000" }).waitFor();
await page.waitForFunction(() => aims.length > 10 && new Set(aims.slice(-10)).size === 1);
const [x, y] = (await page.locator("#place").innerText()).split(", ");

const { before, after, place, ore } = await page.evaluate(async () => {
  held = [];
  const before = aims.at(-1);
  for (const code of ["KeyD", "KeyE"]) {
    for (const type of ["keydown", "keyup"]) dispatchEvent(new KeyboardEvent(type, { code }));
  }
  aims.length = 0;
  await new Promise(requestAnimationFrame);
  const text = (id) => document.getElementById(id).textContent;
  const seen = { before, after: [...aims], place: text("place"), ore: text("ore") };
  for (const deliver of held.splice(0)) deliver();
  held = undefined;
  return seen;
});
assert.ok(after.length === 1 && after[0] < before, `the camera went from ${before} to ${after}`);
assert.deepEqual(
  [place, ore],
  [`${x}, ${y}`, "1"],
  "the world has not answered, and the ore is shown",
);

await page.locator("#place", { hasText: `${Number(x) + 1}, ${y}` }).waitFor();
await page.locator("#figures", { hasText: /\d{3} ms · 2 of 3 predicted/ }).waitFor();
await browser.close();
process.exit();
