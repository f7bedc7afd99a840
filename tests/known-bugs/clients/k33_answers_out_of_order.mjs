// K33. A player's first call runs, and its answer is lost. Its second waits in a paused node while the player moves to another, and reaches the
// primary just before the repeats of both. Each call returns a count, which rises with its position.
import net from "node:net";
import { cleanups, cluster, main, player, sleep } from "./lab/lab.mjs";

await main(async () => {
  const site = await cluster();
  await site.publish("first");
  const { nodes } = site.manifest(), headers = { authorization: `Bearer ${site.token}` };
  const role = async (node) => (await (await fetch(`${node.url}/v1/worlds/w/status`, { headers })).json()).role;
  const [pause, wake] = ["SIGSTOP", "SIGCONT"].map((signal) => (node) => process.kill(node.pid, signal));
  cleanups.push(() => nodes.forEach(wake));
  let link, target, holdsRepeats;
  const relay = net.createServer({ noDelay: true }, (client) => {
    const node = net.connect({ host: "127.0.0.1", port: new URL(target.url).port, noDelay: true });
    const own = (link = { client, node, isDeaf: false, writes: 0 });
    [client, node].forEach((it) => it.on("error", () => {}));
    // The second write is the hello.
    client.on("data", (bytes) => (node.write(bytes), ++own.writes === 2 && holdsRepeats && (node.cork(), (holdsRepeats = false))));
    node.on("data", (bytes) => own.isDeaf || client.write(bytes));
  });
  await new Promise((done) => relay.listen(0, "127.0.0.1", done));

  for (let attempt = 0; attempt < 30; attempt++) {
    const roles = await Promise.all(nodes.map(role));
    const [primary, old, next] = [nodes[roles.indexOf("primary")], ...nodes.filter((_, at) => roles[at] !== "primary")];
    if (!primary || !next) continue;
    target = old;
    const it = await player("typescript", `http://127.0.0.1:${relay.address().port}`, site.token);
    await it.ask("bump", 1, 0);
    const from = it.lines.length;
    link.isDeaf = true;
    const first = it.begin("bump", 1, 0);
    await sleep(100), pause(old), await sleep(10);
    const second = it.begin("bump", 1, 0);
    await sleep(20);
    [target, holdsRepeats] = [next, true];
    link.client.destroy();
    await it.hear("connected", 20000, from);
    pause(primary), wake(old), await sleep(20);
    link.node.uncork(), await sleep(20);
    wake(primary);
    await first(), await second();
    it.child.kill();
    const counts = it.lines.slice(from).flatMap((line) => line.match(/^call \S+ committed (\d+)$/)?.[1] ?? []).map(Number);
    console.log(it.lines.slice(from).join("; "));
    if (counts[0] > counts[1]) return [`the game heard of call ${counts[0]}, and then of call ${counts[1]}`];
  }
  return [];
});
