"""The archive is away while all three of a world's voters are drained, so only their copies have the first writes of the outage.
Then come the steps that are named. Once the archive is back it must get every write with no gap, and the drained nodes must let go.

`--no-room` leaves no disk for a spool, `--spool` keeps little log in memory, and `--sleep` lets worlds sleep. The control's archive works.
`shrink` takes the disk from 8 GiB to 1.8 GiB, and needs `unshare -m`.
"""
from steps import *

if "shrink" in WORDS:
    secrets = open(f"{FOLDER}/secrets.json").read()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", FOLDER], check=True)
    os.write(os.open(f"{FOLDER}/secrets.json", os.O_CREAT | os.O_WRONLY, 0o600), secrets.encode())
flags = ["--archive-snapshot-interval", "5s", "--snapshot-log-bytes", "100000", "--memory-mb", "400"]
flags += ["--archive-spare-disk-bytes", str(1 << 60)] * ("--no-room" in sys.argv) + ["--sleep-after-ms", "2000"] * ("--sleep" in sys.argv)
flags += ["--archive-backlog-bytes", "50000"] * ("--spool" in sys.argv) + ["--repair-grace-ms", "3000"] * ("repair" in WORDS)
cluster, began = brisk_cluster(*flags), time.monotonic()
worlds, old, new = ["w0", "w1"], cluster.nodes[:], [Node(cluster, it) for it in "def"]
written, is_away = {it: [] for it in worlds}, False


def note(*words):
    say(f"{time.monotonic() - began:5.1f}", *words)


def write(count=40):
    for world in worlds:
        for _ in range(count):
            written[world].append(os.urandom(2000).hex())
            cluster.call(world, "write", text=written[world][-1])


def files(node, start):
    return {it: os.path.getsize(f"{node.data}/{it}") for it in os.listdir(node.data) if it.startswith(start)}


def look():
    for node in cluster.up():
        said = node.ask("GET", f"/v1/worlds/{worlds[-1]}/status")[1]
        note(node.name, node.process.poll(), node.ask("GET", "/v1/ready")[0], said.get("role"), said.get("position"), str(said.get("refusal") or said.get("error"))[:70], str(said.get("archive"))[:150], files(node, "unsent"))


def drain(nodes):
    for node in nodes:
        code, text = cluster.run("node", "drain", node.name, seconds=60)
        note("drain", node.name, code, text[-250:] if code else "")


def undrain(nodes):
    [cluster.must("node", "resume", it.name) for it in nodes]


def set_archive(away):
    global is_away
    if away != is_away and not CONTROL:
        if away:
            os.rename(ARCHIVE, f"{ARCHIVE}-away"); open(ARCHIVE, "w").close()
        else:
            os.remove(ARCHIVE); os.rename(f"{ARCHIVE}-away", ARCHIVE)
    is_away = away


cluster.publish(*worlds); cluster.archived(*worlds)
lives, starts = {it: cluster.life(it) for it in worlds}, {it: cluster.call(it, "version") for it in worlds}
cluster.nodes += new; cluster.start(); time.sleep(1)
set_archive(True); write(100)
for step in WORDS:
    note(step)
    match step:
        case "drain": drain(old)
        case "repair":
            for node in old:
                node.kill(); time.sleep(12); write(5)
            [it.start() for it in old]
        case "wait": time.sleep(15)
        case "write": write()
        case "kill": [it.kill() for it in old]; [it.start() for it in old]; time.sleep(3)
        case "restart": [(it.stop(), it.start()) for it in old]; time.sleep(3)
        case "stop": [it.stop() for it in old]
        case "start": [it.start() for it in old]; time.sleep(3)
        case "retire": [cluster.show("node", "retire", it.name, seconds=15) for it in old]
        case "alarms":
            for node in old:
                metrics = subprocess.run(["curl", "-s", "-H", f"Authorization: Bearer {OWNER[0]}", f"{node.url}/metrics"], capture_output=True, text=True).stdout
                note(node.name, node.process.poll(), [it for it in metrics.splitlines() if it.startswith("reprise_archive")][:10])
        case "loss" | "ruin":
            lost = new[:2] if step == "loss" else new
            [it.kill() for it in lost]; [(it.wipe(), it.start()) for it in lost]; time.sleep(8)
            cluster.show("recover", "--accept-loss", seconds=60); time.sleep(3)
        case "shrink": subprocess.run(["mount", "-o", "remount,size=1800m", FOLDER], check=True)
        case "lose": cluster.lose(); [it.start() for it in cluster.nodes]; time.sleep(5)
        case "return": undrain(old); drain(new); old, new = new, old
        case "reader": undrain(old); [cluster.show("copy", "add", it.name, "--world", world) for it in old for world in worlds]
        case "delete": cluster.show("world", "delete", "w0", "--yes", *["--force"] * is_away, seconds=40); worlds.remove("w0")
        case "back": set_archive(False)
        case "look": look(); cluster.show("node", "list")
        case _: need(False, f"no step {step}")
look(); set_archive(False); note("the archive is back")


def lack(world):
    code, text = cluster.run("changes", "--world", world, "--life", lives[world], "--after", starts[world])
    expected = written[world] if world in worlds else written[world][:100]  # A forced deletion need not keep its last writes.
    missing = sum(it not in text for it in expected)
    return missing and f"{missing} of {len(expected)} writes are missing, exit {code}: {text[-200:] if code else ''}"


def lacks():
    return {it: found for it in written if (found := lack(it))}


until(lambda: not lacks(), 25, 2); note("lacks", wrong := lacks())
[it.kill() for it in old if "retire" in WORDS]
wrong |= {f"rows of {it}": "differ" for it in worlds if sorted(cluster.notes(it) or []) != sorted(written[it])}
if not until(lambda: not any(files(it, "unsent") for it in cluster.nodes), 15):
    wrong["spools"] = "remain"
look()
for node in cluster.nodes:
    [note(node.name, it[:230]) for it in node.log().splitlines() if any(word in it for word in ("gap", "panic", "aside", "given up"))]
verdict(wrong, wrong)
