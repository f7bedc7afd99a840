// C5. A call with 200 kB of arguments on a link of 1 Mbit/s, which needs 1.6 s, and then a small call.
import { cluster, main, player, proxy } from "./lab/lab.mjs";
import { count, each } from "./lab/steps.mjs";

await main(async () => {
  const site = await cluster();
  await site.publish("first");
  return each(async (language) => {
    const links = await Promise.all(site.urls.map(proxy));
    links.forEach((link) => (link.up = 125_000));
    const it = await player(language, links.map((link) => link.url));
    const [large, small] = [it.begin("put", 1, 0, "x".repeat(Number(process.env.BYTES ?? 200_000))), it.begin("bump", 1, 0)];
    const began = Date.now(), verdict = await large(60000);
    console.log(`${language}: after ${((Date.now() - began) / 1000).toFixed(0)} s: the large call: ${verdict}; the small one: ${await small(2000)}; ${count(it, "disconnected")} disconnections`);
    return !verdict && `${language}: the calls never settled`;
  });
});
