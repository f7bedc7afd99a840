// C9. One player has two clients. Each view is within the limit, and then both come to one node.
import { cluster, main, player, proxy, sleep } from "./lab/lab.mjs";
import { each, NOTES } from "./lab/steps.mjs";

await main(async () => {
  const site = await cluster();
  await site.publish("first");
  return each(async (language) => {
    const token = await site.guest();
    const view = (from) => Array.from({ length: 20 }, (_, n) => `${NOTES} WHERE slot <> ${from + n}`);
    const link = await proxy(site.urls[1]);
    const [stays, moves] = [await player(language, site.urls[0], token), await player(language, link.url, token)];
    console.log(`${language}: views: ${await stays.ask("view", ...view(100))}, ${await moves.ask("view", ...view(200))}`);
    link.target = site.urls[0];
    link.drop();
    await sleep(3000);
    const [call, emptying] = [moves.begin("bump", 1, 2000), moves.begin("view")];
    const [verdict, emptied] = await Promise.all([call(65000), emptying(65000)]);
    const counter = JSON.stringify((await site.sql("SELECT value FROM counter")).rows);
    console.log(`${language}: after 65 s, a call with a time-out of 2 s: ${verdict}; setView([]): ${emptied}; last word: ${moves.lines.at(-1)}; the world: ${counter}`);
    return [!verdict && `${language}: a call never settled`, !emptied && `${language}: emptying the view never settled`];
  }).then((it) => it.flat());
});
