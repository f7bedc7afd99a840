"""`restore --all --replace` runs while players make matches. It should pass, although some begin and others end meanwhile."""
import itertools
from steps import *

cluster = brisk_cluster()
cluster.publish("arena", "hub", wasm=small_module("coins.rs"))
cluster.must("world", "template", "arena", "--expire-after", "3")


def make_matches(player: int) -> None:
    for n in itertools.count():
        cluster.nodes[player].ask("PUT", f"/v1/worlds/arena/matches/m{player}-{n}", seconds=3)
        time.sleep(0.4)


for player in range(2):
    threading.Thread(target=make_matches, args=[player], daemon=True).start()
for _ in range(6):
    time.sleep(3)
    code, text = cluster.show("restore", "--all", "--replace")
    if code:
        verdict(True, f"{text}; pending: {cluster.ask('GET', '/v1/worlds')[1]['pending']}")
verdict(False, "")
