"""B9992: two worlds of 15 MB sleep beside one that has grown to its cap, and one of them is put back to when it had 13 MB.

The directory lists no weight for either. The control deletes the other sleeper first.
"""
from scene import *


def grow(world, count, first=0):
    with open(f"{FOLDER}/notes.jsonl", "w") as file:
        file.writelines(json.dumps({"id": first + it + 1, "text": "x" * 40_000}) + "\n" for it in range(count))
    return cluster.run("import", "note", f"{FOLDER}/notes.jsonl", "--world", world, "--piecemeal")[0] == 0


def play():
    while True:
        cluster.ask("POST", "/v1/worlds/frost/call/put", {"id": 1, "gold": 1}); time.sleep(0.3)


cluster = brisk_cluster("--memory-mb", 200, "--sleep-after-ms", 4000)
cluster.publish("ember", "ash", "frost")
threading.Thread(target=play, daemon=True).start()
need(grow("ember", 320), "no room for ember's rows")
at = moment()
need(grow("ember", 60, 320) and grow("ash", 380), "no room for the rows")
time.sleep(12)
need(not grow("frost", 3800), "frost has met no cap")
say("frost has", cluster.status("frost").get("used_bytes"), "bytes")
CONTROL and cluster.delete("ash")
time.sleep(3)
need(until(lambda: cluster.rows("ember", "SELECT id FROM note WHERE id = 1"), 30), "ember does not serve")
time.sleep(8)
serves = lambda: cluster.ask("GET", "/v1/worlds/ember/schema")[0] == 200
dry, _ = cluster.show("restore", "--world", "ember", "--replace", "--at", at, "--dry-run")
real, _ = cluster.show("restore", "--world", "ember", "--replace", "--at", at)
serves() or cluster.show("restore", "--world", "ember")
verdict(not serves(), f"the dry run exits with {dry}. The restore deletes ember and exits with {real}, and another run does not bring it back")
