"""A rewind is killed as it deletes the old world, and is run again at once. That run must finish it.

It needs $REPRISE_DEBUG, and tries four worlds. The control waits three seconds before the second run.
"""
from proxy import *

cluster = sabotaged(archive=ARCHIVE)
for world in ("one", "two", "three", "four"):
    cluster.publish(world, wasm=small_module(), accept=False)
    poison(cluster, world)
    words, results = ["rewind", "--world", world, "--data", cluster.nodes[0].data], []

    def run_again(first):
        time.sleep(0.02); first.kill(); time.sleep(3 * CONTROL)
        results.append(cluster.show(*words, program=REPRISE))

    def watch(line, is_answered):
        if line == f"DELETE /v1/worlds/{world}/" and not is_answered:
            threading.Thread(target=run_again, args=[CHILDREN[-1]]).start()

    cut_short(cluster, words, watch)
    need(until(lambda: results, 100), "the rewind did not come to the deletion")
    if "unknown_world" in results[0][1]:
        verdict(True, f"the second run says {results[0][1]!r}, and the cluster has {cluster.worlds()}")
verdict(False, "")
