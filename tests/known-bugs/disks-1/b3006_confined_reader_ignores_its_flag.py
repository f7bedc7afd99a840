"""B3006: `--every-world` is ignored in silence for a confined reader that was first listed without it.

With --control, it was not listed before.
"""
from scene import publish, rig

cluster = rig.Cluster(archive=None)
publish(cluster, "vale")
reader = rig.Node(cluster, "d")
place = ["--name", "d", "--join", cluster.nodes[0].url, "--url", reader.url, "--peer", f"127.0.0.1:{reader.peer}"]
for file, flags in [("first", []), ("second", ["--every-world"])][rig.CONTROL:]:
    code, text = cluster.show("cluster", "reader", f"{rig.FOLDER}/{file}", "--secrets", f"{rig.FOLDER}/secrets.json", *place, *flags)
    if "duty" in text:
        rig.verdict(False, "")
    rig.need(code == 0, text)
rig.spawn([rig.REPRISE, "node", "--data", reader.data, "--mark-dir", reader.data + "-marks", "--secrets", f"{rig.FOLDER}/second", *place, "--every-world"], env=rig.ENV)
rig.need(rig.until(reader.is_ready), "the reader is not ready")
has_copy = rig.until(lambda: "d" in cluster.ask("GET", "/v1/worlds")[1]["worlds"][0]["read_copies"], 20)
rig.verdict(not has_copy, "a node with --every-world is ready, and has no copy")
