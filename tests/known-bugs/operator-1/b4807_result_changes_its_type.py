"""B4807: once a column has grown from u32 to u64, a query that names it gives an old client a bigint for a number. --control grows it from u16 to u32."""
from bindings import evaluate
from rig import CONTROL, Cluster, module, verdict

first, later = [module(("columns: { id: t.u32, gold: t.i32 }", f"columns: {{ id: t.u32, gold: t.{it} }}")) for it in (("u16", "u32") if CONTROL else ("u32", "u64"))]
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=first)
cluster.call("vale", "put", id=1, gold=9)
cluster.publish("vale", wasm=later)
found = evaluate(cluster, first, """{
    const sql = "SELECT id, gold FROM item";
    await world.subscribe(sql);
    return [...world.result(sql)][0].gold === 9;
}""")
verdict(found is False, "the plan says that clients carry on, and an old one finds that 9 gold is not 9")
