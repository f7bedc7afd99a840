# B811. `Int8Array.lastIndexOf` never found a negative number

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** `new Int8Array([0, -1, 3]).lastIndexOf(-1)` gave -1.

**Cause.** QuickJS compared each unsigned byte with the sought value as 16 bits.

**Fix.** `corrections` in `edits.js` makes that value a byte.

**Test.** The case `searchOfBytes`, which is compared with Node.

**Cost.** None.
