#!/usr/bin/env python3
"""The last release's built modules, generated client and command, through a rolling upgrade and after it. It is no known bug.

$REPRISE_OLD is that release's binary, and $OLD_PROJECT its source. Each command runs against the old nodes first, as a control.
One that replays the archive may then refuse, if it says that the revision is too new for it.
"""
import sys
sys.dont_write_bytecode = True
from rig import *
isolate()

CLIENT = """import WebSocket from "%s/node_modules/ws/wrapper.mjs";
import { existsSync } from "node:fs";
import { World } from "./world.js";
const world = await World.connect({ nodes: process.argv.slice(3), world: "w", WebSocket });
const heard = [], wrong = [];
for (const it of [world.events.deed, world.events.toll]) it.on(({ n }) => heard.push(Number(n)));
await world.subscribe("SELECT * FROM head", "SELECT * FROM deed", "SELECT * FROM toll");
const ran = [];
for (let op = BigInt(Date.now()) * 1000n; ran.length < 50 || !existsSync(process.argv[2]); op++) {
  const n = await world.reducers.act({ op, kind: ran.length %% 25 ? 1 : 16, a: 1, b: 2, pad: "" }).catch((it) => void wrong.push(String(it)));
  if (n && world.tables.head.get(0).n < n) wrong.push(`the view lacks ${n}`);
  if (n) ran.push([String(op), Number(n)]);
  await new Promise((it) => setTimeout(it, 20));
}
process.stdout.write(JSON.stringify({ heard, wrong, ran }), () => process.exit());"""


def commands(rig, world):
    module, archive, rows = rig.module(), ["--archive", f"{rig.folder}/archive"], f"{rig.folder}/rows.jsonl"
    open(rows, "w").write('{"id": 50, "gold": 5}\n')
    lines = [["publish", module, "--plan"], ["publish", module], ["call", "give", "id=1", "gold=5"], ["sql", "SELECT * FROM purse"], ["sql", "UPDATE purse SET gold = 6"],
             ["import", "purse", rows], ["export", "purse"], ["logs"], ["status"], ["quota"], ["timers", "list"], ["messages", "accept", "*"],
             ["outbox", "hold"], ["outbox", "release"], ["setting", "set", "shop", "open"], ["failover"], ["sql", "SELECT * FROM purse", "--at", "latest", *archive],
             ["history", *archive], ["changes", "--tables", "purse", *archive], ["fork", "--as", f"{world}-fork", *archive],
             ["restore", "--as", f"{world}-copy", *archive], ["restore", "--dry-run", *archive]]
    lines = [[*it, "--world", world] for it in lines] + [
        ["world", "list"], ["node", "list"], ["backups", *archive], ["token", "issue", world, "--worlds", world], ["token", "list"], ["token", "revoke", world],
        ["world", "template", world, "--expire-after", "60"], ["world", "match", world, "one"], ["world", "delete", f"{world}--one", "--yes"],
        ["world", "delete", world, "--yes"], ["restore", "--world", world, *archive]]
    results = []
    for it in lines:
        code, text = rig.command(*it)
        results.append((" ".join(os.path.basename(word) for word in it), code, "this binary runs none beyond" in text))
        code == 0 or say(results[-1], text[-500:])
    return results


def story(rig):
    new, rig.program = rig.program, os.environ["REPRISE_OLD"]
    project, os.environ["PROJECT"] = os.environ["PROJECT"], os.environ["OLD_PROJECT"]
    ledger = Rig.__base__.module(rig)
    os.environ["PROJECT"] = project
    nodes = rig.found(flags=["--archive", f"{rig.folder}/archive", "--archive-interval", "500ms"])
    rig.must("publish", ledger, "--world", "w")
    rig.must("generate", ledger, "--language", "typescript", "--out", folder := f"{rig.folder}/client")
    open(f"{folder}/package.json", "w").write('{ "type": "module" }'), open(f"{folder}/main.js", "w").write(CLIENT % project)
    play = lambda: subprocess.Popen(["node", f"{folder}/main.js", f"{folder}/end", *(it.url for it in nodes)], stdout=subprocess.PIPE)
    before, client, wrong = commands(rig, "before"), play(), []
    for node in nodes:
        node.stop().program = new
        rig.await_ready(node.start()), rig.await_ready()
    need(until(lambda: all((it := node.status("w"))["revision"] == it["newest_revision"] for node in nodes), 60), "the revision has not risen")
    say("revision", nodes[0].status("w")["revision"])
    need(until(lambda: nodes[0].act(7, 18)[0] == 200, 30), "no repeating timer")
    after = commands(rig, "after")
    open(f"{folder}/end", "w").close()
    for name, start in ("through the upgrade", lambda: client), ("after it", play):
        seen = json.loads(start().communicate(timeout=120)[0])
        journal = nodes[0].sql("SELECT id, op, kind, b FROM journal ORDER BY id", seconds=20)[1]["rows"]
        ids, heard = {it["op"]: it["id"] for it in journal}, sorted(seen["heard"])
        wrong += seen["wrong"] + [("lost", op) for op, n in seen["ran"] if ids.get(int(op)) != n]
        wrong += [("events", name)] * (heard != list(range(heard[0], heard[-1] + 1)) or not {n for _, n in seen["ran"]} <= set(heard))
        say("the client", name, "made", len(seen["ran"]), "calls and heard", len(heard), "events")
    dues = [it["b"] for it in journal if it["kind"] == 19]
    wrong += [("a saved row", dues)] * (len(dues) != 4 or dues != sorted(set(dues)))
    wrong += [it for it, control in zip(after, before) if it[1] != 0 == control[1] and not (it[2] and "--archive" in it[0])]
    return bool(wrong), f"{sum(it[1] == 0 for it in before)} of {len(before)} commands pass on old nodes, and {sum(it[1] == 0 for it in after)} on new; wrong: {wrong}"


run(story)
