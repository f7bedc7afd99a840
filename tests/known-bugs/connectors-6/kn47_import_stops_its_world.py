"""KN-47. A world is called every 10 ms while a million rows are imported. With --control the import has --piecemeal."""
import threading
from scene import *

MODULE = """import { reducer, t, table } from "@reprise/module";
export const tiles = table("tile", { columns: { id: t.u32, kind: t.u32 }, key: "id", indexes: { kind: "kind" } });
export const wave = reducer({ run() {} });"""

with Cluster(1) as cluster:
    cluster.publish(MODULE)
    text, ends, waits = "\n".join(f'{{"id": {it}, "kind": {it * 7919 % 1000}}}' for it in range(1_000_000)), [], []
    importing = threading.Thread(target=lambda: ends.append(cluster.cli("import", "tile", "--world", "w", *["--piecemeal"] * CONTROL, input=text)))
    importing.start()
    while importing.is_alive():
        began = time.monotonic()
        assert cluster.http("POST", "/v1/worlds/w/call/wave", "{}")[0] == 200
        waits.append(time.monotonic() - began)
        time.sleep(0.01)
    assert ends, "the import failed"
    verdict(max(waits) > 0.5, f"beside the import, the slowest call took {max(waits):.2f} s")
