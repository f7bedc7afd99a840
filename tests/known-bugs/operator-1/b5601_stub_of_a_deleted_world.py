"""B5601: a new cluster is lost while its restore opens the shop. The next one restores it, and deletes it. That is lost too, and `restore --all` is refused.

With `latest` no time is named. In the control the first restore is archived before its cluster is lost.
"""
from steps import *


def lose():
    cluster.archived(*cluster.worlds()); time.sleep(1.5); cluster.lose()
    return brisk_cluster()


cluster = brisk_cluster()
cluster.publish("hub", "shop", wasm=small_module("coins.rs")); pay(cluster, "hub", "shop", 1)
cluster = lose(); lives = set(os.listdir(f"{ARCHIVE}/shop"))
child = spawn([REPRISE, "restore", "--all"], env=cluster.variables(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
need(until(lambda: [it for it in set(os.listdir(f"{ARCHIVE}/shop")) - lives if os.path.exists(f"{ARCHIVE}/shop/{it}/access/birth")], pause=0.001), "the shop has no new life")
if CONTROL:
    child.wait(); cluster = lose()
else:
    [it.process.kill() for it in cluster.nodes]; child.kill(); cluster.lose(); cluster = brisk_cluster()
cluster.must("restore", "--all"); release(cluster, "hub", "shop"); cluster.delete("shop")
at = "latest" if "latest" in WORDS else moment()
cluster.call("hub", "write", text="later"); cluster = lose()
code, text = cluster.show("restore", "--all", "--at", at)
if code:
    [cluster.show("restore", "--all", "--at", at, "--dry-run", *it) for it in (["--except", "shop"], ["--assume-idle"])]
verdict(code and "before any module" in text, "a world that was deleted before that time stops `restore --all`")
