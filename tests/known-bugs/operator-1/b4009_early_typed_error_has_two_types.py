"""B4009: a typed error that is named before a second enum with its variant is declared reads as both. --control names it afterwards."""
from bindings import evaluate
from rig import CONTROL, Cluster, module, verdict

lines = ['const Shop = refusals("ShopError", "Closed");', "const { Closed } = Shop;", 'refusals("BankError", "Closed");']
source = "\n".join(lines[it] for it in ((0, 2, 1) if CONTROL else (0, 1, 2))) + "\nexport const buy = reducer({ run() { ensure(false, Closed); } });\n"
wasm = module(("import { ", "import { refusals, "), ("export const version", source + "export const version"))
cluster = Cluster(archive=None)
cluster.publish("vale", wasm=wasm)
found = evaluate(cluster, wasm, "bindings.BankError.of((await world.reducers.buy.attempt({})).error)")
verdict(found, f"the shop's error reads as the bank's {found}")
