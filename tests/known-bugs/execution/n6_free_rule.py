"""A guest looks up long rows by key. The table's rule has patterns, and hides them all. The same work on a public table is refused."""
from harness import *

ROWS = 400
costly = " AND ".join(f"text NOT LIKE '%a_{it}%'" for it in "bcdefghijklm") + " AND text NOT LIKE '%a_z%'"
columns = [("id", "u32"), ("text", "string")]
pins = table("pin", [("id", "u32"), ("note", "u32")])
with Cluster(1) as cluster:
    cluster.must_publish("w", module([table("hidden", columns, rule=costly), table("shown", columns), pins], [(reducer("nothing"), "")]))
    rows = "\n".join(json.dumps({"id": it, "note": it}) for it in range(2 * ROWS))
    assert cluster.ask("POST", "/v1/worlds/w/import/pin", rows)[0] == 200
    for name in ("hidden", "shown"):
        for id in range(ROWS):
            row = {"id": id, "text": "x" * 250_000 + "aaz"}
            assert (answer := cluster.ask("POST", f"/v1/worlds/w/import/{name}", row))[0] == 200, answer

    def ask(name, first, more=""):
        """The error or the rows, and the node's seconds of work."""
        sql = f"SELECT p.* FROM pin p JOIN {name} n ON n.id = p.note WHERE p.id >= {first} AND p.id < {first + ROWS}{more}"
        before = cluster.cpu_seconds(0)
        answer = cluster.sql("w", sql, token=cluster.guest())[1]
        return answer["error"]["code"] if "error" in answer else answer["rows"], round(cluster.cpu_seconds(0) - before, 2)

    missing, hidden, shown = ask("hidden", ROWS), ask("hidden", 0), ask("shown", 0, " AND " + costly)
print(f"missing rows: {missing}; hidden rows: {hidden}; public rows: {shown}")
assert shown[0] == "query_too_costly"
verdict(hidden[0] == [] and hidden[1] > 5 * max(missing[1], 0.01),
        f"a join that is too costly on public rows gives {hidden[0]} on hidden ones, after {hidden[1]} s against {missing[1]} s for missing ones")
