"""B4109: a feed of a table that has been quiet for the retention cannot resume, though it has read all that there was.

The world's other tables are busy. In the control the feed has all tables.
"""
from rig import *

flags = ["--archive-interval", "500ms", "--archive-snapshot-interval", "1s", "--snapshot-log-bytes", "20000"]
cluster = Cluster(flags=[*flags, "--archive-retention", "20s"])
cluster.publish("vale")
cluster.call("vale", "put", id=1, gold=1)
cluster.archived("vale")
command = ["changes", "--world", "vale", *([] if CONTROL else ["--tables", "item"])]
lines = objects(cluster.must(*command))
for _ in range(12):
    for _ in range(40):
        cluster.call("vale", "write", text=os.urandom(1000).hex())
        time.sleep(0.1)
    code, text = cluster.run(*command, "--after", lines[-1]["cursor"])
    if code:
        break
    lines += objects(text)
verdict(code, f"a feed that was run every few seconds cannot resume from its last cursor: {text}")
