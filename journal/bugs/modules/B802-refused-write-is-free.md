# B802. A refused write did not pay for the row that it met

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** One call with a budget of 1 ms repeated an `update` that a unique index refused, on a row of 800 kB. Its world stopped for up to 8 s.

**Cause.** The stored row was charged for only if a change was left pending. A refused write had already copied, hashed and parsed it.

**Fix.** From revision 7, an insert, update or upsert that an index refuses pays for the row that has its primary key, at the price of a write that succeeds. The other imports' failing paths were read too. Each pays first, does a constant amount of work, or ends the call.

**Test.** `a_refused_write_pays_for_the_row_that_it_meets` in the sandbox's `imports.rs`.

**Cost.** A refused write makes one more lookup.
