// C8. A one-off query of 5 MB on a link of 8 Mbit/s, which needs 5 s, and then four of them together.
import { cluster, main, player, proxy } from "./lab/lab.mjs";
import { count, each, NOTES } from "./lab/steps.mjs";

await main(async () => {
  const site = await cluster();
  await site.publish("first");
  for (let first = 0; first < 5000; first += 100) await site.call("fill", { first, count: 100, bytes: 1000 });
  const wrong = await each(async (language) => {
    if (language === "typescript") return false; // It cannot even take one: see C6.
    const links = await Promise.all(site.urls.map(proxy));
    links.forEach((link) => (link.down = 1_000_000));
    const it = await player(language, links.map((link) => link.url));
    const alone = await it.begin("sql", NOTES)(30000);
    const together = await Promise.all([1, 2, 3, 4].map(() => it.begin("sql", NOTES)(100000)));
    console.log(`${language}: one alone: ${alone}; four together, after 100 s: ${together.map(String).join(", ")}; ${count(it, "disconnected")} disconnections`);
    return together.includes(undefined) && `${language}: queries never settled`;
  });
  for (const line of (await site.cli("status", "--json")).split("\n")) console.log("refused:", JSON.stringify(JSON.parse(line).refused));
  return wrong;
});
