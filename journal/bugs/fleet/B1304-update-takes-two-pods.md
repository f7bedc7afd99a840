# B1304. On Kubernetes, an update took a second pod while one was down

**Found by** the outside test of stores, with Kubernetes' own controller. No write succeeded for 10 s.

**Cause.** The pods must start together, since none is ready alone. Under that policy a rolling update waits only for pods with a higher ordinal, and no update heeds the disruption budget.

**Fix.** The set's strategy is `OnDelete`, and `deploy/kubernetes/roll.sh` evicts the pods that are out of date. An eviction heeds the budget.

**Test.** `configuration::only_an_eviction_replaces_a_pod` guards the manifest. The outside script was adapted to run `roll.sh` after each change, with the disruption controller. With two overlapping changes, and with a machine down, all pods were updated one at a time, and the longest gap in writes was 0.8 s.

**Cost.** `kubectl apply` no longer restarts pods by itself.
