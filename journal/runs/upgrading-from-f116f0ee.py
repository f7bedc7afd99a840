#!/usr/bin/env python3
"""Upgrades a loaded cluster by a rolling restart, and checks every answer. See the entry of the same name.

Usage: upgrading-from-f116f0ee.py OLD_CHECKOUT NEW_BINARY NEW_FOLDER PLAN [SEED]

PLAN is stops, faults, zones or shuffled. OLD_CHECKOUT has `reprise` and `reprise-chaos` in target/release. It needs Mono, and `npm ci` here.
"""

import http.client, json, os, random, shutil, signal, socket, subprocess, sys, threading, time, uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE, NEW, HOME = (Path(it).resolve() for it in sys.argv[1:4])
PLAN, SEED = sys.argv[4], int((sys.argv[5:] or [1])[0])
OLD, CHAOS = (SOURCE / "target/release" / it for it in ["reprise", "reprise-chaos"])
BUILT, ARCHIVE = HOME.parent / "old-programs", HOME / "archive"
SLEEPERS, CRATES, OPENING = 120, 1000, 1000
TRADERS, PORTS = [f"trader-{it}" for it in range(3)], [f"port-{it}" for it in range(3)]
began, wrong, counts, children, stopping = time.time(), [], {}, [], threading.Event()
lock = threading.Lock()


def say(*words):
    print(f"{time.time() - began:7.1f}", *words, flush=True)


def check(what, got, wanted):
    with lock:
        counts[what] = counts.get(what, 0) + 1
    if got != wanted:
        wrong.append(what)
        say("WRONG", what, str(got)[:400], "and not", str(wanted)[:400])


def until(what, attempt, seconds=120):
    end = time.time() + seconds
    while not (found := attempt()):
        if time.time() > end:
            raise TimeoutError(what)
        time.sleep(0.1)
    return found


def spawn(words, log, **options):
    children.append(subprocess.Popen(words, stdout=open(HOME / log, "a"), stderr=subprocess.STDOUT, **options))
    return children[-1]


def free_port():
    """Below the ports that Linux gives to outgoing connections, which could take a stopped node's."""
    while True:
        with socket.socket() as probe:
            port = random.SystemRandom().randrange(20000, 32000)
            if probe.connect_ex(("127.0.0.1", port)):
                return port


