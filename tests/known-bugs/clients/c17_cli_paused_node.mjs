// C17. The first node in REPRISE_URL is paused, and the other two serve.
import { cleanups, cluster, main, sleep } from "./lab/lab.mjs";

await main(async () => {
  const site = await cluster();
  await site.publish("first");
  const { pid } = site.manifest().nodes[0];
  process.kill(pid, "SIGSTOP");
  cleanups.push(() => process.kill(pid, "SIGCONT"));
  await sleep(3000);
  console.log(`with the other two URLs: ${await site.cli("call", "bump", "by=1", "--url", site.urls.slice(1).join())}`);
  const began = Date.now();
  return Promise.all([["call", "bump", "by=1"], ["sql", "SELECT * FROM counter"]].map(async (words) => {
    const failure = await site.cli(...words).then(() => "", (error) => error.stderr.trim());
    console.log(`reprise ${words[0]}, after ${((Date.now() - began) / 1000).toFixed(0)} s: ${failure || "ok"}`);
    return failure && `reprise ${words[0]} failed without trying another node`;
  }));
});
