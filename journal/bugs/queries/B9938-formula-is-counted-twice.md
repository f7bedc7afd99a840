# B9938. A formula of 1,601 terms was refused for having over 2,048

**Found by** the outside test of the fix for [K8-12](K8-12-long-formula-stalls-a-gateway.md), which caused it. No release had it.

**How it showed.** An administrator's long sum before `IN (1, 2)` or `BETWEEN` was refused, though the message and the manual allowed it.

**Cause.** Such a formula is counted twice, and the bound had room for one.

**Fix.** It has room for two.

**Cost.** The worst planning takes twice as long.

**Test.** `an_administrators_formula_may_be_long_but_not_so_long_as_to_stall_a_gateway`, in `query/tests/stories/extremes.rs`.
