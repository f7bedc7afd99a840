"""B3204: an old export brings deleted rows back into a world that was restored `--closed` and then opened.

With the word `renamed`, the world is restored under a new name, and the old one is deleted afterwards.
With --control, it is restored plainly.
"""
from scene import BRISK, rig

cluster, file, world = rig.Cluster(flags=BRISK), f"{rig.FOLDER}/notes.jsonl", "hub"
ERASE = "export const erase = reducer({ run() { notes.delete(1n); } });\n"
cluster.publish("hub", wasm=rig.module(("export const version", ERASE + "export const version")))
cluster.call("hub", "write", text="a voucher")
with open(file, "w") as out:
    out.write("".join(f"{it}\n" for it in cluster.must("export", "note", "--world", "hub").splitlines() if it.startswith("{")))
rig.until(lambda: cluster.ask("POST", "/v1/worlds/hub/call/erase", {})[0] == 200)
rig.need(cluster.notes("hub") == [], "the row is still there")
cluster.archived("hub")
if rig.WORDS == ["renamed"]:
    world = "hub2"
    cluster.must("restore", "--world", "hub", "--as", world)
    cluster.delete("hub")
else:
    cluster.delete("hub")
    cluster.must("restore", "--world", "hub", *["--closed"] * (not rig.CONTROL))
    cluster.must("world", "open", "hub")
cluster.show("import", "note", file, "--world", world)
rig.verdict(cluster.notes(world), "the row that was deleted after the export is back")
