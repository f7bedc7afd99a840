# B1108. The simulator took a snapshot that had been set aside for a lost one

**Found by** seed 104, once the fix of KN-16 had reshuffled the seeds.

**How it showed.** After an accepted loss, a read copy had "dropped the log through entry 98, and has no durable snapshot".

**Cause.** The check was wrong. A copy that is given up renames its snapshots, and only then drops its log. The disk was audited in the 10 ms between, and the audit knew only the usual names.
Most accepted losses end the audits of their world, but this one had lost nothing.

**Fix.** The audit also looks among the files that are set aside under that very log's last entry. The snapshot must still be durable, load and have the right state, so nothing is excused.

**On a second reading** that was too loose, since it would pass any copy that set its snapshots aside. They now count only if an accepted loss has left the copy behind: its world has had a primary in a later era than its log, or the directory has lost the world's row.

**Test.** `snapshots_that_are_set_aside_for_no_reason_fail_the_audit`. In a trial build that audited each disk as soon as a copy was set aside, seeds 0 to 299 passed, and four of them failed if no such snapshot counted.
