# X2. A call that was metered as 10 ms held a thread for up to 40 minutes

**How it showed.** One call in each of four worlds stopped every other world and the directory, so that the token could not be revoked nor the worlds
deleted, even after a restart. The calls wrote rows with a long list before 16 wide keys, or only made loads that missed the cache.

**Cause.** The store walked a row from its start for each column of each key. More generally, no price can bound real time, and nothing took a thread back.

**Fix.**
- `row::Located` finds a row's columns once for all its keys, in writes, rollbacks, drafts, mirrors and audits.
- When a turn has lasted 5 ms and another task waits, the pool starts a thread in its place. The old one gets a lower priority after a second, and ends with
  its turn. The view actors' pool does the same. The directory has a thread of its own.
- Every module is compiled to be interruptible, and every import looks at the interrupt.

**Tests.** `cluster/tenants/entries.rs` (the keys; more long calls than threads), `server/src/pool.rs`, and the interrupts in `sandbox/tests/sandbox/runaways.rs`.

**Cost.** A check at each loop and function of a module, which only those with long budgets had before, and one in each import. That has not been measured.
A key of several columns behind one of no fixed size takes a small allocation. A node may have an extra thread for each world.
