# Verdicts on the last of the older reports

These were collected by reading the journal and the manual at 495c5681. The others of that list have their own files, or [a verdict](../runs/verdicts-on-the-promises.md#older-reports), whose words are used here too.
The verdicts are model-labelled, and rest on earlier records. No load was run again for them.

## Waits in overload

None of these lost a write or gave a wrong answer.

| Id | What goes wrong | Verdict | Why |
|---|---|---|---|
| KN-35 | Players cannot all enter a full launch night on one machine. On twelve, 60,000 could not enter in three tries, and the network filled (a411dcb7). One world collapses at 20,000 players | Speed, and a bug | [Performance](../../docs/reference/performance.md) lists the first and the last as misses. A network that stays full is [KN-2](clients/KN-2-overload-feeds-itself.md) |
| KN-40 | In overload some calls waited 6 to 10 s | Speed | No promise bounds a wait in overload. The cause is not known. [The one lead](../runs/other-games-at-426de64a.md#not-explained) is that a wait for one's own window never counts towards a refusal |
| KN-41 | A failover under load can turn into refusals: 2,806 calls in one run, and 47,858 on a busy machine | A bug, with [KN-5](fleet/KN-5-long-gap-after-a-zones-loss.md) and [F3](fleet/F3-misses-during-a-repair.md) | Each run's likely cause is mended, and [a later `failover`](../runs/what-the-second-fixes-cost.md) missed nothing. But neither run was repeated as it was, and a fault on full processors still costs calls |
| KN-42 | A primary does not hand over if its replicator runs while its other threads starve. A slow disk or link makes calls wait long before any is refused | Speed | Calls are late, and are answered. An executor that stops altogether is caught (the scenario `hung_executor`). [Limits](../../docs/reference/limits.md) states the second |

## Weak checks

No bug of the product is known behind any of these.

| Id | What goes wrong | Verdict |
|---|---|---|
| KN-3 | Fresh seeds fail | **Still true.** [The last sweep](../runs/seeds-from-940000000.md) had 15 failures in 26,000. Some are open bugs, and two causes are not proven. KN-45 is [the check's fault](../runs/seeds-from-930000000.md#verdicts-on-older-reports), and is not mended |
| KN-62 | `./x nightly` has never run whole | **Still true.** The seeds, planted bugs, model, slow test, fault tests, known bugs and `systems` have each run alone. `fuzz` has only made its first inputs, and `packages` has not run. `advisories` cannot run without GitHub |
| KN-63 | No recorded check has covered the tools, most of security, or real power cuts | **Partly met.** Outside checks have since tried [the tools](../runs/outside-check-of-the-operators-tools-at-38b04800.md) and [access](../runs/outside-check-of-clients-and-access-at-38b04800.md), story by story. No machine's power has really been cut, so that rests on the simulator's disks |
| KN-65 | Tests failed with no proven cause | **Not proven either way.** [A later hunt](../runs/tests-that-failed-by-chance.md) mended likely causes in `conformance::growth` and `strand_a_small_node`. `upgrades::players_keep_their_connections_…`, `runaways::statics_…` and `fleet::a_new_machine_takes_its_share` are not among its failures. The ports that tests once shared could have failed any of them |
| T3 | Storms take no entry from the directory, leave no lasting fault beside a hole in a log, and upgrade no game that meets caps | **Still true.** The first has a scenario, the second is two faults, and the third is not simulated |
| KN-72 | K21 and N85 have no test on real nodes, and part of R1 has none | **None for K21 and N85,** whose rules are in the core and have tests there. **Still true of R1's** check of an issued token before a large body |
