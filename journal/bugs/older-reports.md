# Older reports that have no verdict yet

**Open.** These were collected by reading the journal and the manual at 495c5681. The others of that list have their own files, or [a verdict](../runs/verdicts-on-the-promises.md#older-reports).

## Waits in overload

| Id | What goes wrong |
|---|---|
| KN-35 | Players cannot all enter a full launch night on one machine. On twelve, 60,000 could not enter in three tries, and the network filled (a411dcb7). One world collapses at 20,000 players |
| KN-40 | In overload some calls waited 6 to 10 s, for no known reason |
| KN-41 | A failover under load can turn into refusals. One run refused 2,806 calls; the likely cause is mended, but not proven. An older run on a busy machine missed 47,858, and was not repeated |
| KN-42 | A primary does not hand over if its replicator runs while its other threads starve. A slow disk or link makes calls wait long before any is refused |

## Weak checks

| Id | What goes wrong |
|---|---|
| KN-3 | A snapshot in tiny pieces can outlast the simulator's bound of 20 s (KN-45). [The last sweep](../runs/seeds-from-930000000.md) had only 20,000 seeds, and left three other causes open |
| KN-62 | `./x nightly` has never run whole |
| KN-63 | No recorded check has covered the tools, most of security, or real power cuts |
| KN-65 | Tests failed with no proven cause. A conformance `growth` test failed once, and its output was lost. `upgrades::players_keep_their_connections_…` and `runaways::statics_…` each failed once. The mend for `fleet::a_new_machine_takes_its_share` is only the likely one. On two starved cores, `strand_a_small_node` in `archive_loans.rs` failed to set its scene in 1 run of 35. [A later hunt](../runs/tests-that-failed-by-chance.md) mended likely causes of the first and the last |
| T3 | Storms take no entry from the directory, leave no lasting fault beside a hole in a log, and upgrade no game that meets caps |
| KN-72 | K21 and N85 have no test on real nodes, and part of R1 has none |
