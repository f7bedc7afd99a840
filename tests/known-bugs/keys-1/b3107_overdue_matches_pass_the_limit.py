"""B3107: matches that made way while the archive was down are brought back by `outbox show`, and pass --max-matches.

With --control, the archive works.
"""
import os
import time

from scene import rig


def story(cluster):
    store, link = f"{cluster.folder}/store", f"{cluster.folder}/link"
    os.mkdir(store)
    os.symlink(store, link)
    a, _, _ = rig.played(cluster, [f"--archive={link}/archive"])
    cluster.must("world", "template", "bank", "--expire-after", 3, "--max-matches", 1)
    if not rig.CONTROL:
        os.rename(store, f"{store}-away")
    for key in "xyz":
        rig.until(lambda key=key: a.ask("PUT", f"/v1/worlds/bank/matches/{key}", seconds=15)[0] == 200, 20, 0.5)
    for key in [] if rig.CONTROL else "xy":
        cluster.must("outbox", "show", "--world", f"bank--{key}")
    for turn in range(20):
        played = [key for key in "xyz" if a.write(f"bank--{key}")]
        if turn == 2 and not rig.CONTROL:
            os.rename(f"{store}-away", store)
        time.sleep(0.5)
    return len(played) > 1, f"under --max-matches 1, with a working archive, the matches {played} take writes"


rig.isolate()
rig.run(story)
