# B1004. One change of 3 MB took a node with 1,700 watchers to 5.8 GB

**Found by** the outside test of stress.

**Cause.** The pool was asked only if an outbox already held 64 KiB, so an empty one took a change of any size. Each outbox had its own copy, and each full socket another.

**Fix.** A change of 4 KiB or more is kept once in each gateway, and counted once. Outboxes and frames are ropes that share it. The shell frames and encrypts 64 KiB at a time, as the socket takes it. The schema that is sent at an upgrade is shared too. A slow reader's changes are merged into a copy of its own only if the pool has room. The script's peak is now 48 MB, and no watcher is closed.

**What was weighed, and not built.** Asking the pool first is one line, but would close 1,500 of the 1,700 honest watchers. Delaying their writes until there is room would leave their pings unanswered, and they would all move to another node. Charging each watcher a fraction rounds to nothing, and lets slow readers keep changes alive for free.

**What failed.** Shared bytes at first counted only against each connection, so an address with forty that read nothing was no longer closed, and an existing test failed. They now count against the caller's share, and only once against the pool.

**Test.** `tenants::memory::a_large_change_reaches_every_watcher_and_is_held_only_once`. The simulator's threshold is a few bytes, and its seeds must reach that path.

**Cost.** One more comparison for each feed of a batch, and a second pass over them.
