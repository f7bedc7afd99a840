"""B4105: one overdue match stops an import to a pattern, before the match that is being played. The control's archive works."""
from rig import *

cluster = Cluster(flags=["--archive-interval", "500ms"])
cluster.publish("vale")
cluster.must("world", "template", "vale", "--expire-after", 5, "--max-matches", 1)
if not CONTROL:
    os.rename(ARCHIVE, f"{ARCHIVE}-away")
    open(ARCHIVE, "w").close()
for key in "xy":
    need(until(lambda key=key: cluster.nodes[0].ask("PUT", f"/v1/worlds/vale/matches/{key}")[0] == 200, 40, 0.5), "no match")
with open(f"{FOLDER}/item.csv", "w") as file:
    file.write("id,gold\n1,2\n")
cluster.call("vale--y", "write", text="it is being played")
code, text = cluster.show("import", "item", f"{FOLDER}/item.csv", "--world", "vale*")
verdict("throttled" in text and not cluster.rows("vale--y", "SELECT * FROM item"), "the match in play did not get the import")
