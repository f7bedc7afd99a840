"""KN-26. One tenant makes worlds on a small node until it is refused, and another then makes its first.

With --control the first tenant's token is for two worlds.
"""
from scene import *

MODULE = """import { t, table } from "@reprise/module";
export const items = table("item", { columns: { id: t.u32 }, key: "id" });"""

with Cluster(1, ["--memory-mb", "300"]) as cluster:
    wasm = open(cluster.build(MODULE), "rb").read()
    issue = lambda name, most: json.loads(cluster.cli("token", "issue", name, "--worlds", f"{name}*", "--write", "--max-worlds", most, "--json"))["token"]
    greedy, modest = issue("greedy", "2" if CONTROL else "300"), issue("modest", "1")

    def make(name, token):
        ask = lambda: cluster.http("POST", f"/v1/worlds/{name}/publish", wasm, {"Authorization": f"Bearer {token}"})
        return wait_for("a final answer", lambda: (it := ask())[0] not in (429, 503, 504) and it)

    made = next((it for it in range(300) if make(f"greedy{it}", greedy)[0] != 200), 300)
    assert made > 0
    status, answer = make("modest", modest)
    verdict(status != 200, f"after one tenant's {made} worlds, another's first got {status}: {answer.get('error')}")
