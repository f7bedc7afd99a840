"""An enum has the variant `INFINITY`, and its C++ bindings are compiled with no other header. With --control it is `ENDLESS`."""
from scene import *

MODULE = """import { t, table } from "@reprise/module";
export const arenas = table("arena", { columns: { id: t.u32, mode: t.enum("DUEL", "NAME") }, key: "id", public: true });"""

with Cluster(1) as cluster:
    wasm, game = cluster.build(MODULE.replace("NAME", "ENDLESS" if CONTROL else "INFINITY")), f"{cluster.folder}/game"
    cluster.cli("generate", wasm, "--language", "cpp", "--out", game)
    open(f"{game}/main.cpp", "w").write('#include "world.hpp"\n')
    done = subprocess.run(["g++", "-std=c++17", "-fsyntax-only", f"-I{PROJECT}/sdk/c/include", "main.cpp"], cwd=game, capture_output=True, text=True)
    errors = [it for it in done.stderr.splitlines() if "error" in it]
    verdict(done.returncode != 0, f"the bindings were written, and the compiler says {errors[:1] or 'nothing'}")
