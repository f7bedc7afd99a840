"""B4904: two disks are lost, and the loss is accepted. Later the cluster is lost, and `restore --all --at` asks for a time before that.

In the control only one disk is lost.
"""
from steps import *

old = brisk_cluster("--sleep-after-ms", "2000")
old.publish("hub", "shop", wasm=small_module("coins.rs")); pay(old, "hub", "shop", 1)
at = moment(); old.call("hub", "write", text="later"); old.archived("hub", "shop"); time.sleep(8)
old.lose(); [it.wipe() for it in old.nodes[2 if CONTROL else 1:]]; [it.start() for it in old.nodes]
if not CONTROL:
    time.sleep(5); old.show("recover", "--accept-loss")
old.ready(); old.call("hub", "write", text="recovered"); old.call("shop", "write", text="recovered"); old.archived("hub", "shop"); time.sleep(3); old.lose()
new = brisk_cluster()
new.show("backups")
code, text = new.show("restore", "--all", "--at", at)
verdict(code or new.notes("hub") != [] or new.got("shop") != [1], f"the time before the loss is not restored: {text}")
