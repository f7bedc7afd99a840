# S10. A token for a few worlds took every executor's thread for minutes

**How it showed.** After one frame of calls of just under 10 ms to each of eight worlds, a player of another world went 60 s without an answer.

**Cause.** The scheduler took an issued token for the owner, whose calls are free and who may have 8 s of budgets in the log. Those went into one
entry, and a thread was given up only between entries.

**Fix.** Only the owner is free. A token pays for its calls' time, so after a costly one it has one in the log at a time, and its window is 1 s. It
does not pay for the waiting that it causes, which falls on its own players. Entries are cut by budgets ([S2](S2-one-entry-fills-memory.md)), and a
turn that overruns keeps no one from a thread ([X2](../modules/X2-call-holds-a-thread.md)).

**Tests.** `node/src/scheduler/tests.rs`: a token's slow calls; and for honest play, its pipeline of 4,096 cheap ones, and 5,000 players at 30,000 calls a
second. `cluster/tenants/entries.rs` has a token's pipeline of transfers, and the threads.

**Cost.** A token that queues over a second of real work in one world is throttled, as a player would be. It has about 1,000 calls of the default budget in the log at once.