class Cluster:
    def __init__(self, name, size, binary, archive=ARCHIVE, init=()):
        self.folder, self.archive, self.binary = HOME / name, archive, binary
        self.folder.mkdir()
        self.ports = [(free_port(), free_port()) for _ in range(size)]
        self.urls = [f"http://127.0.0.1:{it}" for it, _ in self.ports]
        self.nodes, self.processes, self.binaries = range(size), {}, {}
        for node in self.nodes[:3]:
            self.start(node, binary)
        self.run("cluster", "init", *init, f"--url={','.join(self.urls[:3])}")
        for node in self.nodes[3:]:
            self.start(node, binary)
        self.ready()

    def start(self, node, binary=None, *flags):
        self.binaries[node] = binary = binary or self.binaries[node]
        (public, peer), data = self.ports[node], self.folder / f"n{node}"
        words = [binary, "node", "--insecure", f"--name=n{node}", f"--data={data}", f"--mark-dir={data}.memory"]
        words += [f"--secrets={HOME}/secrets.json", f"--listen=127.0.0.1:{public}", f"--peer-listen=127.0.0.1:{peer}"]
        words += [f"--zone=z{node % 3}", f"--archive={self.archive}", "--archive-interval=500ms", "--memory-mb=8000"]
        words += ["--archive-snapshot-interval=20s", "--sleep-after-ms=3000", "--snapshot-replay-ms=100", *flags]
        if node < 3:
            words += [f"--member=n{it},{self.urls[it]},127.0.0.1:{self.ports[it][1]}" for it in self.nodes[:3]]
        else:
            founder = next(it for it in range(3) if self.processes[it].poll() is None)
            words += [f"--join={self.urls[founder]}", f"--url={self.urls[node]}", f"--peer=127.0.0.1:{peer}"]
        self.processes[node] = spawn(words, f"{data}.log")

    def stop(self, node, how):
        """A `reboot` loses the machine's memory, and a `wipe` its disk too."""
        process = self.processes[node]
        check("a node ran until it was stopped", process.poll(), None)
        process.send_signal(signal.SIGTERM if how == "stop" else signal.SIGKILL)
        check("a node's exit", process.wait(60), 0 if how == "stop" else -9)
        for suffix in {"reboot": [".memory"], "wipe": [".memory", ""]}.get(how, []):
            shutil.rmtree(self.folder / f"n{node}{suffix}")

    def ready(self):
        for node in self.nodes:
            until(f"n{node} to be ready", lambda: self.once(node, "GET", "/v1/ready")[0] == 200)

    def restart(self, nodes, how, binary=None, *flags, away=0):
        was = ["old" if self.binaries[it] == OLD else "new" for it in nodes]
        say(how, nodes, *was, "->", {OLD: "old", NEW: "new", None: "same"}[binary], *flags)
        for node in nodes:
            self.stop(node, how)
        time.sleep(away)
        for node in nodes:
            self.start(node, binary, *flags)
        self.ready()
        time.sleep(4)

    def pause(self, node, seconds):
        say("pause", node)
        self.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.processes[node].send_signal(signal.SIGCONT)
        self.ready()

    def once(self, node, method, path, body=None, key=None):
        headers = {"Authorization": f"Bearer {TOKEN}", **({"Idempotency-Key": key} if key else {})}
        link = http.client.HTTPConnection("127.0.0.1", self.ports[node][0], timeout=10)
        try:
            link.request(method, path, body, headers)
            response = link.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            link.close()

    def ask(self, method, path, body=None, key=None):
        """The first answer that does not say to try again."""
        start, refusal = time.time(), None
        while (answer := self.once(random.choice(self.nodes), method, path, body, key))[0] in (0, 307, 429, 503, 504):
            refusal = answer if answer[0] else refusal
            if time.time() > start + 120:
                raise TimeoutError(f"{path}: {refusal}")
            time.sleep(0.05)
        if time.time() > start + 10:
            say(f"waited {time.time() - start:.0f} s for", path, refusal)
        return answer

    def call(self, world, reducer, key=None, **arguments):
        return self.ask("POST", f"/v1/worlds/{world}/call/{reducer}", json.dumps(arguments), key or str(uuid.uuid4()))

    def rows(self, world, table):
        status, answer = self.ask("POST", f"/v1/worlds/{world}/sql", f"SELECT * FROM {table}")
        assert status == 200, (world, answer)
        return answer["rows"]

    def run(self, *words):
        env = {**os.environ, "REPRISE_URL": ",".join(self.urls), "REPRISE_TOKEN": TOKEN}
        done = subprocess.run([self.binary, *map(str, words)], env=env, capture_output=True, text=True)
        assert done.returncode == 0, (words, done.stdout[-2000:], done.stderr[-2000:])
        return done.stdout

    def worlds(self):
        return [it["name"] for it in self.ask("GET", "/v1/worlds")[1]["worlds"]]

    def statuses(self, world):
        answers = [self.once(it, "GET", f"/v1/worlds/{world}/status") for it in self.nodes]
        return [body for status, body in answers if status == 200]

    def sleeping(self):
        lines = "".join(str(self.once(it, "GET", "/metrics")[1]) for it in self.nodes).splitlines()
        return sum(it.startswith("reprise_world_asleep{") and it.endswith(" 1") for it in lines)

    def end(self):
        for node in self.nodes:
            self.stop(node, "wipe")


class Bank:
    """A world with one writer, so that every answer is known beforehand."""

    def __init__(self, name):
        self.name, self.balances, self.receipts, self.position = name, [OPENING] * 4, [], 0

    def transfer(self, cluster):
        (payer, payee), amount, key = random.sample(range(4), 2), random.randrange(1, 900), str(uuid.uuid4())
        arguments = {"from": payer, "to": payee, "amount": amount}
        answer = cluster.call(self.name, "transfer", key, **arguments)
        can_pay = self.balances[payer] >= amount
        check("a call's outcome", answer[0], 200 if can_pay else 422)
        if can_pay:
            check("a position rises", answer[1]["position"] > self.position, True)
            self.position = answer[1]["position"]
            self.balances[payer] -= amount
            self.balances[payee] += amount
        self.receipts.append((key, arguments, answer))

    def audit(self, cluster):
        for key, arguments, answer in self.receipts[:1] + random.sample(self.receipts, min(2, len(self.receipts))):
            check("a repeated key", cluster.call(self.name, "transfer", key, **arguments), answer)
        check("a world's rows", [it["balance"] for it in cluster.rows(self.name, "account ORDER BY id")], self.balances)


