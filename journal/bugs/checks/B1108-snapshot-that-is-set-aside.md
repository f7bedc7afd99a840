# B1108. The simulator took a snapshot that had been set aside for a lost one

**Found by** seed 104, once the fix of KN-16 had reshuffled the seeds.

**How it showed.** After an accepted loss, a read copy had "dropped the log through entry 98, and has no durable snapshot".

**Cause.** The check was wrong. A copy that is given up renames its snapshots, and only then drops its log. The disk was audited in the 10 ms between, and the audit knew only the usual names.
Most accepted losses end the audits of their world, but this one had lost nothing.

**Fix.** The audit also looks among the files that are set aside under that very log's last entry. The snapshot must still be durable, load and have the right state, so nothing is excused.
