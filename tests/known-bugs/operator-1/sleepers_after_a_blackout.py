"""Worlds sleep, and all nodes restart. Each must take calls, with the right time. Matches that are read stay, and those that are only watched go."""
from rig import *
from concurrent.futures import ThreadPoolExecutor

module()
it = Cluster(archive=None, flags=["--sleep-after-ms", "1000"]); wrong = []
if "matches" in WORDS:
    it.publish("f"); it.must("world", "template", "f", "--expire-after", "10")
    uses = {"sql": ("POST", "/sql", "SELECT * FROM note"), "schema": ("GET", "/schema", None), "logs": ("GET", "/logs", None), "status": ("GET", "/status", None), "outside": ("GET", "/outside", None)}
    names = {f"{use}-{node.name}": (node, *how) for use, how in uses.items() for node in it.nodes}
    list(ThreadPoolExecutor(15).map(lambda key: it.must("world", "match", "f", key), names))
    for _ in range(15):
        codes = list(ThreadPoolExecutor(15).map(lambda key: names[key][0].ask(names[key][1], f"/v1/worlds/f--{key}{names[key][2]}", names[key][3])[0], names)); time.sleep(3)
    say(codes, left := it.worlds())
    wrong = [key for key in names if (f"f--{key}" in left) == key.startswith("status")]
else:
    worlds = [f"w{n}" for n in range(12)]; list(ThreadPoolExecutor(4).map(lambda w: it.publish(w, accept=False), worlds))

    def act(job):
        n, world, node = job; sent = time.time()
        if not until(lambda: node.ask("POST", f"/v1/worlds/{world}/call/later", {"n": n, "after": 1000}, headers={"Idempotency-Key": f"k{n}"})[0] == 200, 40, 0.02):
            return wrong.append(f"{world} took no call")
        waited, due = time.time() - sent, it.rows(world, f"SELECT * FROM alarm WHERE n = {n}")[0]["due"] / 1e6 - 1000
        if not sent - 2 < due < time.time() + 2: wrong.append(f"{world} was {sent - due:.1f} s behind")
        return round(waited, 1)

    for turn in range(6):
        time.sleep(10); it.must("world", "create", f"empty{turn}")
        it.stop() if turn % 2 else it.lose()
        if turn >= 3: [shutil.rmtree(node.data + "-marks") for node in it.nodes]
        [node.start() for node in it.nodes]
        say(turn, list(ThreadPoolExecutor(36).map(act, [(turn * 3 + n, w, node) for w in worlds for n, node in enumerate(it.nodes)]))[::3])
        it.ready(); it.publish(f"empty{turn}")
verdict(wrong, f"{wrong}")
