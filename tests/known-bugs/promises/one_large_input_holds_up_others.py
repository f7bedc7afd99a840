#!/usr/bin/env python3
"""N67. The nodes' links share 8 Mbit/s. While one large module crosses them, another world's small entries wait behind it."""
from nodes import *
import threading

if "ALONE" not in os.environ:
    clean_up()
    os.execvpe("unshare", ["unshare", "-n", "sh", "-ec", 'ip link set lo up mtu 1500; exec "$@"', "-", sys.executable, *sys.argv], {**os.environ, "ALONE": "1"})


def tc(words):
    return subprocess.run(["tc", *words.split()], check=True, stdout=subprocess.PIPE, text=True).stdout


nodes = cluster()
for world in "small", "large":
    bank(nodes, world)
tc("qdisc add dev lo root handle 1: htb")
tc("class add dev lo parent 1: classid 1:2 htb rate 8mbit quantum 1500")
tc("qdisc add dev lo parent 1:2 handle 2: tbf rate 8mbit burst 64kb latency 300ms")
for node in nodes:
    for end in "sport", "dport":
        tc(f"filter add dev lo parent 1: protocol ip u32 match ip {end} {node.peer} 0xffff flowid 1:2")

# A custom section of 2 ** 23 bytes, with an empty name.
padded = open(module(), "rb").read() + b"\0\x80\x80\x80\x04" + bytes(1 << 23)
primary = next(it for it in nodes if it.status("large").get("role") == "primary")
publish = threading.Thread(target=lambda: primary.ask("POST", "/v1/worlds/large/publish", padded, seconds=60))
publish.start()
worst = 0
while publish.is_alive():
    wait = until(lambda: primary.ask("POST", "/v1/worlds/small/call/transfer", {"from": 1, "to": 2, "amount": 1}, seconds=10)[0] == 200, 30)
    worst = max(worst, wait or 30)
    time.sleep(0.2)
megabytes = int(tc("-s qdisc show dev lo parent 1:2").split("Sent ")[-1].split()[0]) / 1e6
verdict(worst > 10, f"the links carried {megabytes:.0f} MB for two copies of {len(padded) / 1e6:.1f} MB, and another world waited {worst} s")
