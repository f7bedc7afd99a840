"""B4906: the restore of one template, or with `match` of one match, loses its link just after the world has opened. It is run again.

In the control the link is lost before the world opens.
"""
import select, socket
from steps import *

cluster = brisk_cluster()
cluster.publish("arena", wasm=small_module("coins.rs")); cluster.must("world", "template", "arena", "--expire-after", "3000")
cluster.must("world", "match", "arena", "one")
world, kind = ("arena--one", "match") if "match" in WORDS else ("arena", "template")
cluster.archived("arena", "arena--one"); time.sleep(2); cluster.lose(); cluster = brisk_cluster()
door = socket.create_server(("127.0.0.1", 0))
child = spawn([REPRISE, "restore", "--world", world], env={**cluster.variables(), "REPRISE_URL": f"http://127.0.0.1:{door.getsockname()[1]}"})


def carry(near):
    with near, socket.create_connection(("127.0.0.1", cluster.nodes[0].port)) as far:
        while data := (side := select.select([near, far], [], [])[0][0]).recv(1 << 16):
            if side is near and (b"/restore" if CONTROL else f"/{kind}?".encode()) in data[:80]:
                return child.kill()
            (far if side is near else near).sendall(data)


def accept():
    while True:
        threading.Thread(target=carry, args=[door.accept()[0]], daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
need(child.wait() < 0, "the restore was not cut")
cluster.show("restore", "--world", world); cluster.show("restore", "--all")
terms = cluster.ask("GET", f"/v1/worlds/{world}/copies")[1].get(kind)
verdict(not terms, f"`{world}` is live but is no {kind}, and no second run mends that")
