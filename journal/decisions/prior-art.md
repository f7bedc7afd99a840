# What the existing systems taught us

Before writing anything we read how other systems run serial logic over a replicated log: VoltDB,
Tarantool, Redis, Aeron and LMAX, TigerBeetle, Calvin, Convex, the Internet Computer, and
SpacetimeDB, which is what our users would pick instead. We read their sources, documents, issue
trackers and Jepsen reports. Nothing in this entry was measured by us.

| What we saw | What we do about it |
|---|---|
| Systems that log inputs and promise durability all execute *after* logging. Those that execute first must undo a suffix and hold back every output, and SpacetimeDB's HTTP route seems to have missed the hold. | Commit, then execute. State never holds anything uncommitted, so there is no gate to forget. |
| Redis gave up replicating scripts because users could not be taught determinism. A large SpacetimeDB game uses `HashMap` in 40 files and keeps thread-local state. | Determinism is enforced: WebAssembly, our own metering, and memory that is reset after every call. |
| Of the replaying systems only the Internet Computer stops a loop the same way on every copy. SpacetimeDB's budget is about a minute. | An instruction count that is part of the log's meaning, with a default of about a millisecond. |
| VoltDB compares statements and not state; TigerBeetle's backup panics without knowing who erred. | An incremental hash of the state itself, and two out of three decide. |
| SpacetimeDB snapshots under its write lock and never trims its log. Redis's `fork` stalls for 9 to 13 ms a gigabyte. | Copy-on-write trees, so a frozen view costs nothing to take. |
| SpacetimeDB, Aeron and TigerBeetle batch with no timer: whatever came during the last flush. | The same, on each disk for itself. |
| Jepsen found VoltDB answering reads from any replica, Redis-Raft serving before it had committed in a new term, and an error reply for a write that had committed. | Reads confirm the primary with a majority. Clients are told *refused* and *unknown* apart. |
| TigerBeetle refuses to format a replica that lost its disk, and etcd may start from an old folder unnoticed. None of them handles a disk that is quietly rolled back. | Every restart without proof is suspect: [old-disks.md](old-disks.md). |
| TigerBeetle's sessions allow one request in flight, and 64 clients. | A window of receipts for each session: [run-once.md](run-once.md). |
| SpacetimeDB sends whole old and new rows, one message a transaction, and reloads a view after a reconnect. | Changed columns, merged on a tick, and resumed from a position. |
| TigerBeetle's fuzzers missed a query bug because their queries were prearranged, and missed livelocks because their faults always healed. | Generated schemas and queries against a plain model, and faults that never heal. |

None of these systems shows sandboxed logic, a flush on a majority and subscriptions together, so
there was no figure to copy for the main job. That is why the benchmark came before any tuning.
