"""B9993: ember has grown from 4 MB to its cap, beside ten sleepers of 24 MB, on nodes that have 157 MB for rows. It is put back.

A player is in one of the sleepers by then. The control has no such player.
"""
from scene import *


def grow(world, count, first=0):
    with open(f"{FOLDER}/notes.jsonl", "w") as file:
        file.writelines(json.dumps({"id": first + it + 1, "text": "x" * 40_000}) + "\n" for it in range(count))
    return cluster.run("import", "note", f"{FOLDER}/notes.jsonl", "--world", world, "--piecemeal")[0] == 0


def play(world):
    while True:
        cluster.ask("POST", f"/v1/worlds/{world}/sql", "SELECT * FROM item"); time.sleep(0.3)


cluster, others = brisk_cluster("--memory-mb", 200, "--sleep-after-ms", 2000), [f"w{it}" for it in range(10)]
cluster.publish("ember", *others)
need(all(until(lambda: grow(it, 600), 40, 2) for it in others) and grow("ember", 100), "no room for the rows")
threading.Thread(target=play, args=["ember"], daemon=True).start()
at = moment(); time.sleep(8)
need(not grow("ember", 3700, 100), "ember has met no cap")
say("ember has", cluster.status("ember").get("used_bytes"), "bytes")
CONTROL or threading.Thread(target=play, args=["w0"], daemon=True).start()
time.sleep(5)
cluster.show("world", "list")
code, text = cluster.show("restore", "--world", "ember", "--replace", "--at", at)
need(code == 0 or "no room" in text, "the restore has failed otherwise")
verdict(code, "the restore is refused for want of room, although it would put 4 MB in the place of over 100")
