"""More worlds than fit are written to in turn while the archive is away, and so sleep in debt. Then come the faults that are named:
`kill`, `roll`, `repair`, `drain`, `failover`, `delete`, `template`, `visit`. Once the archive is back, and with no further call, it must get every write with no gap.

`--spool` keeps little log in memory. With `--late`, the faults come as the archive returns. `--five` has five nodes. With `--quiet` nothing is written first. The control's archive works.
"""
import random
from steps import *

flags = ["--memory-mb", "100", "--sleep-after-ms", "2000", "--archive-snapshot-interval", "5s", "--snapshot-log-bytes", "200000"]
flags += ["--archive-backlog-bytes", "100000"] * ("--spool" in sys.argv) + ["--repair-grace-ms", "3000"] * ("repair" in WORDS)
cluster = brisk_cluster(*flags, count=5 if "--five" in sys.argv else 4 if {"repair", "drain"} & set(WORDS) else 3)
worlds, began = [f"w{it}" for it in range(12 if "--five" in sys.argv else 8)], time.monotonic()
written = {it: [] for it in worlds}


def note(*words):
    say(f"{time.monotonic() - began:5.1f}", *words)


def visit(world, count):
    for _ in range(count):
        written[world].append(os.urandom(2000).hex())
        cluster.call(world, "write", text=written[world][-1])


with open(f"{FOLDER}/notes.jsonl", "w") as file:
    file.writelines(json.dumps({"id": it + 1, "text": "x" * 40_000}) + "\n" for it in range(350))
for world in worlds:
    need(until(lambda world=world: cluster.run("publish", module(), "--world", world)[0] == 0, 30, 1), f"no room for {world}")
    cluster.must("import", "note", f"{FOLDER}/notes.jsonl", "--world", world, "--piecemeal")
    cluster.archived(world); time.sleep(1.5)
lives = {it: cluster.life(it) for it in worlds}
starts = {it: cluster.call(it, "version") for it in worlds}
time.sleep(4); note("the archive goes")
if not CONTROL:
    os.rename(ARCHIVE, f"{ARCHIVE}-away"); open(ARCHIVE, "w").close()
for world in [] if "--quiet" in sys.argv else worlds + random.sample(worlds, 4):
    visit(world, 30); note("visited", world)


def bring_back():
    if not CONTROL:
        os.remove(ARCHIVE); os.rename(f"{ARCHIVE}-away", ARCHIVE); note("the archive is back")


time.sleep(3)
if "--late" in sys.argv:
    bring_back()
for fault in WORDS:
    note(fault)
    if fault == "kill":
        cluster.lose(); cluster.start()
    elif fault == "roll":
        for node in cluster.nodes:
            node.stop(); node.start(); is_ready = until(node.is_ready, 30); note(node.name, "is ready:", is_ready)
            if not is_ready:
                reason = node.ask("GET", "/v1/ready"); note(reason)
                [note(it, other.name, other.ask("GET", f"/v1/worlds/{it}/status")[1]) for it in worlds for other in cluster.nodes]
                bring_back(); note(until(node.is_ready, 45))
                verdict(True, f"node {node.name} is not ready 30 s after its restart: {reason}")
    elif fault == "repair":
        for node in cluster.nodes:
            node.kill(); time.sleep(8); node.start(); note("ready:", until(node.is_ready, 15), node.ask("GET", "/v1/ready")[1])
    elif fault == "visit":
        for world in worlds:
            is_up = until(lambda world=world: cluster.nodes[0].ask("POST", f"/v1/worlds/{world}/call/version", {})[0] == 200, 45, 0.5)
            note("visited", world, is_up)
            if not is_up:
                cluster.show("status", "--world", world); cluster.show("node", "list"); bring_back()
                note("it answers:", until(lambda world=world: cluster.rows(world, "SELECT * FROM got") is not None, 40))
                [note(it, [(node.name, said.get("role"), said.get("position"), str(said.get("refusal"))[:32]) for node in cluster.nodes
                           if "role" in (said := node.ask("GET", f"/v1/worlds/{it}/status")[1])]) for it in worlds]
                verdict(True, f"`{world}` took no call for 45 s, though no other world was in use")
    elif fault == "drain":
        cluster.show("node", "drain", "a", seconds=25)
    elif fault == "failover":
        [cluster.show("failover", "--world", it) for it in worlds[:3]]
    elif fault == "template":
        cluster.show("world", "template", "w1", "--expire-after", 600)
    elif fault == "delete":
        cluster.show("world", "delete", "w0", "--yes", *["--force"] * ("--late" not in sys.argv), seconds=40)
        worlds = worlds if "--late" in sys.argv else worlds[1:]  # A forced deletion need not keep its writes.
if "--late" not in sys.argv:
    time.sleep(3); bring_back()


def lack(world):
    code, text = cluster.run("changes", "--world", world, "--life", lives[world], "--after", starts[world])
    missing = sum(it not in text for it in written[world])
    return (missing or code) and f"{missing} of {len(written[world])} writes are missing, exit {code}: {text[-200:] if code else ''}"


def lacks():
    return {it: found for it in worlds if (found := lack(it))}


until(lambda: not lacks(), 45, 2); note("lacks", wrong := lacks())
time.sleep(5)
for node in cluster.up():
    metrics = subprocess.run(["curl", "-s", "-H", f"Authorization: Bearer {OWNER[0]}", f"{node.url}/metrics"], capture_output=True, text=True).stdout
    note(node.name, node.process.poll(), node.ask("GET", "/v1/ready"), [it for it in metrics.splitlines() if it.startswith("reprise_") and ("archive_f" in it or "archive_a" in it or "asleep" in it) and not it.endswith(" 0")][:12],
         "spools:", [it for _, _, names in os.walk(node.data) for it in names if it.startswith("unsent")])
cluster.show("backups")
if not wrong:
    time_asked = moment(); time.sleep(3); cluster.lose()
    forced = ["--except", "w0"] * ("w0" not in worlds)  # The archive does not know of a forced deletion.
    code, text = cluster.show("restore", "--all", "--at", time_asked, "--dry-run", *forced)
    wrong = code and text
verdict(wrong, wrong)