TYPESCRIPT = """
import WebSocket from "%s/node_modules/ws/wrapper.mjs";
import { World } from "./typescript/world.js";
const world = await World.connect({ nodes: process.argv[2].split(","), world: "typescript", WebSocket });
await world.subscribe("SELECT * FROM account");
let [calls, isOver] = [0n, false];
process.stdin.on("end", () => (isOver = true)).resume();
while (!isOver) {
  await world.reducers.transfer({ from: 0, to: 1, amount: 1n });
  const seen = [0, 1].map((id) => world.tables.account.get(id).balance - 1000000n);
  if (++calls !== seen[1] || -calls !== seen[0]) throw new Error(`${seen} after ${calls} calls`);
}
console.log(`${calls}`);
world.close();
"""
CSHARP = """
using System; using System.Threading; using System.Threading.Tasks; using Bindings;
class Player {
  static void Main(string[] words) {
    var world = new World(new Reprise.Options("csharp", words[0].Split(',')));
    Action<Task> wait = task => { while (!task.IsCompleted) { world.Pump(); Thread.Sleep(2); } task.Wait(); };
    Func<Task> transfer = async () => await world.Reducers.Transfer(0, 1, 1);
    Func<Task> subscribe = async () => await world.Subscribe("SELECT * FROM account");
    wait(subscribe());
    var (calls, end) = (0L, Task.Run(() => Console.In.ReadToEnd()));
    while (!end.IsCompleted) {
      wait(transfer());
      if (++calls != world.Tables.Account.Get(1).Balance - 1000000 || calls != 1000000 - world.Tables.Account.Get(0).Balance)
        throw new Exception("a wrong view after " + calls + " calls");
    }
    Console.WriteLine(calls);
    world.Dispose();
  }
}
"""


def build():
    if (BUILT / "player.exe").exists():
        return
    BUILT.mkdir(exist_ok=True)
    env = {**os.environ, "CARGO_TARGET_DIR": str(BUILT / "target")}
    run = lambda *words: subprocess.run(list(map(str, words)), check=True, cwd=BUILT, env=env)
    folders = {"witness": "tests/modules/witness", "caravan": "tests/modules/caravan", "bank": "examples/bank"}
    for name, folder in {**folders, "script": "examples/bank/typescript"}.items():
        run(OLD, "build", SOURCE / folder, f"--out={name}.wasm")
    for language in ["typescript", "csharp"]:
        run(OLD, "generate", "bank.wasm", f"--language={language}", f"--out={language}")
    (BUILT / "package.json").write_text('{"type": "module"}')
    (BUILT / "player.js").write_text(TYPESCRIPT % Path(__file__).resolve().parents[2])
    (BUILT / "Player.cs").write_text(CSHARP)
    run("mcs", "-out:player.exe", "-r:System.Net.Http", "-r:System.Numerics", "Player.cs", *BUILT.glob("csharp/**/*.cs"))


def three_stops(cluster):
    """The manual's way, with a way back, and kills while the versions are mixed."""
    cluster.restart([0], "stop", NEW, "--max-revision=7")
    cluster.restart([1], "kill", away=3)
    cluster.restart([1], "stop", NEW)
    cluster.restart([1], "kill", away=3)
    yield
    cluster.restart([2], "stop", NEW)
    cluster.restart([2], "stop", OLD)
    cluster.restart([1], "kill", OLD)
    cluster.restart([2], "stop", NEW)
    cluster.restart([1], "stop", NEW)
    cluster.restart([0], "stop", NEW)


def three_faults(cluster):
    """Each node changes its binary in a fault. Each version rebuilds an empty node of the other."""
    cluster.restart([2], "reboot", NEW, away=4)
    cluster.restart([0], "wipe")
    cluster.restart([0], "wipe", NEW)
    cluster.pause(1, 4)
    yield
    cluster.restart([1], "wipe")
    cluster.restart([0, 1, 2], "kill")
    cluster.restart([1], "kill", NEW)
    cluster.restart([0], "kill", away=2)


def zones(cluster):
    """A zone at a time. A node is away for long enough that its copies are made again elsewhere."""
    zone = lambda number: list(cluster.nodes[number::3])
    cluster.restart(zone(1), "stop", NEW)
    cluster.restart([3], "reboot", away=40)
    yield
    cluster.restart(zone(2), "kill", NEW)
    cluster.restart([4], "wipe")
    cluster.restart(zone(0), "stop", NEW)
    cluster.restart(zone(2), "kill", away=3)


