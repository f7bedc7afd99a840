# Older reports that have no verdict yet

**Open.** These were collected by reading the journal and the manual at 495c5681, and are in the words of that list. None has been fixed, or shown to be no bug.
[A long sweep of seeds](../runs/two-hundred-thousand-seeds.md#diagnosed-from-their-traces-and-not-mended) has three more rare stalls: a dispute in the directory as a seat goes, a joiner that finds no primary, and players that are not gathered. A scrub also misses a bad sector in a log's unused part.

| Id | What goes wrong | Takes |
|---|---|---|
| KN-16 | A migration that keeps only part of a value, as in `old.items.len()`, needs no `--destroy`. The plan does list the column. | Plain use, with a slip |
| KN-24 | A confined reader sees each token that is shown to it. `recover`, `node lost` and the console show it the owner's. It can also lie about its revision or clock, flood its peers, and stop a world that it holds. | Rare: one break-in |
| Q10 | Many cheap guests can get a newer, costlier watcher closed. Slow readers shrink the room for others' answers. One player's writes can get a wide join's watchers closed. Hostile watchers delay all who share their lane (S15). | Plain use, hostile |
| N20 | Nodes whose clocks are behind take expired passes and JWTs. | An ordinary fault |
| N94 | One call can trade plain rows for rows whose indexes take more memory. No cap stops it. The world's size bounds it. | Rare: a nearly full node |
| KN-33 | More memory is beyond the caps or the sizing table. A module's declared memory caps no world. `heavy-calls` peaks at 2.8 times its rows, where the table allows 1.3 for rows. Imports, and worlds that are restored together, must fit in memory. No crash is recorded. | Plain use |
| KN-2 | Starved nodes look silent, so clients move, which adds load. Once links still flapped 150 s after the last fault, and the run never ended. In another, 173 of 15,000 players were out after 45 s, with 858,000 refusals. Churn that sustains itself is not excluded. | Plain use: overload |
| KN-5 | On twelve machines with 30,000 players, a zone's power cut left a gap of 36 s and 263,867 misses. No action was found lost. | An ordinary fault |
| KN-10 | Every copy of one committed entry is damaged. The world elects a primary and never gets a state. It needs a restore or an accepted loss. The error now names the second. | Rare |
| KN-36 | No commit came within 10 s of a wipe. The two sound nodes kept losing their link, and outbid each other through four epochs. In two more runs, clients were not welcomed in 10 s. A publish hung for 30 s, with no confirmed cause. Nothing was changed. | An ordinary fault, on a starved machine |
| KN-38 | Live `IN (SELECT …)` and ordered limits over several ranges delay calls by seconds. Over 1,024 values, an honest game is refused. The mend is on the branch `derived`. | Plain use |
| KN-39 | Honest watchers are disconnected with the costly ones in their lane. | Plain use |
| N65 | A copy must fetch again if the primary trims its log while the snapshot is on its way. | An ordinary fault, under load |
| KN-45 | Two quarantined copies had not caught up after 20 s. Slow simulated jobs are blamed. Mending a damaged snapshot also takes 26 s of the 30 allowed (N69). | Rare |
| KN-3 | 54 of 93,200 fresh seeds failed. The other 106,800 were not run. The part of the note that we have names neither the seeds nor the promises. | Rare: 1 seed in 1,700 |
| KN-57 | Tests switch a default off in order to pass. The tests of archive loans, and three scenarios, keep an absent voter's seat for an hour. That hides KN-1. The scenarios also spare the lenders from corruption. | Two faults |
| KN-59 | Seeds 5210535 and 398 failed on a branch, and are not diagnosed. Eleven at e5aef98 left someone waiting, and no diagnosis is recorded. Any change reshuffles the seeds, and no list of failed ones is kept. | Rare |
| KN-61 | `./x planted` fails on a411dcb7, with 109 of 111. The two are not named. | Plain use |
| KN-62 | `./x nightly` has never run whole. It has the long hunts, the model and the fuzzing. The advisories for dependencies could not be read. `deleted_worlds_do_not_pile_up_in_memory` runs only there. | Plain use |
| KN-63 | The last check of the promises used debug builds and a minute of faults. It left out zone loss, overload, large worlds, real power cuts, corruption, TLS and most of security. It also left out PostgreSQL's protocol, C#, S3 and time travel. Its recorders are not in the checkout. | Plain use |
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
