# B1312. After a restore, `disconnect` failed for every signed-in player

**Found by** the outside test of stores and services.

**How it showed.** A `disconnect` that reads the account failed, so the player stayed online for good.

**Cause.** A restore carried only identities and sessions' ids.

**Fix.** A new step carries the accounts, in parts. The world keeps them, in its snapshots too, until it opens. A node passes over the step while its cluster is at revision 6.

**Test.** `accounts::disconnect_reads_the_account_after_a_restore`.

**Cost.** A node of 495c5681 cannot read the step, so such a world is restored into an old cluster with the old command.
