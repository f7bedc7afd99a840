"""Worlds with some megabytes of rows are played and trade, with an archive in SeaweedFS ($WEED) behind a link that fails now and then.

Nodes are killed and paused, and moments are checked against the record. The cluster is then lost, and the new one's nodes fail during `restore --all`.
It takes a seed. With `last` the play begins on $REPRISE_LAST, which is upgraded under load.
"""
import itertools, random, select, socket
from steps import *

random.seed(int(WORDS[0]))
wasm, worlds, numbers, record, stop = small_module("coins.rs"), ["w0", "w1", "w2"], itertools.count(1), [], threading.Event()
ports = {it: free_port() for it in ("s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc")}
os.mkdir(f"{FOLDER}/store")
json.dump({"identities": [{"name": "studio", "credentials": [{"accessKey": "key", "secretKey": "key"}], "actions": ["Admin"]}]}, open(f"{FOLDER}/store/users.json", "w"))
spawn([os.environ["WEED"], *"""server -dir=. -s3 -s3.config=users.json -ip=127.0.0.1 -ip.bind=127.0.0.1 -s3.ip.bind=127.0.0.1 -master.telemetry=false -s3.port.iceberg=0
       -master.peers=none -master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock""".split(),
       *[f"-{flag}={port}" for flag, port in ports.items()]], cwd=f"{FOLDER}/store", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
door, rate, breaks = socket.create_server(("127.0.0.1", 0), backlog=256), [0], itertools.count()


def carry(near):
    try:
        with near, socket.create_connection(("127.0.0.1", ports["s3.port"])) as far:
            while data := (side := select.select([near, far], [], [])[0][0]).recv(1 << 18):
                is_broken = random.random() < rate[0]
                (far if side is near else near).sendall(data[:random.choice([len(data), random.randrange(len(data))])] if is_broken else data)
                if is_broken:
                    return next(breaks)
    except OSError:
        pass


def accept():
    while True:
        threading.Thread(target=carry, args=[door.accept()[0]], daemon=True).start()


def play(world):
    while not stop.is_set():
        n, node = next(numbers), random.choice(cluster.nodes)
        if n % 3:
            status, reply = node.ask("POST", f"/v1/worlds/{world}/call/write", {"text": f"{n} " + os.urandom(2000).hex()}, seconds=3)
            record.extend([(world, n, reply["position"], time.time())] if status == 200 else [])
        else:
            node.ask("POST", f"/v1/worlds/{world}/call/pay", {"to": random.choice(worlds), "n": n}, seconds=3)
        time.sleep(0.02)


def harm():
    node, kind = random.choice(cluster.nodes), random.choice(["kill", "kill", "pause", "all", "wipe"])
    say(kind, node.name)
    if kind == "pause":
        node.process.send_signal(signal.SIGSTOP); time.sleep(random.random() * 4); node.process.send_signal(signal.SIGCONT)
    else:
        {"kill": node.kill, "all": cluster.lose, "wipe": node.wipe}[kind](); time.sleep(random.random() * 2)
    cluster.start()


def check(what, world, texts, before, after):
    has = [int(it.split()[0]) for it in texts]
    distinct, own = set(has), [it for it in record if it[0] == world]
    missing, early = [it for it in own if before(it) and it[1] not in distinct], [it for it in own if after(it) and it[1] in distinct]
    if missing or early or len(has) != len(distinct):
        verdict(True, f"{what} of {world}: lacks {missing[:3]} ({len(missing)}), has {early[:3]}, doubles {len(has) - len(distinct)}")


threading.Thread(target=accept, daemon=True).start()
store = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "key", "AWS_REGION": "us-east-1", "AWS_ALLOW_HTTP": "true", "AWS_ENDPOINT": f"http://127.0.0.1:{door.getsockname()[1]}"}
def found(**more): return brisk_cluster("--snapshot-log-bytes", "400000", "--archive-snapshot-interval", "3s", archive="s3://backups/live", env=store, **more)
make = ["curl", "-sfXPUT", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "-ukey:key", "-Hx-amz-content-sha256:UNSIGNED-PAYLOAD", f"http://127.0.0.1:{ports['s3.port']}/backups"]
need(until(lambda: subprocess.run(make).returncode == 0, 40, 1), "the store has no bucket")
cluster = found(program=os.environ["REPRISE_LAST"] if "last" in WORDS else REPRISE)
cluster.publish(*worlds, wasm=wasm); time.sleep(3); say(cluster.status("w0").get("archive")); cluster.archived(*worlds); rate[0] = 0.03
players = [threading.Thread(target=play, args=[it], daemon=True) for it in worlds]
[it.start() for it in players]
for turn in range(8):
    time.sleep(3)
    if turn == 2 and "last" in WORDS:
        cluster.program = REPRISE; cluster.roll()
    harm()
time.sleep(6); lost_at = time.time(); cluster.lose(); stop.set(); [it.join() for it in players]
cluster.show("backups")
refusals = []
for world, _, position, _ in random.sample([it for it in record if it[3] < lost_at - 5], 15):
    code, text = cluster.run("export", "note", "--world", world, "--at", position, "--plain")
    refusals += [text] * bool(code)
    code or check(f"position {position}", world, [it["text"] for it in objects(text)], lambda it: it[2] <= position, lambda it: it[2] > position)
say("refused:", refusals)
cluster = found()
for attempt in range(6):
    child = spawn([REPRISE, "restore", "--all"], env=cluster.variables(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    until(lambda: child.poll() is not None or cluster.worlds(), pause=0.02)
    while child.poll() is None and attempt < 4:
        time.sleep(random.random() * 0.6); harm()
    say(child.communicate()[0], "exit", child.returncode)
    if child.returncode == 0:
        break
else:
    verdict(True, "restore --all never ends")
[cluster.must("outbox", "release", "--world", it) for it in worlds]; cluster.settled(*worlds)
for world in worlds:
    check("the restore", world, [it["text"] for it in objects(cluster.must("export", "note", "--world", world, "--plain"))], lambda it: it[3] < lost_at - 5, lambda it: False)
sent, got = {n: outcome for it in worlds for n, outcome in cluster.sent(it).items()}, sorted(n for it in worlds for n in cluster.got(it))
verdict(sorted(sent) != got or {*sent.values()} != {"Delivered"} or refusals, f"coins {set(sent) ^ set(got)}, outcomes {set(sent.values())}, {len(refusals)} moments refused",
        f"{len(record)} writes, {len(got)} coins, {next(breaks)} broken links")
