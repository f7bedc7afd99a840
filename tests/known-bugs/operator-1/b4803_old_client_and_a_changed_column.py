"""An old client is not closed, and reads what its column no longer means. With --control it is closed.

B4803, `named`: a function converts a column, which the client's query names. --control watches whole rows.
B4803, `joined`: the client's typed query tests that column in a joined table. --control watches that table too.
B4804, `replaced`: a column is renamed, and a new one takes its name. --control adds none.
"""
from bindings import evaluate
from rig import CONTROL, WORDS, Cluster, module, verdict

COLUMNS = "columns: { id: t.u32, gold: t.i32 }"
FUNCTION = "export const rescale = migration(items, { id: t.u32, gold: t.i32 }, (it) => ({ ...it, gold: BigInt(it.gold) * 1000n }));\n"
NAMED = '"SELECT id, gold FROM item"'
RICH = "world.tables.got.join(world.tables.item.where((it) => it.gold.gt(100)), (own, item) => [own.id, item.id])"

if WORDS == ["replaced"]:
    later = module((COLUMNS, f'columns: {{ id: t.u32, coins: t.i32.was("gold"){"" if CONTROL else ", gold: t.i32"} }}'))
    view, read, right = "world.tables.item", "world.tables.item.get(1).gold", 9
else:
    later = module(("import { ", "import { migration, "), (COLUMNS, COLUMNS.replace("i32", "i64")), ("export const version", FUNCTION + "export const version"),
                   ("columns: { id: t.u64, n", "columns: { id: t.u32, n"))
    view, read, right = (RICH, "world.tables.got.size", 0) if WORDS == ["joined"] else (NAMED, f"Number([...world.result({NAMED})][0].gold)", 9)
    view += ", world.tables.item" * CONTROL
first = module() if WORDS == ["replaced"] else module(("columns: { id: t.u64, n", "columns: { id: t.u32, n"))
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=first)
cluster.must("sql", "INSERT INTO item VALUES (1, 9); INSERT INTO got VALUES (1, 1)", "--world", "vale")
cluster.publish("vale", wasm=later)
found = evaluate(cluster, first, f"(await world.subscribe({view}), {read})")
verdict(found not in ("outdated_client", right), f"a client of the first release reads {found} for {right}", f"it gets {found}")
