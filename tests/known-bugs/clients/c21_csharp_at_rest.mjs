// C21. A C# game does not call Pump for a while, as in a long loading screen, and its view changes 100 times a second.
import { cluster, main, player, sleep } from "./lab/lab.mjs";

await main(async () => {
  const site = await cluster(1);
  await site.publish("first");
  const it = await player("csharp", site.urls);
  await it.ask("view", "SELECT * FROM counter");
  it.tell("rest");
  for (const began = Date.now(); Date.now() - began < 60000; await sleep(8)) {
    await site.call("bump", { by: 1 });
    if ((await site.sql("SELECT * FROM online")).rows.length === 0) return [`the module saw the player leave after ${((Date.now() - began) / 1000).toFixed(0)} s`];
  }
  return [];
});
