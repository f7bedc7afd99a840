"""`restore --with --at TIME` of a sound archive, where one of the worlds had been idle since before that time.

  previous   495c5681 wrote the archive, and its cluster is lost
  forced     both worlds are deleted by force, to make way for the restore
  asleep     the nodes restart while the idle world sleeps, and the cluster is then lost
  wiped      two nodes come back with empty disks, and the cluster is then given up
Only `previous` shows a bug, and it needs $REPRISE_PREVIOUS. In the control the other world has a later write too.
"""
from rig import *

how = WORDS[0]
it = Cluster(program=PREVIOUS if how == "previous" else REPRISE, flags=["--sleep-after-ms", "1000"] * (how == "asleep"))
it.publish("east", "west")
it.call("east", "post", to="west", tag=1)
need(it.settled("east"), "the message has no outcome")
it.archived("east", "west"); time.sleep(4)
if how == "asleep":
    it.stop(); it.start(); time.sleep(3)
moment = utc(); time.sleep(1)
for world in ["east"] + ["west"] * CONTROL:
    it.call(world, "write", text="later"); it.archived(world)
time.sleep(12)
RESTORE = ["restore", "--world", "east", "--with", "west", "--at", moment]
if how == "forced":
    [it.must("world", "delete", world, "--yes", "--force") for world in ("east", "west")]
    time.sleep(12)
else:
    it.lose()
    if how == "wiped":
        [node.wipe() for node in it.nodes[:2]]; [node.start() for node in it.nodes]
        time.sleep(15); it.lose()
    it = Cluster()
code, text = it.show(*RESTORE)
verdict(code or it.got("west") != [1], "the archive has everything, and the restore is refused")
