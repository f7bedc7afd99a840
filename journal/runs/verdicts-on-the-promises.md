# Verdicts on the promises that were weaker, or at odds

A reading of 495c5681 listed 37 places that promised less than efa92482 or the brief (LESS), and 40 where two pages disagreed (CON). Each has a line here, as has each older report (KN) that has no file among the bugs. The verdicts are model-labelled. A second reader refuted eight of the first ones, and most of those are now bugs. Another agreed with the present words of RUN-13, TIME-8, TIME-13, LIVE-14, LIVE-21, UPG-1, OUT-5 and WEAK-11.

| Verdict | Means |
|---|---|
| Holds | The stronger promise is kept today |
| Words | The product was right, and a page has been corrected |
| Cannot | The stronger promise would break another, or cannot be kept at all |
| Speed | Only a time or a rate is at stake. [Performance](../../docs/reference/performance.md) has the figures |
| None | No promise was weakened, or the two pages agree |
| Bug | It is in [the known issues](../../README.md#known-issues), under the id that is given |

## Where less was promised

| Row | On | Verdict | Why |
|---|---|---|---|
| LESS-1 | TIME-2, TIME-3 and RUN-16's day | Holds | KN-7 is fixed, but for an hour that each leap may take from the day |
| LESS-2 | LIVE-1: a voter that was away | Bug | B201 |
| LESS-3 | LIVE-18: one caller's debt delays no one who has used less | Bug | One thread runs each call to its end, so a light caller can always wait for one call. Waiting for more is N30 |
| LESS-4 | LIVE-18: "while every voter has time" | Cannot | Every voter runs every call. Taking more than the slowest can run grows its backlog without bound, against LIVE-19, and makes it useless at a failover |
| LESS-5 | TIME-6: the order of timers | Holds | [Fixed](../bugs/modules/LESS-5-timers-pass-each-other.md), but for a game's tick, which cannot keep both its order and its steps |
| LESS-6 | TIME-6: timers' shares | Speed | The same timers fire in the same order, and none is refused |
| LESS-7 | An upgrade is a rolling restart | Holds | This release keeps the peers' protocol. A loaded cluster of 495c5681 was upgraded so |
| LESS-8 | Clients without a minor version | None | Those are from before efa92482. The break was made by 495c5681, and its changelog has the step |
| LESS-9 | A stall of 50 ms at a publish | Speed | The stall is as long as the switch takes, and no call is lost or refused for it. The target of 50 ms [was missed](../decisions/failed-timers.md), with 97 and later 61 ms |
| LESS-10 | `status` and metrics without the directory | Cannot | A node that is cut off cannot know that an issued token is still good, and SEC-10 says that no node accepts a revoked one. The owner's token and a scraper's secret work |
| LESS-11 | A clean restart leans on one peer | Bug | WEAK-12 |
| LESS-12 | Gaps at a failover | Speed | |
| LESS-13 | Others' replies while a reducer loops | Bug | N30 |
| LESS-14 | One voter beside a drained node | Holds | Repair now uses a drained node if there is no other |
| LESS-15 | VIEW-7: an honest watcher in a costly lane | Holds | KN-39 is fixed |
| LESS-16 | LIVE-20: a small world's players stay on its primary | Speed | Where a player is connected changes no answer, and costs about 100 ms at a failover |
| LESS-17 | Watchers' latency, and transfers a second | Speed | |
| LESS-18 | Any text is a good key | Cannot | A key that is dated far ahead must be remembered until that date, or run twice. Memory is bounded, so it is refused before it first runs |
| LESS-19 | RUN-16 for keys from before revision 6 | Cannot | Those worlds recorded nothing of a key once its receipt had gone |
| LESS-20 | The time steps forward at once | Cannot | A step cannot be undone, and a clock that is wrong at boot looks like an outage. The wait of four seconds is what keeps timers from firing early |
| LESS-21 | A rule without its index can be published | Bug | N50. An index that the store kept unasked would lift the refusal, and has not been built |
| LESS-22 | Indexes are counted as if no row were hidden | Cannot | One call can show every row, and copies must all have room for it |
| LESS-23 | SEC-18: SQL only reads | None | Writes by SQL are a feature. A `--write` token could already replace any table by an import |
| LESS-24 | Six sentences that left the manual | Holds | They are back. Their tests are in `archive_losses.rs`, `rewinds.rs`, `losses.rs`, `conformance/waiting.rs` and `tenants/crowding.rs`. Damage inside an old archived file takes a drill, as it did |
| LESS-25 | A test for each open bug | Bug | A few open bugs have not been reproduced, and so have no test. `tests/known-bugs/bugs` names them |
| LESS-26 | Messages that end as `Unknown`; `restore --all` | Bug | KN-8, of which little is left |
| LESS-27 | macOS, Windows, and pods that cannot tell a restore | Bug | The pod is a case of WEAK-2. No release has claimed to keep data on the other systems, where it has never run |
| LESS-28 | Catching up before voting | Bug | R19 |
| LESS-29 | A machine that is restored with its memory, or replaced | Bug | WEAK-2, WEAK-3 |
| LESS-30 | One node, two histories, and `recover` | Bug | WEAK-1, WEAK-4, N46, N96 |
| LESS-31 | Two machines of three serve | Bug | WEAK-12, R17 |
| LESS-32 | Corrupted memory | Bug | WEAK-6, WEAK-7 |
| LESS-33 | A retry or a local read names an earlier position | Cannot | Guarantee 8 owes a retry its first outcome, which has that position. A local read is stale at its sender's wish. No client's view goes back |
| LESS-34 | A failed call leaves a receipt | Cannot | Guarantee 8 again: without it the retry would run, and might succeed. No row, query or reducer sees it. Failed timers are KN-17 |
| LESS-35 | 128 ms; an import stops its world | Bug | N30. An import's pause is speed: it is one transaction, and `--piecemeal` has none |
| LESS-36 | A rewind with `--accept-loss`; a late retry | Bug | WEAK-5, WEAK-14 |
| LESS-37 | 400 worlds, of up to 20 GB | Speed | A world of 20 GB is untested on this release. Calls that are missed during a repair are F3 |

## Where two pages disagreed

| Row | On | Verdict | Why |
|---|---|---|---|
| CON-1 | No promise may be weakened | | See LESS-1 to LESS-6, LESS-16 and LESS-23 |
| CON-2 | Catching up before voting | Bug | R19 |
| CON-3 | Positions only increase | Cannot | As LESS-33. A cluster that is founded again is another history, and its clients get a new session |
| CON-4 | RUN-18 and writes by SQL | Holds | They were guarded, and the page did not say so. `names.rs` now tests it. A cluster that is founded again is WEAK-4 |
| CON-5 | UPG-8 | Holds | As LESS-7 |
| CON-6 | WEAK-18 was not listed | Bug | N40. The list of exceptions now names it |
| CON-7 | The last voter has every write | Words | It does only once the world has gone down to two seats |
| CON-8 | A silent joiner | Bug | R17 |
| CON-9 | When a seat is given up | Bug | While the directory is down none is, which is KN-43 |
| CON-10 | ORD-18: an upgrade is never refused | Bug | U12 |
| CON-11 | UPG-1: no player is disconnected | Cannot | A client that would misread the new schema must be told so (RUN-14), and the publish asks first, as UPG-1 now says. Since KN-39's fix, a thread that is behind closes only the watchers who make it slow |
| CON-12 | 128 ms, of time or of work | Words | It is metered work. The stall itself is N30 |
| CON-13 | FLT-3: a full or stalled disk | Holds | Its copies are replaced (`repairs.rs`), and FLT-3 now promises that |
| CON-14 | DUR-15 and DUR-16 | Bug | WEAK-7, WEAK-12 |
| CON-15 | No promise depends on the clocks | Holds | As LESS-1. A pass is judged by the median of the clocks. A step ahead is KN-6 |
| CON-16 | A step ahead is "for good" | Words | The time never goes back, and runs 5% slow until the clocks have caught up. What is for good is that timers have fired |
| CON-17 | LIVE-18: cheap calls do not wait | Bug | As LESS-3: a cheap call passes the queue, but waits for the call that is running. That is N30 |
| CON-18 | LIVE-17: neighbours | None | LIVE-17 is about one world. How many a token may make, and how large, is the operator's grant (SEC-11) |
| CON-19 | RUN-7: a refused call did not run | Holds | KN-20 is fixed, at the price of B3105 |
| CON-20 | A committed call's effects are in the cache | Holds | C9 is fixed: the reply is held. A second reader had refuted "cannot" |
| CON-21 | What makes an outcome unknown | Words | RUN-12 and the guide now name a restore and an accepted loss. RUN-13 names the two answers that no further looking can change: a refused token, and a deleted world |
| CON-22 | A UUIDv7 without hyphens | Bug | WEAK-14. One hexadecimal digest in 64 looks like such a key, with a random date, and would be refused if they counted |
| CON-23 | LIVE-14: no fault stops a node | Words | After a failed flush no one knows what the disk holds, so the node must exit. LIVE-14 now names that, a disk that cannot be read, and a poison input |
| CON-24 | A message runs once | Bug | KN-8 |
| CON-25 | OUT-5, and a secret that a service echoes in another encoding | Cannot | A service that has the secret can return any function of it. The page names the forms that are blanked |
| CON-26 | LIVE-21: `status` without the directory | Cannot | As LESS-10. LIVE-21 now says which tokens |
| CON-27 | Calls go through when types grow | Holds | KN-55 is fixed |
| CON-28 | TIME-8 and TIME-13 | Words | TIME-8 is about the timers that wait. A repeating timer that fails loses nothing, since it runs again |
| CON-29 | A deleted world's archive | Holds | It has the last write (`names.rs`), and BAK-6 now promises that. The name is free once the command returns |
| CON-30 | RUN-15: an import of any size | Holds | `imports.rs` tests it, and RUN-15 now promises it |
| CON-31 | DUR-21: an earlier folder is refused | Holds | Only one from before format 4 is, as DUR-21 now says |
| CON-32 | A token that only reads runs `connect` | Words | The console opens no session. A client that does is a player, and what `connect` writes is the module's doing |
| CON-33 | PostgreSQL's settings | Words | Time zones are now honoured or refused. Drivers and tools send timeouts unasked, so refusing those would shut them out. A write may then commit that PostgreSQL would have cancelled, and is reported as committed. The page says that they have no effect |
| CON-34 | FLT-19: sleep changes no answer | None | A module's log is a buffer of recent lines, which a restart empties too. "Try again" is no answer about the world |
| CON-35 | A repeating timer and sleep | Words | A world with an hourly timer does sleep |
| CON-36 | A lost query is back in half a minute | Holds | N88 is fixed |
| CON-37 | FLT-7: a retired node exits | Bug | K20 |
| CON-38 | Memory for rows | Bug | KN-33 |
| CON-39 | Each known issue has a line in `bugs` | Holds | `./x test` checks it |
| CON-40 | The promises are checked after the last fix | Holds | [The check at dae2a5ad](outside-check-of-the-core-at-dae2a5ad.md) came after it, and found B4501 |

## Older reports

| Row | On | Verdict | Why |
|---|---|---|---|
| KN-25 | The compiler's process is no jail | None | It takes a bug in Wasmtime, and none is known. The page on security says what is trusted |
| KN-26 | A token for many worlds can fill a node | None | As CON-18 |
| KN-27 | Any player who knows a match's name can enter it | None | As for any open world, the token's worlds and `connect` decide who enters |
| KN-29 | A publisher can send a world's secrets to an allowed host | None | Sending them there is what a module has them for. The operator lists the hosts. See also CON-25 |
| KN-30 | Folders and archives are not encrypted; players learn the names of private tables | None | SEC-2 hides rows. Encryption is left to the disk and the store |
| KN-32 | An input that trips a fault in the server stops its world | Cannot | Copies run the same code on the same inputs, so they share its faults. LIVE-15 bounds the harm, and no such input is known |
| KN-34 | A peer that lies can stop a node | None | The guarantees assume that nodes do not lie. What a break-in gains is N25 |
| KN-35, KN-40, KN-41, KN-42 | Collapse, long waits and refusals in overload, and a starved primary that does not hand over | | [Each has its own](../bugs/older-reports.md) |
| KN-37 | A reboot beside a lost zone stops worlds for 5 to 7 s | Speed | They go on by themselves |
| KN-44 | While the directory is down, no issued token is served and nothing is repaired | Cannot | As LESS-10. Two repairs that no one orders could also seat two sets of voters |
| KN-47 | An import stops its world for a second for each million rows | Speed | As LESS-35 |
| KN-48, KN-49, KN-50 | Promises that were reworded | | See LESS-1 to LESS-6, and LESS-16 |
| KN-51 | LIVE-4, and the fleet's gap of 2.1 s | Speed | As LESS-12 |
| KN-53 | FLT-3 | Holds | As CON-13 |
| KN-56 | The container, Kubernetes and Unity files have never run, nor has a build for macOS or Windows | None | No fault is known in them, and they remain untested |
| KN-58, KN-61, KN-70 | A bent storm, two planted bugs that were not caught, and a false alarm | Holds | [They are mended](seeds-under-stricter-checks.md) |
| KN-59 | Seeds of old branches | None | Those that were traced were faults of the checks. The others were not run again |
| KN-69 | What the simulator and the fault test cannot show | None | These are limits of the methods |
| KN-71 | Tests of costly views | Holds | `views/lanes.rs` tests a newcomer's penalty, and fails without it. `tenants/lanes.rs` closes a lane's watcher on real nodes. S15's tests went with the rules that they tested |
| KN-68 | The fault test does not time a request that ends before the last mending | None | No answer is owed while faults go on. Its raw client no longer passes over `UnknownWorld`. The planted bugs are the simulator's to catch |
| KN-73, KN-74 | What the model, the fuzzers and the benchmarks leave out | None | These are limits of the methods, and no fault is known behind them. The handshake still has no fuzz target |
| KN-64 | The world of 20 GB was not measured | None | It is still untested |
| N67 | On a link of 8 Mbit/s, a large input makes another world wait for 2.4 s | Bug | [Its file](../bugs/replication/N67-one-queue-for-all-worlds.md) has the attempts |
| WEAK-8, WEAK-10, WEAK-11 | | | See LESS-33, LESS-34 and LESS-13 |
