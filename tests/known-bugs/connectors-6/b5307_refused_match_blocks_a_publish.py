"""B5307. A match is refused as too large for its maker's quota, and a module is then published to the template's pattern.

With --control no match is asked for.
"""
from scene import *

MODULE = """import { reducer, t, table } from "@reprise/module";
export const tiles = table("tile", { columns: { id: t.u32, text: t.string }, key: "id" });"""

with Cluster(3) as cluster:
    cluster.publish(MODULE, "vale")
    cluster.cli("import", "tile", "--world", "vale", input="\n".join(json.dumps({"id": it, "text": "x" * 10_000}) for it in range(400)))
    cluster.cli("world", "template", "vale", "--expire-after", "600")
    token = json.loads(cluster.cli("token", "issue", "small", "--worlds", "vale*", "--write", "--quota-mb", "1", "--json"))["token"]
    if not CONTROL:
        ask = lambda: cluster.http("PUT", "/v1/worlds/vale/matches/one", "", {"Authorization": f"Bearer {token}"})
        status, answer = wait_for("a final answer", lambda: (it := ask())[0] not in (503, 504) and it)
        assert status == 413, (status, answer)
    done = cluster.run("publish", cluster.build(MODULE + "export const wave = reducer({ run() {} });"), "--world", "vale*", "--soak", "0")
    assert done.returncode == 0 or "one" in done.stderr, done.stderr
    verdict(done.returncode != 0, f"the publish exited with {done.returncode}: {' '.join(done.stderr.split())}")
