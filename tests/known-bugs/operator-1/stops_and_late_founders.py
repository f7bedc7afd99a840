"""Under calls, founders stop, stay away for over three seconds, move and get new disks. No call may be cut, lost or doubled, and links must stay up.

With `stall` the other two are paused for four seconds as each stops.
"""
from rig import *
import collections, itertools, random

it = Cluster(archive=None); it.publish("w", "x"); time.sleep(3)
record, numbers, over, times = [], itertools.count(), [], []
listed = {node: node.peer for node in it.nodes}; own = dict(listed)


def load():
    while not over:
        text, node, world = str(next(numbers)), random.choice(it.nodes), random.choice("wx")
        status, reply = node.ask("POST", f"/v1/worlds/{world}/call/write", {"text": text})
        record.append((text, status, str(reply.get("error", {}).get("message"))[:70], time.time())); time.sleep(0.03)


threads = [threading.Thread(target=load, daemon=True) for _ in range(6)]; [t.start() for t in threads]
for turn in range(9):
    node = it.nodes[turn % 3]; others = [o for o in it.nodes if o is not node]
    if "stall" in WORDS:
        [o.process.send_signal(signal.SIGSTOP) for o in others]
        timer = threading.Timer(4, lambda: [o.process.send_signal(signal.SIGCONT) for o in others]); timer.start(); time.sleep(0.05)
    began = time.monotonic(); node.stop(); times.append(round(time.monotonic() - began, 1))
    if "stall" in WORDS: timer.join()
    elif turn // 3 == 1 and turn % 3 < 1 + ("two" in WORDS): own[node] = free_port()
    elif turn // 3 == 2: node.wipe()
    time.sleep(1 if "stall" in WORDS else 3.5)
    node.peer = own[node]; node.start(); node.peer = listed[node]
    if not until(lambda: all(o.is_ready() for o in it.nodes), 45):
        say(node.log()[-1500:]); verdict(True, f"in turn {turn}, not ready: {[o.ask('GET', '/v1/ready') for o in it.nodes]}")
    time.sleep(4); say(turn, times[-1])
over.append(1); [t.join() for t in threads]
sizes = [len(o.log()) for o in it.nodes]; time.sleep(6); say([o.log()[n:][:400] for o, n in zip(it.nodes, sizes)])
kept = collections.Counter(it.notes("w") + it.notes("x"))
say(times, collections.Counter(r[1:3] for r in record))
wrong = [r for r in record if kept[r[0]] not in {200: [1], 503: [0]}.get(r[1], [0, 1])]
verdict(wrong or max(times) > 10, f"{wrong[:5]} {times}")
