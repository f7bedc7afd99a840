"""B9706: the directory's loss was once accepted. A world that is made later is replaced, and then put back to a moment before that.

In the control no loss was ever accepted.
"""
import glob

from scene import *

cluster = brisk_cluster()
cluster.publish("ember", wasm=coins())
if not CONTROL:
    lose_two_disks(cluster); cluster.must("recover", "--accept-loss"); cluster.ready()
cluster.publish("frost", wasm=coins())
cluster.call("frost", "write", text="one")
time.sleep(2); at = moment(); time.sleep(2)
life = cluster.life("frost")
cluster.must("restore", "--world", "frost", "--replace")
time.sleep(10)

is_marked, aside = os.path.exists(f"{ARCHIVE}/frost/{life}/access/deleted"), glob.glob(f"{cluster.folder}/*/aside-*")
say(f"the replaced life is marked as deleted: {is_marked}; {len(aside)} files are set aside")
code = cluster.show("restore", "--all", "--replace", "--at", at)[0]
verdict(code or not is_marked, f"the replaced life has no mark of its deletion, and a restore to a moment of it exits with {code}")
