"""KN-44. Two of the directory's three voters die, and a world that has a majority is read with an issued token.

With --control only one dies.
"""
from scene import *

MODULE = """import { t, table } from "@reprise/module";
export const items = table("item", { columns: { id: t.u32 }, key: "id" });"""

with Cluster(5) as cluster:
    wasm = cluster.build(MODULE)
    for number in range(5):
        cluster.cli("publish", wasm, "--world", f"w{number}")
    token = json.loads(cluster.cli("token", "issue", "shop", "--worlds", "w*", "--json"))["token"]
    names = [it["name"] for it in cluster.nodes]
    world = next(it for it in cluster.http("GET", "/v1/worlds")[1]["worlds"] if len(set(it["voters"]) - set(names[:2])) >= 2)
    node = names.index(max(set(world["voters"]) - set(names[:2])))
    read = lambda token: cluster.http("POST", f"/v1/worlds/{world['name']}/sql", "SELECT * FROM item", {"Authorization": f"Bearer {token}"}, node)
    wait_for("the token to work", lambda: read(token)[0] == 200)
    for it in cluster.nodes[:1 if CONTROL else 2]:
        cluster.kill(it)
    time.sleep(15)
    wait_for("the world to serve its owner", lambda: read(cluster.token)[0] == 200)
    status, answer = read(token)
    verdict(status != 200, f"the world serves its owner, and the issued token got {status}: {answer}")
