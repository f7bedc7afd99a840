"""A call is repeated under its key, after another call has committed. With --control the repeat has a key of its own.

position  WEAK-8. The repeat names a position before one that the caller has seen.
receipt   WEAK-10. The first attempt failed, and its receipt fails the repeat, which would now succeed.
"""
from scene import *

MODULE = """import { ensure, reducer, t, table } from "@reprise/module";
export const doors = table("door", { columns: { id: t.u32 }, key: "id" });
export const unlock = reducer({ run() { doors.upsert({ id: 1 }); } });
export const enter = reducer({ run() { ensure(doors.get(1), "locked"); } });"""

with Cluster(1) as cluster:
    cluster.publish(MODULE)
    call = lambda name, key: cluster.http("POST", f"/v1/worlds/w/call/{name}", "{}", {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": key})
    name = "enter" if "receipt" in sys.argv else "unlock"
    assert (call(name, "first")[0] == 200) == (name == "unlock")
    seen = call("unlock", "second")[1]["position"]
    status, answer = call(name, "third" if CONTROL else "first")
    verdict(status != 200 or answer["position"] < seen, f"after position {seen}, the repeat got {status}: {answer}")
