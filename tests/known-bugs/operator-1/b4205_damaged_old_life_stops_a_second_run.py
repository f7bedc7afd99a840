"""B4205: a world that deals with no one was once restored, and the log of its earlier life has gone. A first run of `restore --all` opens only that world.

In the control the log stays.
"""
from steps import *

old = brisk_cluster()
old.publish("hub", "shop"); old.publish("solo", accept=False); pay(old, "hub", "shop", 1); old.archived("hub", "shop", "solo")
life = old.life("solo"); old.delete("solo"); old.must("restore", "--world", "solo"); old.archived("solo"); old.lose()
if not CONTROL:
    [os.remove(it) for it in os.scandir(f"{ARCHIVE}/solo/{life}/log")]
new = brisk_cluster()
new.must("restore", "--all", "--dry-run"); new.must("restore", "--all", "--except", "hub,shop")
code, text = new.show("restore", "--all")
verdict(code, f"the drill passes, but the second run is refused, and names no world: {text}")
