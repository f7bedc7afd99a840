"""K8-27. A query asks for `NOT sold`, and the column has an index. With --control it asks for `sold = FALSE`."""
from scene import *

MODULE = """import { t, table } from "@reprise/module";
export const offers = table("offer", { columns: { id: t.u32, sold: t.bool }, key: "id", indexes: { by_sold: "sold" } });"""

with Cluster(1) as cluster:
    cluster.publish(MODULE)
    plan = lambda condition: [it["plan"] for it in cluster.rows(f"EXPLAIN SELECT * FROM offer WHERE {condition}")]
    assert "by_sold" in str(plan("sold = TRUE")), plan("sold = TRUE")
    steps = plan("sold = FALSE" if CONTROL else "NOT sold")
    verdict("by_sold" not in str(steps), f"the plan is {steps}")
