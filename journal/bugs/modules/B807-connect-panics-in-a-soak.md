# B807. A staged publish went on although `connect` panicked at every request

**Found by** the outside test of modules, upgrades and timers, and as B1213 by the outside test of a studio's work.

**How it showed.** About 40 calls over HTTP were refused on the canary, and every world got the module.

**Cause.** A soak reads the log, and the `connect` that guards such a call logged nothing.

**Fix.** A panic, a trap or a spent budget there is logged, as any reducer's is.

At first that left out the `connect` before a query, which one copy runs alone. That copy now adds a line to its own log, once for each position, and a soak reads every copy's lines since the switch.
The line has the position that the copy had reached, so `reprise logs --follow` may already be past it, and it is lost if that copy restarts.

**Test.** `a panic in onConnect is logged …` in `sdk/typescript-module/tests/tests/projects.test.ts`, and `cluster/soaks.rs`.

**Cost.** Each second, a soak asks every copy for its log.
