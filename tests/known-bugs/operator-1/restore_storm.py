"""Worlds trade, come and go, and the cluster is lost, three times over. Each time one `restore --all` is cut short at random requests and run again.

It takes a seed. `--at` restores to a time, `--steps` leaves some worlds for a second step, and `--last` begins on $REPRISE_LAST.
"""
import itertools, random, re, select, socket
import rig
from steps import *

random.seed(int(WORDS[0]) if WORDS else 1)
numbers, gone, cuts = itertools.count(1), set(), 0
first = os.environ["REPRISE_LAST"] if "--last" in sys.argv else REPRISE
rig.REPRISE = first
wasm, payees = module(), {}


def cut_short(cluster, words, writes):
    """Kills the command just after so many requests that change something. Says whether it got that far."""
    door, left = socket.create_server(("127.0.0.1", 0)), [writes]
    child = spawn([REPRISE, "restore", *words], env={**cluster.variables(), "REPRISE_URL": f"http://127.0.0.1:{door.getsockname()[1]}"},
                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def carry(near):
        with near, socket.create_connection(("127.0.0.1", cluster.nodes[0].port)) as far:
            try:
                while data := (side := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                    (far if side is near else near).sendall(data)
                    left[0] -= bool(side is near and re.match(rb"PUT|POST|DELETE", data))
                    if left[0] <= 0:
                        child.kill()
            except OSError:
                pass

    def accept():
        while True:
            threading.Thread(target=carry, args=[door.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    text = child.communicate()[0]
    say(f"restore {words}, cut at {writes}: exit {child.returncode}\n{text}")
    if child.returncode > 0:
        verdict("--steps" not in sys.argv or "--accept-loss" not in text, f"the restore is refused: {text}", "a later step is refused")
    time.sleep(0.5)
    return child.returncode != 0


def trade(cluster, worlds, stop):
    while not stop.is_set():
        (sender, to), n = random.sample(worlds, 2), next(numbers)
        payees[n] = to
        random.choice(cluster.nodes).ask("POST", f"/v1/worlds/{sender}/call/pay", {"to": to, "n": n}, seconds=3)
        time.sleep(random.random() * pace)


def check(cluster):
    # A copy that had just been deleted may come back.
    worlds = [it for it in cluster.worlds() if not it.startswith("copy")]
    [cluster.must("outbox", "release", "--world", it) for it in worlds]
    cluster.settled(*worlds, seconds=60)
    sent = {n: outcome for it in worlds for n, outcome in cluster.sent(it).items()}
    got = [n for it in worlds for n in cluster.got(it)]
    distinct = set(got)
    wrong = {"missing worlds": set(lasting) - set(worlds), "doubled": len(got) - len(distinct),
             "lost": [(n, payees[n], it) for n, it in sent.items() if payees[n] in worlds and (it != "Delivered" or n not in distinct)],
             "never sent": [n for n in got if n not in sent and n not in gone]}
    say(len(sent), "coins in", worlds)
    if any(wrong.values()):
        verdict(True, str(wrong)[:1500])
    return len(sent)


lasting = [f"w{it}" for it in range(5)]
cluster = brisk_cluster(program=first)
cluster.publish(*lasting, wasm=wasm); cluster.publish("idle", "solo", wasm=wasm, accept=False); cluster.archived(*lasting)
for turn in range(3):
    stop, pace = threading.Event(), random.choice([0.01, 0.1, 0.6])
    if random.random() < 0.5 and "solo" in cluster.worlds():
        point = cluster.call("solo", "write", text="kept"); life = cluster.life("solo"); cluster.archived("solo"); cluster.delete("solo")
        cluster.must("restore", "--world", "solo", "--life", life, "--at", point)
    threads = [threading.Thread(target=trade, args=[cluster, lasting, stop], daemon=True) for _ in range(3)]
    [it.start() for it in threads]
    time.sleep(1.5)
    if random.random() < 0.5 and cluster.program == REPRISE:
        cluster.must("restore", "--world", "w0", "--life", cluster.life("w0"), "--as", f"copy{turn}", "--closed"); cluster.delete(f"copy{turn}")
    at, passing = [], random.randrange(3)
    for it in range(passing + 1):
        if "--at" in sys.argv and not at and (it == passing or random.random() < 0.5):
            at = ["--at", moment()]; time.sleep(2)
        if it < passing:
            name, n = f"fair{turn}{it}", next(numbers)
            cluster.publish(name, wasm=wasm); payees[n] = random.choice(lasting); pay(cluster, name, payees[n], n); gone.add(n); cluster.delete(name)
    time.sleep(random.choice([0, 0, 0.3, 1]))
    cluster.lose(); stop.set(); [it.join() for it in threads]
    cluster = brisk_cluster()
    words = ["--all", *at, *(["--assume-idle"] if first != REPRISE and at and not turn else [])]
    cluster.must("restore", *words, "--dry-run")
    if "--steps" in sys.argv:
        cut_short(cluster, [*words, "--except", ",".join(random.sample(lasting, 2))], 9999)
    while cut_short(cluster, words, random.randrange(1, 90) + cuts):
        cuts += 1
    coins, worlds = check(cluster), cluster.worlds()
    cut_short(cluster, words, 9999)
    if cluster.worlds() != worlds:
        verdict(True, f"one more run has changed {worlds} to {cluster.worlds()}")
    cluster.archived(*worlds)
verdict(False, "", f"{coins} coins, {cuts} cuts")
