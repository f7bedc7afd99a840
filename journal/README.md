# The journal

One file for each decision that mattered: the problem, what was tried, the numbers, and the wrong guesses.
Most were written on a machine that was busy with other work, and say so. The figures to quote are in
[the manual](../docs/reference/performance.md).

[The bugs](bugs/README.md) have their own index, with the rules that they taught.

## Decisions

These describe the present design, unless they are listed as replaced.

| Part | Entries |
|---|---|
| Where we began | [What other systems taught us](decisions/prior-art.md) |
| State | [The store](decisions/store.md), [making an action cheap](decisions/prefetching.md), [and cheaper](decisions/cheaper-execution.md), [page faults](decisions/page-faults.md), [snapshots](decisions/snapshots.md), [large worlds](decisions/large-worlds.md), [replay by measured time](decisions/measured-replay.md), [a snapshot's sections](decisions/snapshot-sections.md), [auditing played worlds](decisions/auditing-played-worlds.md), [a guided build](decisions/guided-build.md) |
| Modules | [Metering](decisions/metering.md), [resetting memory](decisions/sandbox-reset.md), [the SDK](decisions/module-sdk.md), [building them](decisions/building-modules.md), [large modules](decisions/large-modules.md), [static data and declared memory](decisions/declared-memory.md), [Lanternfall](decisions/lanternfall.md), [its page](decisions/lanternfalls-page.md), [live upgrades](decisions/upgrades.md), [the first ten minutes](decisions/first-ten-minutes.md), [the TypeScript engine](decisions/typescript-engine.md), [its second loop](decisions/typescript-steps.md), [its SDK](decisions/typescript-sdk.md), [where a call's work goes](decisions/where-work-goes.md), [declarations with no effect](decisions/unused-declarations.md), [failed timers](decisions/failed-timers.md), [a floor for the fuel](decisions/fuel-floor.md) |
| Replication | [Voters are lives](decisions/lives.md), [modelling them](decisions/modelling-replication.md), [the log](decisions/log.md), [holding back acknowledgements](decisions/holding-back-acknowledgements.md), [elections](decisions/elections.md), [running a call once](decisions/run-once.md), [a world's time](decisions/world-time.md), [read copies](decisions/read-copies.md), [late retries](decisions/late-retries.md), [vetting the calendar](decisions/vetting-the-calendar.md), [founding by an order](decisions/cluster-init.md), [absent voters](decisions/absent-voters.md), [primaries that stutter](decisions/stuttering-primaries.md), [one public name](decisions/one-public-name.md), [short calls and fuller entries](decisions/short-calls.md) |
| Recovery | [Accepting a loss](decisions/forced-election.md), [advising that only on evidence](decisions/advice-on-evidence.md), [damaged logs](decisions/damage.md), [comparing hashes](decisions/hash-checks.md), [proven snapshots](decisions/proven-snapshots.md), [proof at a snapshot's own position](decisions/proof-at-its-own-position.md), [poison inputs](decisions/poison.md), [failover](decisions/failover.md), [changing addresses](decisions/changing-addresses.md), [restoring a site](decisions/restoring-a-site.md), [one plan for every restore](decisions/restore-plan.md), [saying what a loss keeps](decisions/accounting-for-a-loss.md) |
| Serving | [Parsing SQL](decisions/parsing-sql.md), [live queries](decisions/live-queries.md), [subqueries, limits and totals kept live](decisions/derived-queries.md), [boxes](decisions/boxes.md), [view actors](decisions/view-actors.md), [paced lanes](decisions/paced-lanes.md), [dividing live queries](decisions/dividing-views.md), [cheap lists and counts](decisions/cheap-lists-and-counts.md), [vouching for a view](decisions/vouching-for-views.md), [a crate for each actor](decisions/actor-crates.md), [threads](decisions/threads.md), [a core for a busy world](decisions/a-core-for-a-busy-world.md), [gateways](decisions/gateways.md), [the write delay](decisions/write-delay.md), [slow readers](decisions/slow-readers.md), [the client](decisions/client.md), [three clients](decisions/three-clients.md), [who is there](decisions/presence.md), [keeping players spread](decisions/spreading.md), [values in typed queries](decisions/values-in-typed-queries-and-calls.md), [clients without a minor version](decisions/clients-without-a-minor-version.md), [indexes that rules need](decisions/indexes-that-rules-need.md), [memory for visible rows](decisions/reserve-for-visible-rows.md) |
| The fleet | [Placement and scale](decisions/placement.md), [simulating one](decisions/simulating-a-fleet.md), [shards](decisions/shards.md), [small worlds](decisions/small-worlds.md), [cores for three stages](decisions/cores-for-three-stages.md), [and for every stage](decisions/cores-for-every-stage.md), [a lean heap](decisions/lean-heap.md), [calm moves](decisions/calm-moves.md), [matches](decisions/matches.md), [sleep](decisions/sleep.md), [the launch night](decisions/launch-night.md), [where an action's time goes](decisions/fleet-account.md), [a fleet's memory](decisions/fleet-memory.md) |
| Too much work | [Fair queueing](decisions/fair-queueing.md), [pacing by the fullest stage](decisions/pacing-by-the-fullest-stage.md), [overload](decisions/overload.md), [deep pipelines](decisions/deep-pipelines.md), [a share for timers](decisions/timers-share.md), [neighbours and idle worlds](decisions/neighbours.md), [players and tenants who spoil it for others](decisions/tenants.md), [ten more attacks](decisions/ten-attacks.md) |
| Running it | [Security](decisions/security.md), [metrics](decisions/metrics.md), [the console](decisions/console.md), [the archive](decisions/archive.md), [copies and successors](decisions/copies-and-successors.md), [time travel](decisions/time-travel.md), [upgrading Reprise](decisions/rolling-upgrades.md), [PostgreSQL's protocol](decisions/postgres.md), [PostgreSQL's settings](decisions/postgres-settings.md), [HTTP options](decisions/http-options.md), [imports](decisions/imports.md), [the user's files](decisions/the-users-files.md), [what the console shows](decisions/what-the-console-shows.md), [listing a bucket](decisions/listing-a-bucket.md), [full disks and the archive](decisions/full-disks-and-the-archive.md), [the claim of worlds](decisions/claim-of-worlds.md), [closed worlds](decisions/closed-worlds.md), [metrics in an outage](decisions/metrics-in-an-outage.md), [the agreed revision](decisions/agreed-revision.md), [something to install](decisions/packages.md), [a developer's laptop](decisions/other-systems.md) |
| A live game | [Growing types](decisions/growing-types.md), [SQL writes](decisions/sql-writes.md), [accounts](decisions/accounts.md), [spreadsheets](decisions/spreadsheets.md), [analysts' tools](decisions/analysts.md), [typed arguments](decisions/typed-arguments.md) |
| The outside | [The outbox](decisions/outbox.md), [secrets and webhooks](decisions/secrets-and-webhooks.md), [the change feed](decisions/change-feed.md), [a crossing in two commits](decisions/crossing-in-two-commits.md), [its bounds](decisions/bounding-the-outside.md), [reconnecting in Firefox](decisions/reconnecting-in-firefox.md) |
| Right answers | [Restores go by a record](decisions/restores-by-record.md), [what a world hears](decisions/what-a-world-hears.md), [the planner](decisions/restore-planner.md), [the command](decisions/restore-command.md), [unsent log](decisions/unsent-log-belongs-to-the-node.md), [time in doubt](decisions/time-in-doubt.md), [keys in doubt](decisions/keys-in-doubt.md), [steady time](decisions/steady-time.md), [retired names](decisions/retired-names.md), [exports](decisions/exports-say-so.md), [events in order](decisions/events-in-order.md), [minor version 3](decisions/protocol-minor-3.md) |
| A larger fleet | [Splitting the host](decisions/splitting-the-host.md), [pacing the control plane](decisions/pacing-the-control-plane.md), [quick repair](decisions/quick-repair.md), [what a match costs](decisions/what-a-match-costs.md), [operating many worlds](decisions/operating-many-worlds.md), [cells](decisions/cells.md), [slow pings](decisions/slow-pings.md), [a reboot beside a lost zone](decisions/a-reboot-beside-a-lost-zone.md) |
| A full network | [Slow or dead](decisions/slow-or-dead.md), [full nodes](decisions/full-nodes.md), [waiting out a reboot](decisions/waiting-out-a-reboot.md), [asking another node](decisions/asking-another-node.md), [moves and entering](decisions/moves-and-entering.md), [replaying the clients](decisions/replaying-the-clients.md), [strained nodes](decisions/strained-nodes.md), [slow nodes](decisions/slow-nodes.md) |
| More players for each machine | [The express path](decisions/express-path.md), [fewer entries](decisions/fewer-entries.md), [idle cores](decisions/idle-cores.md), [a rate for writes](decisions/write-rate.md), [compression](decisions/compression.md), [shared resumes](decisions/shared-resumes.md), [workers for the replicator](decisions/replicator-for-each-shard.md), [cheaper work](decisions/cheaper-work.md) |
| Any query, live | [Probes](decisions/probes.md), [queries at a rate](decisions/queries-at-a-rate.md), [templates](decisions/templates.md) |
| One full world | [What fills it](decisions/what-fills-one-world.md), [healing it](decisions/healing-a-full-world.md) |
| A fast game, in any engine | [Prediction](decisions/prediction.md), [the world's clock](decisions/world-clock.md), [a client for C](decisions/client-for-c.md), [garbage in C#](decisions/csharp-garbage.md), [stuck ticks](decisions/stuck-ticks.md) |
| Missing rules | [What cannot be read](decisions/what-cannot-be-read.md), [checked restores](decisions/checked-restores.md), [carrying views by their names](decisions/carrying-views-by-their-names.md), [samples and hidden rows](decisions/samples-and-hidden-rows.md), [named columns](decisions/named-columns.md), [silent nodes](decisions/silent-nodes.md) |
| A quicker launch night | [A module crosses a link once](decisions/modules-cross-once.md), [fewer turns](decisions/fewer-turns.md), [a match in ten hops](decisions/a-match-in-ten-hops.md), [played worlds first](decisions/played-worlds-first.md), [crowded failovers](decisions/crowded-failovers.md), [short passes and full slices](decisions/full-slices.md), [cold worlds](decisions/cold-worlds.md) |
| Proof | [The simulator](decisions/simulator.md), [the gate](decisions/a-gate-that-refuses-only-broken-work.md), [Mono's exit](bugs/clients/mono-crashed-at-exit.md), [checking lives](decisions/checking-lives.md), [auditing the directory](decisions/auditing-the-directory.md), [the fault test](decisions/fault-test.md), [real processes](decisions/real-processes.md), [fuzzing](decisions/fuzzing.md), [old data](decisions/old-data.md), [failed seeds become scenarios](decisions/failed-seeds-become-scenarios.md), [two checks that were wrong](decisions/two-checks-that-were-wrong.md), [waiting for players to enter](decisions/entering.md), [a leaner generator](decisions/lean-generator.md) |
| The code | [Layers and the API](decisions/layers-of-the-node.md), [shared limits](decisions/shared-limits.md), [named features](decisions/named-features.md), [three gates](decisions/three-gates.md), [work that never landed](decisions/unlanded-work.md) |

| Replaced | By |
|---|---|
| [Old disks](decisions/old-disks.md), [changing voters](decisions/changing-voters.md) | [Voters are lives](decisions/lives.md) |
| [Throttling](decisions/throttling.md) | [The scheduler](decisions/scheduler.md) |
| [The scheduler](decisions/scheduler.md) | [Fair queueing](decisions/fair-queueing.md) |
| [Matching on the world's thread](decisions/matching-on-the-worlds-thread.md) | [View actors](decisions/view-actors.md) |

## Runs

Measurements and checks, each of its own day.

| What | Entries |
|---|---|
| Speed | [The baseline](runs/baseline.md), [what the first fixes cost](runs/what-the-first-fixes-cost.md), [the second](runs/what-the-second-fixes-cost.md), [the third](runs/what-the-third-fixes-cost.md), [the fourth](runs/what-the-fourth-fixes-cost.md), [two fresh games](runs/two-fresh-games.md), [mending the benchmark](runs/mending-the-benchmark.md), [the peers](runs/peers.md), [a profile at 15,000 players](runs/profile-at-15000.md), [fleets on real machines](runs/real-fleets.md), [the figures before revision 6](runs/figures-before-revision-6.md), [at it](runs/figures-at-revision-6.md), [and at 68209f9b](runs/figures-at-68209f9b.md), [the scenarios in full](runs/scenarios-in-full.md) |
| Promises | [What the simulator found](runs/simulator-bugs.md), [the check at 20722a13](runs/promise-check-at-20722a13.md), [the check at ad61fbfd](runs/promise-check-at-ad61fbfd.md), [refuting the limits](runs/refuting-the-limits.md), [the check at efa92482](runs/promise-check-at-efa92482.md), [its verdicts](runs/promises-at-efa92482.md), [the check at revision 6](runs/promise-check-at-revision-6.md) |
| Outside checks | At 495c5681, [the core](runs/outside-check-of-the-core-at-495c5681.md) and [clients](runs/outside-check-of-clients-at-495c5681.md). Then the fixes to [seats and messages](runs/outside-check-of-seats-and-messages-at-ba7f61de.md), [restores and SQL](runs/outside-check-of-restores-and-sql-at-ba7f61de.md), [modules and clients](runs/outside-check-of-modules-and-clients-at-fe80f595.md), [memory and access](runs/outside-check-of-memory-and-access-at-fe80f595.md), [stops and guards](runs/outside-check-of-stops-and-guards-at-fa74359a.md), [the core again](runs/outside-check-of-the-core-at-fa74359a.md) |
| Later outside checks | At e74c00ea, [the core](runs/outside-check-of-the-core-at-e74c00ea.md), [clients](runs/outside-check-of-clients-at-e74c00ea.md) and [the operator's tools](runs/outside-check-of-the-operators-tools-at-e74c00ea.md). Then the fixes to [disks and memory](runs/outside-check-of-disks-and-memory-at-0d10b61e.md), [keys and matches](runs/outside-check-of-keys-and-matches-at-375fe0fc.md), [backups](runs/outside-check-of-the-fixes-to-backups-at-b3f7bb81.md), [access](runs/outside-check-of-access-changes-at-102d98bd.md) |
| Checks at 38b04800 and after | [The core](runs/outside-check-of-the-core-at-38b04800.md), [clients and access](runs/outside-check-of-clients-and-access-at-38b04800.md), [the operator's tools](runs/outside-check-of-the-operators-tools-at-38b04800.md). Then the fixes to [spools, clocks and clients](runs/outside-check-of-spools-clocks-and-clients-at-8c3baee4.md), and [to restores](runs/outside-check-of-the-latest-fixes-at-aa8f46cd.md). [Fresh seeds](runs/seeds-from-930000000.md), [tests that failed by chance](runs/tests-that-failed-by-chance.md) |
| Checks at b27bd50b and after | [The core](runs/outside-check-of-the-core-at-b27bd50b.md), [clients](runs/outside-check-of-clients-at-b27bd50b.md), [the operator's tools](runs/outside-check-of-the-operators-tools-at-b27bd50b.md) and [fresh seeds](runs/seeds-from-940000000.md). Then the fixes to [restores](runs/outside-check-of-restores-at-b08c5a47.md), [nodes](runs/outside-check-of-the-nodes-fixes-at-b08c5a47.md) and [clients and files](runs/outside-check-of-client-and-file-fixes-at-b08c5a47.md). Then [the core](runs/outside-check-of-the-core-at-dae2a5ad.md) and [sleep and restores](runs/outside-check-of-sleep-and-restores-at-dae2a5ad.md) |
| Checks at dae2a5ad and after | [The core and matches](runs/outside-check-of-the-core-and-matches-at-dae2a5ad.md), [clients](runs/outside-check-of-clients-at-dae2a5ad.md), [restores and upgrades](runs/outside-check-of-restores-and-upgrades-at-dae2a5ad.md). Then the fixes to [SQL, files and clients](runs/outside-check-of-the-last-fixes-at-cee77f68.md) and to [the archive](runs/outside-check-of-the-archive-fixes-at-2f337d4a.md), and the later ones to [matches and clients](runs/outside-check-of-match-and-client-fixes-at-d514e858.md) and [restores](runs/outside-check-of-restore-fixes-at-d514e858.md), [the core and restores after the last fix](runs/outside-check-of-the-core-and-restores-at-293a6d30.md) |
| With workers and cells | [The promise check](runs/promise-check-with-workers-and-cells.md), and [what they gain](runs/what-workers-cells-and-templates-gain.md) |
| With the express path | [The promise check](runs/promise-check-with-the-express-path.md), and [what the first changes gain](runs/what-the-main-jobs-first-changes-gain.md) |
| The launch night at full size | [Where the time goes](runs/where-the-time-goes.md), and [in a slice of it](runs/where-a-fleets-time-goes.md). [30,000 players on twelve machines](runs/night-of-30000.md), and [20,000 worlds on one](runs/twenty-thousand-worlds.md) |
| Checks at revision 8 | Second readings of [keys](runs/second-reading-of-keys.md), [gaps and clocks](runs/second-reading-of-gaps-and-clocks.md), [events and the gate](runs/second-reading-of-events-and-the-gate.md), and [restores in nodes](runs/second-reading-of-restores-in-nodes.md). [An outside check of restores](runs/outside-check-of-restores-by-record.md). [The promise check](runs/promise-check-at-revision-8.md). [What it costs](runs/what-revision-8-costs.md). [Tests that were moved off real nodes](runs/tests-moved-off-real-nodes.md) |
| The end of revision 8 | [The figures](runs/figures-at-revision-8.md), [the promise check](runs/promise-check-at-the-end-of-revision-8.md), [how the promises changed](runs/promises-against-f116f0ee.md), [fresh seeds](runs/seeds-at-revision-8.md) and their bugs ([a lone known node](bugs/clients/only-known-node-dies.md), [a starved sample](bugs/queries/frequent-sample-starves-a-slow-one.md), [a corrupt template](bugs/matches/corrupt-template-is-called-too-large.md), [sleepers' seats](bugs/fleet/sleepers-keep-a-dead-seat.md)), [the last losses of restores](runs/last-losses-of-restores.md), [upgrading from f116f0ee](runs/upgrading-from-f116f0ee.md), [two more games](runs/two-more-games.md), [squeezes and failovers](runs/squeezes-and-failovers-again.md) |
| Checks after 2f4e801e | [The checks, and a count of their finds](runs/finds-after-2f4e801e.md). After the work on speed, [the quicker core](runs/outside-check-of-the-quicker-core.md) and [shared instances](runs/outside-check-of-shared-instances.md) |
| Speed after 2f4e801e | [Two nights at 2f4e801e](runs/night-of-30000-at-2f4e801e.md), [later nights, with their queues](runs/nights-with-their-queues.md), [a fleet's worst world](runs/a-fleets-worst-world.md) |
| Verdicts | [On seeds under stricter checks](runs/seeds-under-stricter-checks.md). [On weaker promises and older reports](runs/verdicts-on-the-promises.md), [on mail for a capped world](runs/mail-for-a-capped-world.md), [on the tests of SQL, files and clients](runs/can-the-tests-of-sql-files-and-clients-fail.md) |
| The operator's tools | [An outside check at 495c5681](runs/outside-check-of-the-operators-tools-at-495c5681.md), [where features meet](runs/where-features-meet.md) |
| Releases | [Every change up to efa92482](runs/changes-before-revision-6.md), [its known issues](runs/known-issues-at-efa92482.md), [its simulator](runs/simulator-at-efa92482.md), [its fault test](runs/fault-test-at-efa92482.md) |
