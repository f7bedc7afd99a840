// K33. A player's first call runs, and its answer is lost. Its second is still on its way as it changes nodes, and the new node runs that
// one just after the player has said hello. Each call returns a count, which rises with its position.
import net from "node:net";
import { cleanups, cluster, main, player, sleep } from "./lab/lab.mjs";

await main(async () => {
  const site = await cluster();
  await site.publish("first");
  const headers = { authorization: `Bearer ${site.token}` };
  const role = async (node) => (await (await fetch(`${node.url}/v1/worlds/w/status`, { headers })).json()).role;
  let link, target, onUpgrade;
  const relay = net.createServer({ noDelay: true }, (client) => {
    const node = net.connect({ host: "127.0.0.1", port: new URL(target.url).port, noDelay: true });
    const own = (link = { client, node, isDeaf: false });
    [client, node].forEach((it) => it.on("error", () => {}));
    client.on("data", (bytes) => node.write(bytes));
    node.once("data", () => onUpgrade?.());
    node.on("data", (bytes) => own.isDeaf || client.write(bytes));
  });
  await new Promise((done) => relay.listen(0, "127.0.0.1", done));

  for (let attempt = 0; attempt < 30; attempt++) {
    const { nodes } = site.manifest(), roles = await Promise.all(nodes.map(role));
    const [old, next] = nodes.filter((_, at) => roles[at] !== "primary");
    cleanups.push(() => process.kill(next.pid, "SIGCONT"));
    target = old;
    const it = await player("typescript", `http://127.0.0.1:${relay.address().port}`, site.token);
    await it.ask("bump", 1, 0);
    const [broken, from] = [link, it.lines.length];
    broken.isDeaf = true;
    const first = it.begin("bump", 1, 0);
    await sleep(100);
    broken.node.cork();
    const second = it.begin("bump", 1, 0);
    await sleep(50);
    onUpgrade = () => {
      onUpgrade = undefined;
      process.kill(next.pid, "SIGSTOP");
      broken.node.uncork();
      setTimeout(() => process.kill(next.pid, "SIGCONT"), 100);
    };
    target = next;
    broken.client.destroy();
    await first(), await second();
    it.child.kill();
    const counts = it.lines.slice(from).flatMap((line) => line.match(/^call \S+ committed (\d+)$/)?.[1] ?? []).map(Number);
    console.log(it.lines.slice(from).join("; "));
    if (counts[0] > counts[1]) return [`the game heard of call ${counts[0]}, and then of call ${counts[1]}`];
  }
  return [];
});
