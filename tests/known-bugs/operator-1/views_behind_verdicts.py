"""TypeScript clients call over links that keep breaking, while their world is restored twice: open, and then closed. No verdict may be ahead of its view."""
from steps import *

PLAYERS = """import { World } from "./world.js"; import fs from "node:fs"; import Socket from "%s/node_modules/ws/wrapper.mjs";
const sleep = (ms) => new Promise((it) => setTimeout(it, ms)), record = [];
class WebSocket extends Socket { constructor(...all) { super(...all); this.on("error", () => {}); setTimeout(() => this.terminate(), 100 + Math.random() * 1500); } }
const clients = await Promise.all(Array.from({ length: 12 }, () => World.connect({ nodes: process.argv.slice(2), world: "w", discover: false, WebSocket })));
await Promise.all(clients.map((it) => it.subscribe("SELECT * FROM note"))); fs.writeFileSync("playing", "");
await Promise.all(clients.map(async (client, id) => {
  let isClosed = false; const calls = []; client.onClosed(() => (isClosed = true));
  for (let n = 0; !isClosed && !fs.existsSync("over"); n++, await sleep(60))
    calls.push(client.reducers.write.attempt({ text: `${id}-${n}` }).then((it) => record.push([`${id}-${n}`, it.outcome, it.position ?? 0, client.position])));
  client.close(); await Promise.all(calls);
}));
fs.writeFileSync("record", JSON.stringify(record)); process.exit(0);
""" % os.environ["PROJECT"]
it, folder = brisk_cluster(), f"{FOLDER}/players"
it.publish("w"); it.must("generate", module(), "--language", "typescript", "--out", folder)
open(f"{folder}/play.js", "w").write(PLAYERS); open(f"{folder}/package.json", "w").write('{"type": "module"}')
players = spawn(["node", "play.js", *[node.url for node in it.nodes]], cwd=folder)
need(until(lambda: os.path.exists(f"{folder}/playing")), "no one plays")
for access in ("--open", "--closed"):
    time.sleep(8); life = it.life("w"); it.delete("w"); it.must("restore", "--world", "w", "--life", life, access)
time.sleep(10); open(f"{folder}/over", "w").close(); need(players.wait(30) == 0, "the players failed")
record, notes = json.load(open(f"{folder}/record")), it.notes("w")
say({outcome: sum(r[1] == outcome for r in record) for outcome in ("committed", "refused", "unknown")}, sum(r[2] > 1e12 for r in record), "after the first restore")
wrong = [r for r in record if r[2] > r[3] or notes.count(r[0]) not in {"committed": [1], "refused": [0]}.get(r[1], [0, 1])]
verdict(wrong, f"{wrong[:5]}")
