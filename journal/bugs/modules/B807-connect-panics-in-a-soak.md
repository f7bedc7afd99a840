# B807. A staged publish went on although `connect` panicked at every request

**Found by** the outside test of modules, upgrades and timers, and as B1213 by the outside test of a studio's work.

**How it showed.** About 40 calls over HTTP were refused on the canary, and every world got the module.

**Cause.** A soak reads the log, and the `connect` that guards such a call logged nothing.

**Fix.** A panic, a trap or a spent budget there is logged, as any reducer's is.

**Left.** **Open** for the `connect` before a query. One copy runs that alone, at no position of its own, so the log has no place for it.

**Test.** `a panic in onConnect is logged …` in `sdk/typescript-module/tests/tests/projects.test.ts`.

**Cost.** None.
