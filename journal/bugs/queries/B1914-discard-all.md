# B1914. After a refused `BEGIN`, a connection could not write even once it was reset

**Found by.** The outside test of clients and connectors.

**How it showed.** A `DELETE` after `DISCARD ALL` was refused.

**The cause.** The reset left the mark of the refused `BEGIN`.

**The fix.** It clears it.

**The test.** `a_refusal_turns_its_commit_into_a_rollback_and_does_not_outlast_a_reset`, in `cluster/prepared.rs`.

**What it cost.** None.
