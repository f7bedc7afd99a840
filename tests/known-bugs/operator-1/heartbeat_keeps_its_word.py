"""A time passes a drill. Then come the events that are named, and the same drill must pass after each, while a time that the archive lacks must never pass.

They are `play`, `restart`, `lone` and `damage`.
"""
from steps import *

cluster = lagging_cluster("vale")
cluster.publish("vale", "other"); cluster.call("vale", "write", text="kept"); cluster.archived("vale", "other"); time.sleep(2)
good = moment(); time.sleep(3)
lag(); cluster.call("vale", "write", text="not archived")
bad, wrong = moment(), []


def passes(at):
    code, text = cluster.run("restore", "--world", "vale", "--as", "copy", "--at", at, "--dry-run")
    say("   ", code, text[-250:])
    return code == 0


need(passes(good), "the drill fails")
for event in WORDS:
    say(event)
    if event == "play":
        [(cluster.call("vale", "write", text="more"), time.sleep(0.2)) for _ in range(75)]
    elif event == "restart":
        cluster.lose(); cluster.start()
    elif event == "lone":
        for node in cluster.nodes:
            cluster.lose(); node.start(); time.sleep(5)
        cluster.lose(); cluster.start()
    elif event == "damage":
        cluster.nodes[0].kill()
        files = sorted(it.path for it in os.scandir(f"{ARCHIVE}/.heartbeats") if it.name.endswith("_1"))
        [os.truncate(it, 9) for it in files]; cluster.start(); time.sleep(4)
        wrong += ["a damaged heartbeat stays" for it in files if os.path.getsize(it) == 9]
    time.sleep(4)
    wrong += [f"after `{event}` the time is refused"] * (not passes(good)) + [f"after `{event}` a lost write is passed over"] * passes(bad)
verdict(wrong, wrong)
