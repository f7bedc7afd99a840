# The journal

One file for each decision that mattered: the problem, what was tried, the numbers, and the wrong guesses.
Most were written on a machine that was busy with other work, and say so. The figures to quote are in
[docs/PERFORMANCE.md](../docs/PERFORMANCE.md).

| Part | Entries |
|---|---|
| Where we began | [What other systems taught us](prior-art.md), [the baseline](baseline.md), [mending the benchmark](mending-the-benchmark.md) |
| State | [The store](store.md), [making an action cheap](prefetching.md), [and cheaper](cheaper-execution.md), [page faults](page-faults.md), [snapshots](snapshots.md), [large worlds](large-worlds.md) |
| Modules | [Metering](metering.md), [resetting memory](sandbox-reset.md), [the SDK](module-sdk.md), [building them](building-modules.md), [Lanternfall](lanternfall.md), [live upgrades](upgrades.md), [the first ten minutes](first-ten-minutes.md) |
| Replication | [Voters are lives](lives.md), [modelling them](modelling-replication.md), [the log](log.md), [holding back acknowledgements](holding-back-acknowledgements.md), [elections](elections.md), [running a call once](run-once.md), [a world's time](world-time.md), [read copies](read-copies.md) |
| Recovery | [Old disks](old-disks.md), [accepting a loss](forced-election.md), [damaged logs](damage.md), [comparing hashes](hash-checks.md), [proven snapshots](proven-snapshots.md), [proof at a snapshot's own position](proof-at-its-own-position.md), [poison inputs](poison.md), [failover](failover.md) |
| Serving | [Parsing SQL](parsing-sql.md), [live queries](live-queries.md), [subqueries, limits and totals kept live](derived-queries.md), [boxes](boxes.md), [where views are matched](matching-on-the-worlds-thread.md), [view actors](view-actors.md), [a crate for each actor](actor-crates.md), [threads](threads.md), [a core for a busy world](a-core-for-a-busy-world.md), [a profile at 15,000 players](profile-at-15000.md), [gateways](gateways.md), [the write delay](write-delay.md), [slow readers](slow-readers.md), [the client](client.md), [three clients](three-clients.md), [who is there](presence.md), [keeping players spread](spreading.md) |
| The fleet | [Changing voters](changing-voters.md), [placement and scale](placement.md), [simulating one](simulating-a-fleet.md), [running one](real-fleets.md) |
| Too much work | [The scheduler](scheduler.md), [the throttling that it replaced](throttling.md), [overload](overload.md), [deep pipelines](deep-pipelines.md), [a share for timers](timers-share.md), [neighbours and idle worlds](neighbours.md), [players and tenants who spoil it for others](tenants.md), [ten more attacks](ten-attacks.md) |
| Running it | [Security](security.md), [metrics](metrics.md), [the console](console.md), [the archive](archive.md), [time travel](time-travel.md), [upgrading Reprise](rolling-upgrades.md), [PostgreSQL's protocol](postgres.md) |
| Proof | [The simulator](simulator.md), [what it found](simulator-bugs.md), [checking lives](checking-lives.md), [auditing the directory](auditing-the-directory.md), [the fault test](fault-test.md), [real processes](real-processes.md), [fuzzing](fuzzing.md), [the peers](peers.md) |
