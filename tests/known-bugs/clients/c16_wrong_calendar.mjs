// C16. Node b's calendar jumps a day ahead. Then the players' own node, a, is lost. Node c would serve them.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { cluster, main, player, proxy, sleep, upFlags, WORK } from "./lab/lab.mjs";
import { each, issuer, last } from "./lab/steps.mjs";

await main(async () => {
  execFileSync("cc", ["-shared", "-fPIC", "-o", `${WORK}/skew.so`, new URL("lab/skew.c", import.meta.url).pathname]);
  upFlags.push("--env", `LD_PRELOAD=${WORK}/skew.so`, "--env", `SKEW_FILE=${WORK}/skew-{name}`);
  const { flags, sign } = issuer();
  const site = await cluster(3, ...flags);
  await site.publish("first");
  const [a, b, c] = await Promise.all(site.urls.map(proxy));
  b.cut(), c.cut();
  const players = await each((language) => player(language, [a.url, b.url, c.url], sign(language)));
  fs.writeFileSync(`${WORK}/skew-b`, "");
  (b.isCut = false), a.cut();
  await sleep(3000);
  c.isCut = false;
  await sleep(3000);
  return Promise.all(players.map(async (it) => {
    console.log(`${it.language}: ${last(it, "closed") ?? "open"}; a call: ${await it.ask("bump", 1, 0)}`);
    return last(it, "closed") && `${it.language} stopped for good`;
  }));
});
