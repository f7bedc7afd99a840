# B909. Strangers got everyone's forwarded calls refused

**Found by** the outside test of access.

**How it showed.** Six addresses posted unsigned webhooks to a node with no copy. Half of the owner's calls through that node got 429.

**Cause.** A voter believed `X-Forwarded-For` only from `--trusted-proxies`, and so charged the forwarding node's address.

**Fix.** That node adds a keyed hash of the address, by the cluster's secret, and the voter believes an address that has one. The hash goes in [a cookie](B3304-forwarded-through-a-proxy.md), which every release keeps from a webhook's reducer. Trusting the nodes' addresses instead would trust every program on their machines.

At first it had a header of its own, which the voter removed. The outside check of memory and access read that a voter of 495c5681 would not, so that during an upgrade a module could learn a proof that never expires. `tests/known-bugs/operator-1/forwarded_beside_the_last_release.py` passes a webhook on to such voters, and finds no proof among the headers that the reducer is given.

**Test.** `strangers::a_request_that_a_node_passes_on_counts_against_its_client_and_not_against_the_node`.

**Cost.** The connections between the two nodes still count against the first one's address, unless that is trusted, as private ones are by default.
