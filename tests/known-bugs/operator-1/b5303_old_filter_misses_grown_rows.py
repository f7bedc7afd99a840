"""B5303: an old TypeScript client's `filter` for a plain variant misses the rows that have its new optional field.

With `struct` it is a struct that has gained the field. --control leaves the field empty.
"""
from bindings import evaluate
from rig import CONTROL, WORDS, Cluster, module, verdict

OFFER = 'export const offers = table("offer", { columns: { id: t.u32, by: %s }, key: "id", public: true });\nexport const version'
TIP = "null" if CONTROL else 3
if WORDS:
    types, stored, sought = ["t.struct({ x: t.u32 })", "t.struct({ x: t.u32, tip: t.option(t.u32) })"], f'{{"x": 1, "tip": {TIP}}}', "{ x: 1 }"
else:
    types = [f"t.union({{ Gold: {it}, Gems: t.u32 }})" for it in ("t.unit", "t.struct({ tip: t.option(t.u32) })")]
    stored, sought = f'{{"Gold": {{"tip": {TIP}}}}}', '{ tag: "Gold" }'
first, later = [module(("export const version", OFFER % it)) for it in types]
cluster = Cluster(1, archive=None)
cluster.publish("vale", wasm=first)
cluster.publish("vale", wasm=later)
cluster.must("sql", f"INSERT INTO offer VALUES (1, '{stored}')", "--world", "vale")
found = evaluate(cluster, first, f"(await world.subscribe(world.tables.offer), [...world.tables.offer.filter({{ by: {sought} }})].length)")
verdict(found not in (1, "outdated_client"), f"one row is {sought} as far as the client knows, and it finds {found}")
