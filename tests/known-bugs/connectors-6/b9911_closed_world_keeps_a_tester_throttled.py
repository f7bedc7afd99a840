"""B9911: a tester of a closed world fills their share of the room for receipts, and waits for three lifetimes of a receipt (5 s here).

In the control the world is open.
"""
from scene import *

LIFETIME = 5
MODULE = """import { reducer, t } from "@reprise/module";
export const report = reducer({ returns: t.string, run: () => "x".repeat(60_000) });
"""
with Cluster(1, ["--receipt-lifetime-ms", str(LIFETIME * 1000)]) as cluster:
    cluster.publish(MODULE)
    guest = cluster.http("POST", "/v1/guest", headers={})[1]
    if not CONTROL:
        cluster.cli("world", "close", "w", "--testers", guest["identity"])

    def call():
        headers = {"Authorization": "Bearer " + guest["token"], "Idempotency-Key": os.urandom(8).hex()}
        status, answer = cluster.http("POST", "/v1/worlds/w/call/report", b"{}", headers)
        assert status in (200, 429), answer
        return "receipts" in answer.get("error", {}).get("message", "")

    assert any(call() for _ in range(20_000)), "the share is never full"
    refusals = [time.sleep(LIFETIME * 3) or call() for _ in range(2)]
    verdict(any(refusals), f"whether the tester was still throttled after three lifetimes, and after six: {refusals}")