def shuffled(cluster):
    """One node at a time in any order, with a fault of any node after each."""
    dice = random.Random(SEED)
    order = dice.sample(cluster.nodes, len(cluster.nodes))
    for node in order:
        if node == order[-1]:
            yield
        cluster.restart([node], dice.choice(["stop", "kill", "reboot"]), NEW)
        cluster.restart([dice.choice(order)], dice.choice(["kill", "reboot", "wipe"]), away=dice.choice([0, 1, 5]))


def audit_crates(cluster, shipments=None):
    """Every crate ends in just one world, and each timer has fired as often as it was set to."""
    def is_over():
        is_idle = lambda it: not cluster.rows(it, "trade") and not cluster.ask("GET", f"/v1/worlds/{it}/outside")[1]["requests"]
        return all(map(is_idle, TRADERS + PORTS))

    until("the last message", is_over, 180)
    tables = lambda table: [row for it in TRADERS + PORTS for row in cluster.rows(it, table)]
    crates = sorted(it["id"] for it in tables("cargo"))
    check("every crate is in one world", crates == list(range(CRATES * 6)), True)
    check("no message is unknown", tables("doubt"), [])
    check("no message is out of order", [it for it in tables("note") if it["is_wrong"]], [])
    counts["messages"] = sent = sum(it["sent"] for it in tables("route"))
    if shipments:
        check("every timer has fired once", sent, shipments)


