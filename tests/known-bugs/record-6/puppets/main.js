// Does what each line of its input says, and prints all that its clients are told. See ../puppets.py.
import { createInterface } from "node:readline";
import WebSocket from "ws";
import { World } from "./world.js";

const [NAMED, SAMPLED] = process.argv.slice(2);
const worlds = new Map();
const list = (rows, show) => [...rows].map(show).join(",");
const pairs = (rows) => list(rows, (row) => Object.values(row).join(":"));

async function open(id, name, nodes, discover, say) {
  const onWaiting = (_reason, ms) => say("waiting", Math.round(ms));
  const world = await World.connect({
    nodes: nodes.split(","),
    world: name,
    discover: discover === "1",
    timestamps: true,
    onWaiting,
    WebSocket,
  });
  const [named, sampled] = [world.result(NAMED), world.result(SAMPLED)];
  world.events.moved.on(({ n }) => say("event", n));
  world.onUpdate(({ position, missedEvents }) =>
    say(
      "update",
      position,
      +missedEvents,
      pairs(world.tables.purse),
      pairs(named),
      pairs(sampled),
      sampled.sampledAt ?? 0,
      (world.clock?.updatedAt ?? 0) * 1000,
    ),
  );
  world.onConnected((url) => say("connected", url, world.identity));
  world.onDisconnected((error) => say("disconnected", error.code, error.message));
  world.onViewLost((error) => say("lost", error.code, error.message));
  world.onQueryLost((_sql, error) => say("lost", error.code, error.message));
  world.onClosed((error) => say("closed", error?.code ?? "", error?.message ?? ""));
  worlds.set(id, world);
  say("connected", world.node, world.identity);
}

for await (const line of createInterface({ input: process.stdin })) {
  const [id, verb, number, ...words] = line.split("\t");
  const [world, say] = [worlds.get(id), (...told) => console.log([id, ...told].join("\t"))];
  const refused = (error) => say("refused", number, error.code, error.message);
  if (verb === "open")
    open(id, number, ...words, say).catch((error) => say("closed", error.code, error.message));
  if (verb === "close") world.close();
  if (verb === "view") world.setView(words).then(() => say("viewed", number), refused);
  if (verb === "query")
    world
      .sql(words[0])
      .then((found) => say("rows", number, found.position, pairs(found.rows)), refused);
  if (verb === "call") {
    const [op, kind, a, b, amount, timeoutMs] = words.map(Number);
    world.reducers.act
      .attempt({ op, kind, a, b, amount }, timeoutMs ? { timeoutMs } : {})
      .then((it) =>
        say(
          "verdict",
          number,
          it.outcome,
          it.position ?? 0,
          it.value ?? 0,
          it.error?.code ?? "",
          it.error?.message.split("\n")[0] ?? "",
        ),
      );
  }
}
process.exit();
