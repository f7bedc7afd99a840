// C22. The world is deleted for good under its players.
import { cluster, main, player, sleep } from "./lab/lab.mjs";
import { each } from "./lab/steps.mjs";

await main(async () => {
  const site = await cluster();
  await site.publish("first");
  const players = await each((language) => player(language, site.urls));
  await site.cli("world", "delete", "w", "--yes");
  await sleep(2000);
  return Promise.all(players.map(async (it) => {
    const verdict = await it.begin("bump", 1, 0)(Number(process.env.WAIT ?? 70) * 1000);
    console.log(`${it.language}: a call: ${verdict}; last word: ${it.lines.at(-1)}`);
    return !verdict && `${it.language} never learnt that the world is gone`;
  }));
});
