# B307. An announced match refused its first calls as still being filled

**Found by** the outside test of the fleet.

**How it showed.** 26 first calls of 60 got 503 at replicas.

**Cause.** A replica catches up before an error only if that is not transient.

**Fix.** A copy of a match that has no module yet catches up first.

**Test.** The scenario `match_is_called_at_a_slow_replica`.

**Cost.** None.
