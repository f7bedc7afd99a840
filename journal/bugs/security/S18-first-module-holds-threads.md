# S18. A first module's compile held up other worlds, and compilers were not counted

**How it showed.** Ten worlds with modules that were slow to compile kept another from answering for 7 s. Four worlds ran four compilers, which took 1.8 GB.

**Cause.** An executor waits for its first module on a thread of the pool. Only offered modules had a bound on their compilers.

**Fix.** Such a thread now gets a stand-in ([X2](../modules/X2-call-holds-a-thread.md)). Modules from logs and snapshots are compiled two at a time, in order, and a
deletion ends the wait.

**Tests.** `cluster/tenants/modules.rs` for the compilers, and `entries.rs` for the threads.

**Cost.** A node that starts with many different modules compiles two at once, on four threads each. A new module may wait behind another token's.
