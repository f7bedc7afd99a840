"""B3004: a text such as `Total` gains an apostrophe when a CSV that e74c00ea exported is imported.

Given that binary, it makes the export. Otherwise this one's is given the same mark. With --control, it is given none.
"""
from scene import publish, rig

cluster = rig.Cluster(count=1, archive=None)
publish(cluster, "vale")
texts = ["Total", "Suma", "007"]
for row, text in enumerate(texts):
    cluster.call("vale", "write", id=row, text=text)
export = cluster.must("export", "note", "--world", "vale", "--format", "csv", program=(rig.WORDS + [None])[0])
if not rig.WORDS and not rig.CONTROL:
    export = export.replace(",Total", ",'Total").replace(",Suma", ",'Suma")
rig.say(export)
cluster.show("import", "note", "--world", "vale", input=export + "\n")
rig.verdict(cluster.notes("vale") != texts, f"{texts} became {cluster.notes('vale')}")
