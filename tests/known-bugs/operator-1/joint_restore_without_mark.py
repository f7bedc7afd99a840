"""Two worlds are restored together, while messages wait between them. One has all the 256 settings that a world may
have. The command is cut short once that one has opened, and is run again. Each message must run once.

The control has 255 settings.
"""
from proxy import *

cluster = Cluster()
cluster.publish("east", "west")
for it in range(254 if CONTROL else 255):
    need(cluster.ask("PUT", f"/v1/worlds/east/settings/s{it}", "x")[0] == 200, "a setting is refused")
cluster.call("west", "pay", to="east", n=1)
need(cluster.settled("west"), "the first message waits")
hold = lambda method: cluster.ask(method, "/v1/worlds/west/outbox/hold")
hold("PUT")
[cluster.call("west", "pay_many", to="east", first=100 * it) for it in range(1, 101)]
hold("DELETE"); until(lambda: len(cluster.got("east")) > 1, pause=0); hold("PUT")
time.sleep(2)
need(len(cluster.got("east")) < 10001, "no message is left waiting")
cluster.archived("east", "west")
cluster.lose(); cluster = Cluster()
need(cut_short(cluster, ["restore", "--all", "--jobs", 1], lambda line, _: line == "POST /v1/worlds/west/restore"), "the restore was not cut short")
cluster.show("restore", "--all")
[cluster.must("outbox", "release", "--world", it) for it in ("east", "west")]
cluster.settled("west")
say(set(cluster.sent("west").values()))
verdict(len(cluster.got("east")) != 10001, f"{len(cluster.got('east'))} of 10001 messages ran")
