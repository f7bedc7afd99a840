# B9801. `history` and `bisect` show the writes of an upgrade that was given up

**Found by** the outside check of Rust modules at 2f4e801e. It is new in this release.

**How it showed.** A module paid every hero 1,000 gold in its upgrade reducer, and made a column `due`. One row was overdue, so the publish failed "and changed nothing".
`reprise history` still listed `gift()` as committed, with `gold: 10 → 1010`. `reprise bisect --thorough` then blamed it for a hero's riches, showed rows that never existed, and advised a restore to before it.
The real culprit came later, and `sql --at` that position showed 10 gold. That was so in 3 runs of 3. In the control the upgrade reducer itself fails, and both commands are right.

**The promise.** BAK-22: what `bisect` names "always made the condition true". The brief: "A failed or aborted transaction leaves no trace". The live world is right.

**Cause.** Read, and borne out by the control. `hand_over` (`crates/world/src/game/publish.rs`) commits the reducer in the next game and puts its transaction in the transcript, and only then runs `check_new_roles`.
If that fails, the game is dropped and the transcript is not. `bisect` redoes those changes on the old tables, by the new schema's numbers, so with other tables or columns it may also fail or write to another table.
`replay --module` reads the same transcript. The change feed does not.

**Fix.** That transaction is marked as failed, with the check's reason, and loses its changes, events and requests. The transcript is no part of the state, so old logs are read rightly too.

**Test.** `the_upgrade_reducer_of_a_publish_that_a_role_then_stops_has_failed_in_the_history`, in `world/tests/scenarios/roles.rs`.

**Cost.** None.
