# Older reports that have no verdict yet

**Open.** These were collected by reading the journal and the manual at 495c5681, and are in the words of that list. None has been fixed, or shown to be no bug.
[A long sweep of seeds](../runs/two-hundred-thousand-seeds.md#diagnosed-from-their-traces-and-not-mended) has three more rare stalls: a dispute in the directory as a seat goes, a joiner that finds no primary, and players that are not gathered. A scrub also misses a bad sector in a log's unused part.

| Id | What goes wrong | Takes |
|---|---|---|
| KN-16 | A migration that keeps only part of a value, as in `old.items.len()`, needs no `--destroy`. The plan does list the column. | Plain use, with a slip |
| KN-23 | A folder that was copied while its node ran can seem damaged at the end of its log. | Plain use |
| KN-24 | A confined reader sees each token that is shown to it. `recover`, `node lost` and the console show it the owner's. It can also lie about its revision or clock, flood its peers, and stop a world that it holds. | Rare: one break-in |
| KN-25 | The compiler's process is no jail. It runs as the node's user, on modules that tenants send. | Rare: a bug in the compiler |
| KN-26 | A token for many worlds can fill a node, stop others' growth, and make their modules wait. A call of 1 s can change 1 GB, which each copy holds twice. Two tokens can hold up a third's queries for a minute. | Plain use, hostile |
| Q10 | Many cheap guests can get a newer, costlier watcher closed. Slow readers shrink the room for others' answers. One player's writes can get a wide join's watchers closed. Hostile watchers delay all who share their lane (S15). | Plain use, hostile |
| KN-27 | Any player who knows a match's name can enter it, unless `connect` refuses. | Plain use |
| KN-29 | Whoever may publish to a world can send its secrets to any allowed host. A secret in a response is blanked only as plain, JSON or URL text. OUT-5 names no such limit. | Plain use |
| KN-30 | Data folders and archives are not encrypted. Every player learns the names and columns of private tables. | Plain use |
| N20 | Nodes whose clocks are behind take expired passes and JWTs. | An ordinary fault |
| KN-32 | An input that trips a fault in the server stops its world on every copy. An abort takes each node down twice, with all its worlds, before the quarantine. If the directory stops so, only a new binary helps. No such input is known now. | Rare |
| N94 | One call can trade plain rows for rows whose indexes take more memory. No cap stops it. The world's size bounds it. | Rare: a nearly full node |
| KN-33 | More memory is beyond the caps or the sizing table. A module's declared memory caps no world. `heavy-calls` peaks at 2.8 times its rows, where the table allows 1.3 for rows. Imports, and worlds that are restored together, must fit in memory. No crash is recorded. | Plain use |
| KN-34 | A peer that knows the secret and lies can stop a node. | Rare |
| KN-2 | Starved nodes look silent, so clients move, which adds load. Once links still flapped 150 s after the last fault, and the run never ended. In another, 173 of 15,000 players were out after 45 s, with 858,000 refusals. Churn that sustains itself is not excluded. | Plain use: overload |
| KN-5 | On twelve machines with 30,000 players, a zone's power cut left a gap of 36 s and 263,867 misses. No action was found lost. | An ordinary fault |
| KN-35 | Players cannot all enter a full launch night on one machine. On twelve, 60,000 could not enter in three tries, and the network filled (a411dcb7). One world collapses at 20,000 players. | Plain use, at scale |
| KN-10 | Every copy of one committed entry is damaged. The world elects a primary and never gets a state. It needs a restore or an accepted loss. The error now names the second. | Rare |
| KN-36 | No commit came within 10 s of a wipe. The two sound nodes kept losing their link, and outbid each other through four epochs. In two more runs, clients were not welcomed in 10 s. A publish hung for 30 s, with no confirmed cause. Nothing was changed. | An ordinary fault, on a starved machine |
| KN-37 | While a zone is away, one reboot stops half the worlds for 5 to 7 s. With 2.7% of the processors' time stolen, a half-load night had 30,083 misses. | Two faults |
| KN-38 | Live `IN (SELECT …)` and ordered limits over several ranges delay calls by seconds. Over 1,024 values, an honest game is refused. The mend is on the branch `derived`. | Plain use |
| KN-39 | Honest watchers are disconnected with the costly ones in their lane. | Plain use |
| KN-40 | In overload some calls waited 6 to 10 s, for no known reason. | Plain use: overload |
| KN-41 | A failover under load can turn into refusals. One run refused 2,806 calls; the likely cause is mended, but not proven. An older run on a busy machine missed 47,858, and was not repeated. | An ordinary fault |
| KN-42 | A primary does not hand over if its replicator runs while its other threads starve. A slow disk or link makes calls wait long before any is refused. | An ordinary fault |
| N67 | On a link that slows to 8 Mbit/s, a large input can make nodes take each other for dead. Another world then waits up to 2.4 s. A snapshot's pieces still cross whole. | An ordinary fault |
| N65 | A copy must fetch again if the primary trims its log while the snapshot is on its way. | An ordinary fault, under load |
| KN-44 | While the directory is down, no issued token is served and nothing is repaired. | Two faults |
| KN-45 | Two quarantined copies had not caught up after 20 s. Slow simulated jobs are blamed. Mending a damaged snapshot also takes 26 s of the 30 allowed (N69). | Rare |
| KN-46 | One dead or unheard node holds the revision back. A publish that needs the next is refused until an operator acts. | An ordinary fault, during an upgrade |
| KN-47 | An import stops its world for about a second for each million rows. | Plain use |
| KN-48 | LIVE-1 covers less than at efa92482. Then only a reboot cost a seat; now 3 s of absence does. The page of promises says that none may be weakened. See KN-1. | Two faults |
| KN-49 | RUN-16, TIME-2 and TIME-3 were reworded to promise less, after a check broke them. Dated keys were mended later. The administrator's day was not (KN-7). `docs/operate/operations.md` still says that no promise depends on the clocks. | Two faults |
| KN-50 | More promises now say less. TIME-6: timers may pass each other, and background timers get a hundredth, not a tenth. LIVE-18 lost "one caller's debt delays no one who has used less". LIVE-20 has an exception for small worlds. | Plain use |
| WEAK-11 | The brief wants no looping action to stall the rest. While one reducer loops, the others' p99 is 127 to 225 ms. `disconnect` always runs. | Plain use, with a bug in a module |
| KN-51 | LIVE-4 promises new primaries within a few hundred milliseconds. The whole fleet's gap is 2.1 s. One world with 9,000 players on 8 cores had 1.2 to 1.6 s. Those gaps include more than the election. | An ordinary fault |
| WEAK-8 | The brief says that each client sees positions only increase. A retry's reply, or a local read, can name an earlier one. | Plain use |
| WEAK-10 | The brief says that a failed transaction leaves no trace. It leaves a position and a receipt. A failed timer leaves its table. | Plain use |
| KN-53 | FLT-3 says that a copy on a full or stalled disk is not replaced. The page on the fleet says that it is. | An ordinary fault |
| KN-56 | The container file, the Kubernetes files and the Unity package have never run. Nothing was compiled on macOS or Windows. | Plain use |
| KN-3 | 54 of 93,200 fresh seeds failed. The other 106,800 were not run. The part of the note that we have names neither the seeds nor the promises. | Rare: 1 seed in 1,700 |
| KN-57 | Tests switch a default off in order to pass. The tests of archive loans, and three scenarios, keep an absent voter's seat for an hour. That hides KN-1. The scenarios also spare the lenders from corruption. | Two faults |
| KN-59 | Seeds 5210535 and 398 failed on a branch, and are not diagnosed. Eleven at e5aef98 left someone waiting, and no diagnosis is recorded. Any change reshuffles the seeds, and no list of failed ones is kept. | Rare |
| KN-61 | `./x planted` fails on a411dcb7, with 109 of 111. The two are not named. | Plain use |
| KN-62 | `./x nightly` has never run whole. It has the long hunts, the model and the fuzzing. The advisories for dependencies could not be read. `deleted_worlds_do_not_pile_up_in_memory` runs only there. | Plain use |
| KN-63 | The last check of the promises used debug builds and a minute of faults. It left out zone loss, overload, large worlds, real power cuts, corruption, TLS and most of security. It also left out PostgreSQL's protocol, C#, S3 and time travel. Its recorders are not in the checkout. | Plain use |
| KN-64 | The brief's 20 GB world was not run on this release. Nor was a loaded half hour. Restoring 20 GB in five minutes is extrapolated. Most figures are single short runs of branches. | Plain use |
| KN-65 | Tests failed with no proven cause. A conformance `growth` test failed once, and its output was lost. `upgrades::players_keep_their_connections_…` and `runaways::statics_…` each failed once. The mend for `fleet::a_new_machine_takes_its_share` is only the likely one. | Rare |
| KN-66 | The simulator excuses any refusal of an operator's order once any node is retired, unless it concerns a match. In a fleet it always excuses `Malformed` and `ReducerFailed`. After any upgrade it excuses `BadQuery`. | Plain use |
| KN-67 | The simulator's operator gives `node lost`, so a world that waits for it passes. Stranded and stillborn worlds owe nothing. No repair is owed with under three sound, undrained nodes. A gap in the archive is excused if one voter cannot help and the rest have holes. | Two faults |
| KN-68 | The fault test's raw client lets `UnknownWorld` pass. A request that hangs, and ends before the last mending, is not timed (T2). Thirty seconds of the test caught none of three planted bugs in lanes and view hashes. | An ordinary fault |
| KN-69 | The simulator cannot show a data race. Splitting, merging and handing over shards are outside it. The fault test has no real power cut. What a corrupted copy says is kept from simulated clients. | An ordinary fault |
| T3 | After an accepted loss, events and reasons for refusal are not checked. Storms take no entry from the directory. They leave no lasting fault beside a hole in a log. A game that meets caps is not upgraded. | Two faults |
| KN-70 | A seed fails because an accepted loss forced two seats. It is "probably the check", and nothing was changed. A loss that takes a restore's first step is not provided for (N103). | Rare |
| KN-71 | Two tests that expected a costly join to be closed now expect less. No test on real nodes closes a lane. S15's tests and `greed.rs` are gone. Nothing tests a newcomer's penalty. | Plain use |
| KN-72 | Many new tests were never seen to fail without their code. Some mends have no test on real nodes (K21, N85) or none at all (part of R1). No test shows that the scrub reads the disk and not its cache. | Plain use |
| KN-73 | The model leaves out time, hand-overs, deletion, restores, read copies and snapshots' contents. Fuzzing only decodes peers' messages, and has no target for their handshake. | Rare |
| KN-74 | `crowd` checks one view in 16. The runs with read copies checked no answer. `./x nightly` passes even if a known bug's script breaks. | Plain use |
