# T4. The test of `cluster init` gave its order before a death could be noticed

**Found by** a full run of the tests. It failed about one run in three on a busy machine.

**How it showed.** `foundings::init_waits_for_every_founder_…` killed founder c, and at once told a to found the cluster. It expected 503, and got 200.

**Cause.** The test. Node a had heard that c was empty, and took the order before it saw the connection close. No node can do better, and it is safe: all three were empty, and c could as well have died just after the order.

**What failed.** Waiting for "node c is out of reach" in a's log. That line did not come.

**Fix.** The test needed a question that does no harm if it is asked too soon. Node a now keeps its note of the earlier cluster, so a plain order is always refused, and the reason changes once a misses c.
From then on an order with `--replace`, which nothing else holds back, must get 503.

A second reader found that weaker, since no plain order had to wait any more. So a is then restarted without its note, while c is still down, and the test goes on as it did.