def main():
    plan, size, seconds = {
        "stops": (three_stops, 3, 220), "faults": (three_faults, 3, 260), "zones": (zones, 9, 240), "shuffled": (shuffled, 5, 260),
    }[PLAN]
    cluster = Cluster("live", size, OLD)

    def publish(world, module):
        status, answer = cluster.ask("POST", f"/v1/worlds/{world}/publish", (BUILT / f"{module}.wasm").read_bytes(), str(uuid.uuid4()))
        assert status == 200, answer

    def found(name, module, balance=OPENING):
        publish(name, module)
        check("a call's outcome", cluster.call(name, "open", first=0, count=4, balance=balance)[0], 200)
        return Bank(name)

    with ThreadPoolExecutor(4) as pool:
        banks = list(pool.map(lambda it: found(f"bank-{it}", ["bank", "script"][it % 2]), range(SLEEPERS)))
        list(pool.map(lambda it: it.transfer(cluster), banks))
    for template, module, expiry in [("vale", "script", 0), ("brief", "bank", 8)]:
        found(template, module)
        cluster.run("world", "template", template, f"--expire-after={expiry}")
    for number, world in enumerate(TRADERS + PORTS):
        publish(world, "caravan")
        cluster.run("messages", "accept", "*", f"--world={world}")
        crates = "".join(json.dumps({"id": number * CRATES + it}) for it in range(CRATES))
        check("an import", cluster.ask("POST", f"/v1/worlds/{world}/import/cargo", crates, str(uuid.uuid4()))[0], 200)
    urls = ",".join(cluster.urls)
    for language, module in [("typescript", "bank"), ("csharp", "script")]:
        found(language, module, 1_000_000)
    players = {
        "typescript": spawn(["node", BUILT / "player.js", urls], "typescript.log", stdin=subprocess.PIPE),
        "csharp": spawn(["mono", BUILT / "player.exe", urls], "csharp.log", stdin=subprocess.PIPE),
    }
    words = [CHAOS, "record", f"--urls={urls}", f"--token={TOKEN}", f"--out={HOME}/record", f"--module={BUILT}/witness.wasm"]
    recorder = spawn(words + [f"--seconds={seconds}", f"--seed={SEED}", "--rate=1000"] + ["--fleet"] * (size > 3), "record.log")
    until("the load", lambda: "The load is on" in (HOME / "record.log").read_text())
    load_ends = time.time() + seconds

    # A port sleeps between its timers and the messages of other ports.
    shipments = 0
    for worlds, every_ms in [(TRADERS, 25), (PORTS, 15_000)]:
        for world in worlds:
            left = (seconds - 20) * 1000 // every_ms
            peers = [it for it in worlds if it != world]
            check("a call's outcome", cluster.call(world, "start", peers=peers, every_ms=every_ms, left=left)[0], 200)
            shipments += left
    matches, marks = [], []

    def visit(share):
        while not stopping.wait(0.4):
            bank = random.choice(share)
            bank.transfer(cluster)
            bank.audit(cluster)

    def make_matches():
        while not stopping.wait(0.3):
            template, key = random.choice(["vale", "brief"]), uuid.uuid4().hex[:12]
            check("a match is made", cluster.ask("PUT", f"/v1/worlds/{template}/matches/{key}")[0], 200)
            match = Bank(f"{template}--{key}")
            match.audit(cluster)
            matches.extend([match] * (template == "vale"))
            for it in [match] + random.sample(matches, min(1, len(matches))):
                it.transfer(cluster)
                it.audit(cluster)

    def take_marks():
        while not stopping.wait(3):
            world = random.choice(TRADERS + list(players))
            marks.extend((world, it) for it in cluster.statuses(world)[:1] if it["serving"])

    # Half of the banks are left asleep throughout.
    pool = ThreadPoolExecutor(8)
    work = [pool.submit(visit, banks[: SLEEPERS // 2][it::3]) for it in range(3)]
    work += [pool.submit(make_matches), pool.submit(take_marks)]
    time.sleep(10)
    moments = {"before": time.time()}
    say(cluster.sleeping(), "copies are asleep")
    for _ in plan(cluster):
        moments["mixed"] = time.time()
        check("the revision waits", {it["revision"] for it in cluster.statuses(TRADERS[0])}, {7})
        say(cluster.sleeping(), "copies are asleep")
    cluster.binary = NEW
    is_raised = lambda world: (all_of := [it["revision"] for it in cluster.statuses(world)]) and set(all_of) == {8}
    until("revision 8", lambda: all(map(is_raised, TRADERS + list(players))))
    moments["after"] = time.time()
    say("revision 8, with", int(load_ends - time.time()), "s of load to come")
    check("the load outlasts the faults", time.time() < load_ends, True)
    recorder.wait()
    stopping.set()
    [it.result() for it in work]

    judged = subprocess.run([CHAOS, "check", HOME / "record"], capture_output=True, text=True)
    (HOME / "check.log").write_text(judged.stdout + judged.stderr)
    check("the fault test's checker", (recorder.returncode, judged.returncode), (0, 0))
    for language, player in players.items():
        player.stdin.close()
        check("a player's exit", player.wait(60), 0)
        counts[f"calls in {language}"] = calls = int((HOME / f"{language}.log").read_text())
        check("a player's rows", cluster.rows(language, "account WHERE id = 1")[0]["balance"], 1_000_000 + calls)
    audit_crates(cluster, shipments)
    for bank in banks + matches:
        bank.audit(cluster)
    until("the brief matches to expire", lambda: not any(it.startswith("brief--") for it in cluster.worlds()))
    for bank in banks + matches:
        bank.transfer(cluster)
        until(f"revision 8 in {bank.name}", lambda: is_raised(bank.name))
    counts["worlds"] = len(worlds := sorted(cluster.worlds()))

    for world, status in marks:
        said = json.loads(cluster.run("restore", "--json", "--dry-run", "--accept-loss", f"--archive={ARCHIVE}", f"--world={world}", f"--at={status['position']}", "--as=copy"))
        check(f"a restored hash of revision {status['revision']}", (said["position"], said["hash"]), (status["position"], status["hash"]))
    time.sleep(3)
    say("every machine is lost")
    cluster.end()

    for name, moment in [("end", None), *moments.items()]:
        archive = shutil.copytree(ARCHIVE, HOME / f"archive-{name}")
        cluster = Cluster(name, 3, NEW, archive, ["--replace"])
        at = [time.strftime("--at=%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment))] if moment else []
        cluster.run("restore", "--all", f"--archive={archive}", *at)
        say("restored", len(cluster.worlds()), "worlds:", name)
        for world in TRADERS + PORTS:
            cluster.run("outbox", "release", f"--world={world}")
            cluster.call(world, "start", peers=[world], every_ms=1, left=0)
        sent = counts["messages"]
        audit_crates(cluster, None if moment else shipments)
        counts["messages"] = sent
        for bank in banks[SLEEPERS // 2 :] if moment else []:
            total = sum(it["balance"] for it in cluster.rows(bank.name, "account"))
            check("a past world's total", total, 4 * OPENING)
        if not moment:
            check("every world is restored", sorted(cluster.worlds()), worlds)
            for bank in banks + matches:
                bank.audit(cluster)
        cluster.end()
        shutil.rmtree(archive)


signal.signal(signal.SIGTERM, signal.default_int_handler)
HOME.mkdir(parents=True)
build()
subprocess.run([OLD, "cluster", "secrets", HOME / "secrets.json"], check=True, capture_output=True)
TOKEN = json.loads((HOME / "secrets.json").read_text())["token"]
try:
    main()
finally:
    stopping.set()
    for child in children:
        child.kill()
    print(json.dumps(counts, indent=1), "\nWrong:", sorted(set(wrong)))
sys.exit(bool(wrong))
