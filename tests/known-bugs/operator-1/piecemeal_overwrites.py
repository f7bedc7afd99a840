"""Over a MiB of lines are added to an export, and a player meanwhile makes a row with the key of the last.
`import --piecemeal` must not overwrite it. The control imports the file whole.
"""
from rig import *

cluster, file = Cluster(count=1, archive=None), f"{FOLDER}/note.csv"
cluster.publish("vale")
cluster.call("vale", "write", text="exported")
lines = [cluster.must("export", "note", "--world", "vale", "--format", "csv")]
lines += [f"{it},{'x' * 1000}," for it in range(100, 1600)] + ["2,added,"]
open(file, "w").write("\n".join(lines) + "\n")
cluster.call("vale", "write", text="a player's")
second = lambda: cluster.rows("vale", "SELECT * FROM note WHERE id = 2")[0]["text"]
need(second() == "a player's", "the player's row has another key")
code, text = cluster.show("import", "note", file, "--world", "vale", *([] if CONTROL else ["--piecemeal"]))
need(code == 0 or "has been added" in text, "the import failed for another reason")
verdict(second() != "a player's", "an added line overwrote the row that a player had made since the export")
