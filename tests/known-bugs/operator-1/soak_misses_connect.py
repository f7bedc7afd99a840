"""A staged publish brings a `connect` that panics, while a guest sends queries to the first world.
It must stop before the second. In the control the guest sends calls instead.
"""
from rig import *

broken = module(("onMessage, onOutcome", "onConnect, onMessage, onOutcome"),
                ("export const version", 'export const connect = onConnect(() => { throw new TypeError("broken"); });\nexport const version'))
cluster, refusals = Cluster(count=1, archive=None), []
cluster.publish("canary", "vale")
guest = cluster.ask("POST", "/v1/guest")[1]["token"]
path, body = ("call/write", {"text": "hello"}) if CONTROL else ("sql", "SELECT * FROM item")
visit = lambda: cluster.ask("POST", f"/v1/worlds/canary/{path}", body, token=guest)
need(visit()[0] == 200, "the guest is not let in")


def play():
    while True:
        if (answer := visit())[0] not in (0, 200):
            refusals.append(answer)
        time.sleep(0.2)


threading.Thread(target=play, daemon=True).start()
cluster.show("publish", broken, "--world", "canary,vale", "--stages", "1", "--soak", "8")
need(refusals, "the guest was never refused")
say(refusals[-1])
verdict("upgraded" in cluster.notes("vale"), f"the publish went on, although `connect` had failed {len(refusals)} requests in the first world")
