# The journal

One file for each decision that mattered: the problem, what was tried, the numbers, and the wrong guesses.
Most were written on a machine that was busy with other work, and say so. The figures to quote are in
[docs/reference/performance.md](../docs/reference/performance.md).

| Part | Entries |
|---|---|
| Where we began | [What other systems taught us](decisions/prior-art.md), [the baseline](runs/baseline.md), [mending the benchmark](runs/mending-the-benchmark.md) |
| State | [The store](decisions/store.md), [making an action cheap](decisions/prefetching.md), [and cheaper](decisions/cheaper-execution.md), [page faults](decisions/page-faults.md), [snapshots](decisions/snapshots.md), [large worlds](decisions/large-worlds.md) |
| Modules | [Metering](decisions/metering.md), [resetting memory](decisions/sandbox-reset.md), [the SDK](decisions/module-sdk.md), [building them](decisions/building-modules.md), [Lanternfall](decisions/lanternfall.md), [live upgrades](decisions/upgrades.md), [the first ten minutes](decisions/first-ten-minutes.md) |
| Replication | [Voters are lives](decisions/lives.md), [modelling them](decisions/modelling-replication.md), [the log](decisions/log.md), [holding back acknowledgements](decisions/holding-back-acknowledgements.md), [elections](decisions/elections.md), [running a call once](decisions/run-once.md), [a world's time](decisions/world-time.md), [read copies](decisions/read-copies.md) |
| Recovery | [Old disks](decisions/old-disks.md), [accepting a loss](decisions/forced-election.md), [damaged logs](decisions/damage.md), [comparing hashes](decisions/hash-checks.md), [proven snapshots](decisions/proven-snapshots.md), [proof at a snapshot's own position](decisions/proof-at-its-own-position.md), [poison inputs](decisions/poison.md), [failover](decisions/failover.md) |
| Serving | [Parsing SQL](decisions/parsing-sql.md), [live queries](decisions/live-queries.md), [subqueries, limits and totals kept live](decisions/derived-queries.md), [boxes](decisions/boxes.md), [where views are matched](decisions/matching-on-the-worlds-thread.md), [view actors](decisions/view-actors.md), [a crate for each actor](decisions/actor-crates.md), [threads](decisions/threads.md), [a core for a busy world](decisions/a-core-for-a-busy-world.md), [a profile at 15,000 players](runs/profile-at-15000.md), [gateways](decisions/gateways.md), [the write delay](decisions/write-delay.md), [slow readers](decisions/slow-readers.md), [the client](decisions/client.md), [three clients](decisions/three-clients.md), [who is there](decisions/presence.md), [keeping players spread](decisions/spreading.md) |
| The fleet | [Changing voters](decisions/changing-voters.md), [placement and scale](decisions/placement.md), [simulating one](decisions/simulating-a-fleet.md), [running one](runs/real-fleets.md) |
| Too much work | [The scheduler](decisions/scheduler.md), [the throttling that it replaced](decisions/throttling.md), [overload](decisions/overload.md), [deep pipelines](decisions/deep-pipelines.md), [a share for timers](decisions/timers-share.md), [neighbours and idle worlds](decisions/neighbours.md), [players and tenants who spoil it for others](decisions/tenants.md), [ten more attacks](decisions/ten-attacks.md) |
| Running it | [Security](decisions/security.md), [metrics](decisions/metrics.md), [the console](decisions/console.md), [the archive](decisions/archive.md), [time travel](decisions/time-travel.md), [upgrading Reprise](decisions/rolling-upgrades.md), [PostgreSQL's protocol](decisions/postgres.md) |
| Proof | [The simulator](decisions/simulator.md), [what it found](runs/simulator-bugs.md), [checking lives](decisions/checking-lives.md), [auditing the directory](decisions/auditing-the-directory.md), [the fault test](decisions/fault-test.md), [refuting the limits](runs/refuting-the-limits.md), [real processes](decisions/real-processes.md), [fuzzing](decisions/fuzzing.md), [the peers](runs/peers.md) |

## Bugs

One file for each: how it showed, its cause, its fix, its test and what it cost. Those that are still open, wholly or in part, are in the
[known issues](../README.md#known-issues).

| Id | What happened |
|---|---|
| [C1](bugs/clients/C1-old-session-in-a-new-world.md) | In a new world of an old name, a client got another's session |
| [C2](bugs/clients/C2-view-resumed-in-another-history.md) | A view was resumed in another history, and kept wrong rows |
| [C4](bugs/clients/C4-floats-change-in-json.md) | One `f64` in ten changed on its way through JSON |
| [C5](bugs/clients/C5-large-call-never-settles.md) | A call that took over 0.4 s to send never settled, and nor did any later one |
| [C6](bugs/clients/C6-view-of-three-seconds.md) | TypeScript never loaded a view that took over 2 s to arrive |
| [C7](bugs/clients/C7-view-of-twenty-seconds.md) | No client could load a view that took over 20 s to arrive |
| [C8](bugs/clients/C8-large-queries-together.md) | A few large queries that were asked together were never answered |
| [C9](bugs/clients/C9-view-that-cannot-be-restored.md) | A view that could not be restored hung every call, and could not be emptied |
| [C12](bugs/clients/C12-new-primary-key.md) | After a change of key no client reported an error, and Rust's tables lost rows |
| [C13](bugs/clients/C13-join-ignores-limit.md) | A typed join ignored its partner's limit and order |
| [C14](bugs/clients/C14-seeded-nonce.md) | A game that seeded `Math.random` got an old session's receipts |
| [C15](bugs/clients/C15-untyped-misses-changes.md) | Rust without bindings, and `reprise subscribe`, missed changes after a column was added |
| [C16](bugs/clients/C16-wrong-calendar-ends-clients.md) | One node with a wrong calendar ended its clients for good |
| [C17](bugs/clients/C17-waiting-for-a-paused-node.md) | The command line waited a minute for a paused node, and tried no other |
| [C18](bugs/clients/C18-filter-by-struct.md) | TypeScript's filter on a struct matched every row |
| [C19](bugs/clients/C19-throwing-callback.md) | A callback that threw ended the Rust client in silence, and skipped C#'s other handlers |
| [C20](bugs/clients/C20-values-changed-not-refused.md) | Half a surrogate pair, or a number too large for an `f32`, was changed and not refused |
| [C21](bugs/clients/C21-csharp-at-rest.md) | A C# game that did not pump was seen to leave |
| [C22](bugs/clients/C22-clients-of-a-deleted-world.md) | The clients of a deleted world never found out |
| [C23](bugs/clients/C23-awkward-names.md) | Some names gave C# bindings that did not compile, and one closed the TypeScript client |
| [D1](bugs/backups/D1-two-histories-in-one-life.md) | The archive kept the history that was given up, and dropped the new one |
| [D3](bugs/backups/D3-no-snapshot-arrives.md) | A busy world never got a snapshot into the archive, and no alarm rang |
| [D5](bugs/backups/D5-another-clusters-folder.md) | A rewind or a fork took another cluster's folder for the world's own |
| [D6](bugs/backups/D6-old-restore-with-a-player.md) | The documented upgrade from d455708 failed for any world that had a player in it |
| [D7](bugs/storage/D7-unreadable-log-sector.md) | One unreadable sector in the log kept a node from starting |
| [D8](bugs/storage/D8-unreadable-snapshot-sector.md) | One unreadable sector in a snapshot left a copy without a state |
| [D9](bugs/storage/D9-stopped-copy-never-trims.md) | A copy that had stopped kept every entry, until its node died |
| [D10](bugs/backups/D10-deleted-worlds-pile-up.md) | Every deleted world cost every node 41 KB for ever |
| [D11](bugs/backups/D11-delete-drops-the-backlog.md) | A delete dropped all that the archive was still owed |
| [D12](bugs/backups/D12-no-archive-without-the-directory.md) | Voters that restarted while the directory was down stopped archiving, with no alarm |
| [D13](bugs/backups/D13-import-claims-an-outcome.md) | `import` said "nothing was imported" when it did not know |
| [D15](bugs/backups/D15-offset-ignored.md) | `--at` ignored a time's offset if the time had a fraction |
| [D16](bugs/backups/D16-wrong-moment-or-life.md) | With two lives of a name, `--at` answered from the wrong moment or the wrong life |
| [D17](bugs/backups/D17-restore-cannot-be-run-again.md) | A restore that was cut short could not simply be run again |
| [D18](bugs/backups/D18-wrong-calendars-prune.md) | Calendars that were ahead for a moment deleted the week's backups |
| [D19](bugs/backups/D19-position-goes-down.md) | A restored world's position and time could go down |
| [D20](bugs/backups/D20-restore-settles-for-less.md) | A restore settled for less than was asked, without a word |
| [D21](bugs/backups/D21-moves-leave-a-gap.md) | Moving a world's voters while the archive failed left a gap, and no `ArchiveGap` |
| [D22](bugs/backups/D22-folder-sync-forgotten.md) | An archive in a folder counted a file as safe whose sync had failed |
| [D23](bugs/backups/D23-fork-races-the-node.md) | `fork --data` raced a running node |
| [D24](bugs/backups/D24-restored-under-old-rules.md) | A world that was restored while a node was down ran under revision 1 |
| [D25](bugs/backups/D25-bisect-of-a-maximum.md) | `bisect --until 'SELECT max(name) …'` said that it never held |
| [D26](bugs/backups/D26-too-many-open-files.md) | `rewind` and `--data` could run out of open files on a large world |
| [F1](bugs/fleet/F1-memory-of-small-worlds.md) | Small worlds took 10 to 30 times the memory that the documents said to allow |
| [F2](bugs/backups/F2-mended-world-had-the-bug.md) | The story of time travel ended with a "mended" world that still had the bug |
| [F3](bugs/fleet/F3-misses-during-a-repair.md) | The fleet misses calls while a lost node's copies are made again |
| [K6](bugs/security/K6-revoked-socket.md) | A revoked token's socket lived for as long as its node could not hear the directory |
| [K8](bugs/backups/K8-rewind-past-a-removed-copy.md) | A rewind undid acknowledged calls if the copy that ran them had been removed |
| [K13](bugs/replication/K13-a-tie-went-to-a-copy-that-would-not-stand.md) | A tie went to a copy that would not stand |
| [K16](bugs/backups/K16-key-runs-twice-across-a-restore.md) | A keyed call ran twice across a restore or a rewind |
| [K18](bugs/fleet/K18-gateway-keeps-a-wrong-listing.md) | A gateway went on answering from a directory that had been caught wrong |
| [K19](bugs/fleet/K19-a-forced-election-seated-a-retired-founder.md) | A forced election seated a retired founder, and left out a real voter |
| [K20](bugs/fleet/K20-a-retired-node-never-exits.md) | A retired node might never exit |
| [K21](bugs/replication/K21-two-forced-elections.md) | Two forced elections could both be won |
| [K22](bugs/replication/K22-founded-again-unasked.md) | Empty founders founded a second cluster unasked |
| [K23](bugs/storage/K23-abandoned-log-file.md) | A log file of an abandoned history passed for the next one |
| [K24](bugs/backups/K24-holes-leave-a-gap.md) | The archive had a gap although peers had the entries |
| [K25](bugs/replication/K25-second-harm-after-a-seat-changes.md) | A second harm just after a seat had changed hands stopped a world that lacked nothing |
| [K26](bugs/fleet/K26-world-founded-on-lost-machines.md) | A world that was created on two lost machines never started, although its creation was acknowledged |
| [K27](bugs/fleet/K27-a-late-join.md) | A join that was held up listed a retired node again |
| [K28](bugs/fleet/K28-a-lost-node-holds-the-revision.md) | A node that had been declared lost held the revision back |
| [K29](bugs/fleet/K29-stalled-voter-is-not-replaced.md) | A voter that had stopped, or whose disk had, was never replaced |
| [K32](bugs/fleet/K32-failed-calls-copied-a-mirror.md) | Failed calls grew an uncounted copy of the watched tables |
| [K32](bugs/fleet/K32-quotas-add-up.md) | Quotas could add up to more than a node has |
| [K33](bugs/clients/K33-verdicts-out-of-order.md) | After a change of node, a game heard of position 8 and then of 7 |
| [K34](bugs/replication/K34-young-primaries.md) | No receipt expired while every primary was under ten minutes old |
| [K36](bugs/storage/K36-first-start-on-a-full-disk.md) | A node that first started on a full disk counted as harmed |
| [K37](bugs/fleet/K37-a-read-copy-gave-wrong-advice.md) | A read copy could advise accepting a loss when only one copy was harmed |
| [K38](bugs/replication/K38-stalled-voter-blocks-an-election.md) | A voter with a stalled or full disk kept the other two from electing a primary |
| [N1](bugs/clients/N1-client-of-an-earlier-founding.md) | After a cluster was founded again, a client resumed another's session or a dead world's view |
| [N2](bugs/clients/N2-join-repeats-rows.md) | A typed join that was asked once gave a row for each of its partners |
| [N3](bugs/backups/N3-forged-receipt.md) | A forged receipt in a restore took a node down |
| [N4](bugs/modules/N4-publish-retried-after-an-upgrade.md) | A publish that had gone live was told, on a retry, that it had not |
| [N5](bugs/queries/N5-hidden-values-by-closing.md) | Many live queries could tell a value of a hidden row that keeps changing |
| [N6](bugs/queries/N6-free-rules.md) | A costly rule was tried for nothing on hidden rows that were looked up |
| [N7](bugs/queries/N7-uncaught-copy-leaves-wrong-views.md) | A view keeps the wrong rows of a copy that ended before it was caught |
| [N8](bugs/storage/N8-flips-that-nothing-caught.md) | Some flipped bits were caught by nothing |
| [N9](bugs/backups/N9-rewind-after-a-loss.md) | After a loss in the directory, `rewind` said that a new world may have run further |
| [N10](bugs/fleet/N10-forced-deletion-left-voters-serving.md) | Voters of a world that was deleted by force acknowledged writes |
| [N11](bugs/storage/N11-unlisted-snapshots-were-erased.md) | The last snapshots of a world that no listing named were erased |
| [N13](bugs/fleet/N13-claimed-position.md) | A tenant's claim moved other worlds' positions |
| [N14](bugs/storage/N14-unreadable-small-file.md) | An unreadable small file kept a node from starting |
| [N15](bugs/fleet/N15-relisted-copy-never-catches-up.md) | A removed copy that was listed again never caught up |
| [N16](bugs/fleet/N16-removed-copy-never-goes.md) | A removed copy never went |
| [N17](bugs/backups/N17-snapshot-hides-lost-files.md) | A new snapshot hid that the archive had lost its files |
| [N18](bugs/clients/N18-query-given-as-text.md) | TypeScript's `query` threw if it was given text |
| [N19](bugs/checks/N19-simulated-operator-is-too-slow.md) | The simulator's operator was too slow for a rewind of many steps |
| [N20](bugs/security/N20-slow-calendar-issues-expired-passes.md) | A node whose calendar was behind issued passes that had expired already |
| [N21](bugs/fleet/N21-a-late-order-hits-a-successor.md) | An order about a node that was held up reached its successor |
| [N22](bugs/replication/N22-one-founder-never-grows.md) | A cluster that one node founded never got more voters |
| [N23](bugs/backups/N23-import-is-half-applied.md) | A large import could be half applied |
| [N24](bugs/security/N24-revoke-returns-early.md) | `revoke` returned while a node still served the token |
| [N25](bugs/security/N25-any-node-has-everything.md) | Any node holds the secrets for every world |
| [N26](bugs/queries/N26-hidden-value-by-cost.md) | A guest found a hidden value by what a query cost |
| [N27](bugs/storage/N27-wrong-write-is-never-caught.md) | A wrong event, or a wrong write that is overwritten, was never caught |
| [N28](bugs/backups/N28-archive-lends-no-snapshot.md) | A world waited for a snapshot that its archive could give |
| [N29](bugs/replication/N29-restored-memory.md) | A machine that was restored with its memory was not noticed |
| [N30](bugs/security/N30-not-defended-against.md) | Much is not defended against, with no argument that it cannot be |
| [N31](bugs/security/N31-honest-http-calls.md) | Honest guests who played over HTTP were throttled |
| [N32](bugs/clients/N32-body-over-a-slow-link.md) | A large module could not be published over a slow link |
| [N33](bugs/queries/N33-many-addresses-fill-the-rooms-of-views.md) | Many addresses can fill the rooms that live queries share |
| [N34](bugs/fleet/N34-publish-waits-on-a-dropped-copy.md) | A publish waited a minute on a node that had dropped its copy of the world |
| [N35](bugs/fleet/N35-new-world-seats-a-lost-node.md) | A world that was created after `node lost` waited for the lost node |
| [N36](bugs/replication/N36-slow-link-between-nodes.md) | A copy was never rebuilt over a slow link |
| [N37](bugs/storage/N37-segment-shredded-under-a-reader.md) | A node cut a log segment short while `fork --data` was reading it |
| [N38](bugs/storage/N38-unreadable-stray-blocks-its-copy.md) | A stray snapshot with a bad sector kept its copy from being made again |
| [N39](bugs/storage/N39-entry-larger-than-the-room.md) | Two publishes in one entry were dropped at every repeat |
| [N40](bugs/queries/N40-what-costs-still-show.md) | A query's cost shows how much a rule's subquery finds, and roughly how many rows a personal rule hides |
| [N41](bugs/clients/N41-hello-spoils-a-hand-over.md) | A primary's hello spoilt its own hand-over |
| [N42](bugs/clients/N42-revoked-client-never-closes.md) | A client whose token was revoked never closed while two nodes were silent |
| [N43](bugs/replication/N43-large-inputs-in-step.md) | Attempts at a publish were logged one a round |
| [N44](bugs/security/N44-first-compile-passes-for-overload.md) | Calls were refused while two copies compiled a world's first module |
| [N45](bugs/backups/N45-imports-at-once.md) | Large imports in many worlds exhausted their nodes' memory |
| [N46](bugs/replication/N46-two-histories-from-one-founder.md) | A founder that is put back to when it was alone can begin a second history |
| [N47](bugs/fleet/N47-drain-to-one-voter.md) | A cluster that was still growing could be drained to one voter |
| [N48](bugs/queries/N48-no-penalty-while-loading.md) | A view that was too costly to follow while it loaded had no penalty |
| [N49](bugs/replication/N49-large-inputs-on-a-slow-link.md) | Messages were sent again and again over a slow link |
| [N50](bugs/queries/N50-rules-that-no-index-serves.md) | Under some rules, honest queries have lost their index |
| [N51](bugs/replication/N51-wiped-founder-replays-its-time-alone.md) | A wiped founder that has replayed only its time alone advises accepting a loss |
| [N52](bugs/clients/N52-nameless-unknown-world.md) | A socket's query during a deletion got a nameless `unknown_world` |
| [N53](bugs/clients/N53-older-clients-first-call.md) | An older client's first call is refused after a rolling restart |
| [N54](bugs/modules/N54-slow-compiler-uses-up-patience.md) | A publish that was slow to compile did not wait for its world to start |
| [N55](bugs/replication/N55-reader-forges-two-histories.md) | A confined reader can have the voters report two histories |
| [N56](bugs/replication/N56-learner-keeps-twin-entries.md) | A learner may keep entries from a founder that was put back |
| [N57](bugs/checks/N57-fresh-seeds-fail.md) | Four of 5,000 fresh seeds fail |
| [N58](bugs/modules/N58-run-without-a-reply.md) | The simulator missed a call that ran without a reply |
| [N59](bugs/checks/N59-wait-in-a-freeze.md) | The simulator did not count a frozen node's wait for the directory |
| [N60](bugs/backups/N60-new-life-with-a-gap.md) | Entries from before a hole gave a new life of the archive a gap |
| [N61](bugs/backups/N61-rewind-within-a-tick.md) | A rewind panicked if the poison was not the first timer of its tick |
| [N62](bugs/backups/N62-poison-in-an-archive.md) | A poison input in an archive made `backups`, `--at` and `restore` panic |
| [N63](bugs/backups/N63-empty-namesake.md) | A restore that was cut short before its first step counted as a namesake |
| [N64](bugs/clients/N64-names-that-are-numbers.md) | A name that is a number was taken for another world's or node's id |
| [N65](bugs/storage/N65-copy-chases-a-trimming-primary.md) | A copy that had fetched a snapshot could chase its primary for ever |
| [N66](bugs/backups/N66-killed-imports-pile-up.md) | Imports that were killed piled up without a bound |
| [N67](bugs/replication/N67-one-queue-for-all-worlds.md) | One world's large input held up the others on a slow link |
| [N68](bugs/replication/N68-an-era-comes-again.md) | A second accepted loss could go on in the first one's life |
| [N69](bugs/storage/N69-snapshot-built-on-damage.md) | A snapshot that built on a damaged one was finished before the damage was mended |
| [N70](bugs/clients/N70-several-spoilt-queries.md) | Several spoilt queries took half a minute each to come back |
| [N71](bugs/storage/N71-unreadable-end-of-a-running-log.md) | A running node's folder gave an old state for the latest |
| [N72](bugs/backups/N72-history-page-takes-a-node-down.md) | A page of history took its node down |
| [N73](bugs/backups/N73-replay-finds-false-differences.md) | `replay` found differences with the world's own module |
| [N74](bugs/security/N74-headers-over-the-limit.md) | Headers of up to 120 kB were taken, where the limit is 64 KiB |
| [N75](bugs/queries/N75-switch-rebuilds-visible-indexes.md) | The switch of an upgrade rebuilt a table's indexes of visible rows in one go |
| [N76](bugs/clients/N76-a-view-is-refused-for-good-on-its-return.md) | A view that had been taken was refused for good when its client came back |
| [N77](bugs/replication/N77-one-seat-between-two-accepted-losses.md) | A wiped founder went by the one seat between two accepted losses |
| [N78](bugs/replication/N78-change-stays-uncommitted.md) | A change of seats stayed counted as uncommitted |
| [N79](bugs/queries/N79-pattern-counts-seventeen.md) | A pattern counted as 17 comparisons |
| [N80](bugs/replication/N80-founder-waits-to-be-told.md) | A founder that was put back led alone although the voters had reached it |
| [N81](bugs/replication/N81-lone-voter-behind-its-learner.md) | A lone voter that was put back behind its read copy had no primary, and no advice |
| [N82](bugs/replication/N82-parcels-do-not-interleave.md) | A world with large inputs of its own waited for all of another's very large one |
| [N83](bugs/fleet/N83-a-repair-does-not-end.md) | A node whose empty disk stalled never said so, and held up a repair for ever |
| [N84](bugs/checks/N84-a-seed-panics.md) | Rows that a flipped bit had spoiled made the simulator panic, and a PostgreSQL connection |
| [N85](bugs/storage/N85-snapshot-of-another-history.md) | A copy could take a snapshot from a peer of another history |
| [N86](bugs/checks/N86-last-wait-counted-early.md) | The fault test counted a wait from before it began |
| [N87](bugs/replication/N87-forced-on-a-voter-that-went-on.md) | A lone voter that had gone on alone kept its own commits under a forced primary |
| [N88](bugs/clients/N88-spoilt-queries-on-a-slow-link.md) | Hundreds of spoilt queries on a slow link take over half a minute to come back |
| [N89](bugs/backups/N89-last-steps-unchecked.md) | `history`, `bisect` and `replay` did not check their last steps |
| [N90](bugs/backups/N90-rewind-deletes-a-namesake.md) | A rewind deleted someone's world that had the name of its spare |
| [N91](bugs/backups/N91-live-answer-for-the-past.md) | `sql` and `export` gave the live world when another was asked for |
| [N92](bugs/checks/N92-a-seed-hardly-ends.md) | The simulator's check of nested subqueries hardly ended |
| [N93](bugs/queries/N93-switch-before-revision-5.md) | Before revision 5, a switch can still make a table's indexes of visible rows in one go |
| [N94](bugs/queries/N94-visible-indexes-pass-the-room.md) | Indexes of visible rows can take more memory than a node has left |
| [N95](bugs/security/N95-refusals-after-a-stall.md) | A few honest calls are refused after every disk has stalled |
| [N96](bugs/replication/N96-a-growth-that-no-one-awake-knows.md) | A harmed founder and a read copy that both missed the growth let a loss be accepted |
| [N97](bugs/security/N97-debtors-pay-in-turn.md) | Callers who owe one reducer pay in turn, so the last can be throttled for over 20 s |
| [N98](bugs/security/N98-a-newcomer-waits-for-anothers-debt.md) | A newcomer waited for another's debt, and could be throttled for it |
| [N99](bugs/backups/N99-page-before-a-wrong-step.md) | A page of history that ends just before a wrong step is refused |
| [N100](bugs/backups/N100-archived-entries-fill-the-backlog.md) | Entries that were archived already filled the backlog, and the archive got a gap |
| [N101](bugs/checks/N101-operator-speaks-too-soon.md) | The simulator's operator declared a machine lost while its last message was fresh |
| [N102](bugs/backups/N102-idle-replica-stays-in-a-left-life.md) | A replica of an idle world stayed in a life that the primary had left |
| [N103](bugs/backups/N103-check-blames-a-refused-restore.md) | The simulator blames a restore that is rightly refused after an accepted loss |
| [N104](bugs/checks/N104-owed-a-publish-that-is-held-back.md) | The simulator demands a publish that a dead node rightly holds back |
| [N105](bugs/queries/N105-barred-player-cannot-watch-less.md) | A player whose view was closed for its cost cannot watch less |
| [N106](bugs/fleet/N106-revision-by-a-wrong-directory.md) | A wrong copy of the directory can raise a world's revision too soon |
| [P1](bugs/fleet/P1-forgotten-request.md) | A request to a node that had just started was forgotten |
| [P6](bugs/fleet/P6-repair-never-ends.md) | A repair onto a stalled disk, or across a cut link, never ended |
| [P7](bugs/fleet/P7-two-full-disks.md) | Two full disks gave the wrong error |
| [P13](bugs/backups/P13-fork-of-an-earlier-world.md) | A fork could be of an earlier world of the same name |
| [Q1](bugs/queries/Q1-nested-between.md) | One frame from a guest killed a node |
| [Q2](bugs/queries/Q2-free-patterns.md) | `LIKE` was free on a row that is looked up, so one query stopped a world |
| [Q3](bugs/queries/Q3-hidden-values-by-timing.md) | A guest read any column of a hidden row, by timing |
| [Q6](bugs/queries/Q6-one-batch-had-no-bound.md) | One batch of changes had no bound on its time or its memory |
| [Q7](bugs/queries/Q7-memory-of-live-queries.md) | The memory of live queries had no bound |
| [Q9](bugs/queries/Q9-one-row-ended-whole-views.md) | One player's row ended every watcher's whole view for good |
| [Q10](bugs/queries/Q10-innocent-watchers-were-blamed.md) |  |
| [Q11](bugs/queries/Q11-restless-member.md) | One restless member of a large group slowed the world, and had others disconnected |
| [Q12](bugs/queries/Q12-explain-reads-a-private-table.md) | `EXPLAIN` read out a private table |
| [Q13](bugs/queries/Q13-small-differences.md) | SQL differed from PostgreSQL in small undeclared ways |
| [R1](bugs/replication/R1-late-delete.md) | A late delete destroyed the next world of the name |
| [R2](bugs/replication/R2-stale-machines-erased-a-sound-world.md) | Accepting a loss on three stale machines erased a world whose copies were sound |
| [R3](bugs/replication/R3-deleted-world-serves.md) | A deleted world went on acknowledging writes beside its successor |
| [R4](bugs/replication/R4-disk-of-another-founding.md) | One disk from before a cluster was founded again stopped it |
| [R5](bugs/replication/R5-a-new-world-got-anothers-rows.md) | Once the directory had gone back, a new world got another's id and rows |
| [R6](bugs/replication/R6-gateways-kept-the-old-listing.md) | Once the directory had gone back, gateways kept the old listing |
| [R7](bugs/replication/R7-a-given-up-snapshot-was-loaded.md) | A snapshot of the history that was given up was loaded afterwards |
| [R8](bugs/replication/R8-two-seats.md) | A world with two seats never served again once one of them was declared lost |
| [R9](bugs/replication/R9-node-lost-chose-a-retired-founder.md) | `node lost` chose a retired founder of the same name |
| [R10](bugs/replication/R10-a-retired-namesakes-id.md) | A node that had lost its disk was given the id of a retired namesake |
| [R11](bugs/replication/R11-the-best-log-could-not-be-run.md) | If the best log had a hole or no state, the world stayed down |
| [R12](bugs/replication/R12-a-world-waited-for-a-retired-node.md) | A world that waited for a retired node could not be revived |
| [R13](bugs/replication/R13-better-disk-was-condemned.md) | A better disk that was brought back was condemned |
| [R14](bugs/replication/R14-a-founder-that-joins.md) | A founder that was replaced with `--join` was never called |
| [R15](bugs/replication/R15-lost-for-ever.md) | A name that was once declared lost stayed lost |
| [R16](bugs/replication/R16-mark-restored-with-its-folder.md) | A mark that was restored with the data folder vouched for an old disk |
| [R17](bugs/replication/R17-silent-joiner.md) | All three voters wait for a joiner that falls silent once the change is joint |
| [R18](bugs/replication/R18-recover-said-that-no-world-had-stopped.md) | A world asked for `recover`, which said that no world had stopped |
| [R19](bugs/replication/R19-stand-in-votes-first.md) | An old or empty disk votes before it has caught up |
| [S2](bugs/security/S2-one-entry-fills-memory.md) | One log entry took gigabytes on every node, and again at every restart |
| [S3](bugs/security/S3-abandoned-sessions.md) | The receipts of abandoned sessions filled every copy's memory |
| [S4](bugs/security/S4-long-alias.md) | A guest's HTTP queries built gigabytes of JSON at once |
| [S5](bugs/security/S5-bodies-as-trees.md) | Bodies were counted as they arrived, and not as they were parsed |
| [S6](bugs/security/S6-unread-views.md) | Unread views on many connections killed every node |
| [S7](bugs/security/S7-calls-never-answered.md) | One guest had an idle world refuse every call |
| [S8](bugs/security/S8-planning-is-free.md) | One guest stalled a gateway, or a view actor, with queries that were only planned |
| [S9](bugs/security/S9-revoked-history.md) | A revoked token read a world's history from a node that had not heard |
| [S10](bugs/security/S10-token-takes-every-thread.md) | A token for a few worlds took every executor's thread for minutes |
| [S11](bugs/security/S11-gateways-keep-deleted-worlds.md) | Gateways never forgot a deleted world |
| [S12](bugs/security/S12-wide-types.md) | Wide types were copied for each query and import |
| [S13](bugs/security/S13-history-page.md) | One page of history killed a node |
| [S14](bugs/security/S14-restored-sessions.md) | A restore gave a world of 1 MB a million sessions |
| [S15](bugs/security/S15-updates-were-free.md) | Guests stopped a world with live queries that did lead to updates |
| [S16](bugs/security/S16-queries-cannot-be-stopped.md) | A query could not be stopped, so costly ones held up everyone's |
| [S17](bugs/security/S17-room-for-keyed-receipts.md) | The room for keyed receipts was larger than the machine |
| [S18](bugs/security/S18-first-module-holds-threads.md) | A first module's compile held up other worlds, and compilers were not counted |
| [S19](bugs/security/S19-a-few-guests-hold-a-room.md) | A few guests held the room for large answers |
| [S20](bugs/security/S20-archive-readable-by-all.md) | Any local user could read an archive in a folder |
| [S21](bugs/checks/S21-planted-defaults.md) | Another user's `.reprise/dev.json` set a node's flags |
| [S22](bugs/checks/S22-fuzzing-did-not-start.md) | `./x fuzz` panicked before it fuzzed anything, and then raised a false alarm |
| [T1](bugs/checks/T1-seeds-depend-on-the-compiler.md) | A seed played differently when another compiler had built the modules |
| [T2](bugs/checks/T2-hang-counted-late.md) | The fault test missed a hang of 60 s |
| [T3](bugs/checks/T3-the-simulators-excuses.md) | The simulator's excuses hid bugs, and its generator drew forbidden views |
| [U1](bugs/storage/U1-flipped-entry-outvotes.md) | A bit that flipped in the primary's log changed an acknowledged payment on all three copies |
| [U2](bugs/storage/U2-flipped-entry-is-archived.md) | A bit that flipped in a committed entry went into the archive |
| [U3](bugs/storage/U3-view-keeps-wrong-rows.md) | A client resumed its view after its copy was caught wrong, and kept the wrong rows |
| [U4](bugs/storage/U4-mirror-is-never-audited.md) | The view actor's own copy of the rows was never audited |
| [U5](bugs/checks/U5-soak-misses-panics.md) | A staged publish missed its canary's panics |
| [U6](bugs/storage/U6-replay-ignores-renames.md) | `replay --expect-same` ignored whatever was renamed |
| [U7](bugs/modules/U7-quota-kills-timers.md) | A world over its quota lost every timer that set itself again |
| [U8](bugs/storage/U8-world-down-was-silent.md) | `WorldDown` was silent when every copy was down |
| [U9](bugs/storage/U9-a-half-loaded-fork-is-moved.md) | A half-loaded fork was moved to a node that had no room for it |
| [U10](bugs/modules/U10-absent-session-is-not-ended.md) | `end_sessions` spared a session that had been offline for five seconds |
| [U11](bugs/modules/U11-attachment-and-upgrades.md) | The documents and the code disagreed on `attachment`, and on upgrades over the quota |
| [U13](bugs/storage/U13-flipped-input-stops-the-world.md) | A bit that flipped in a waiting call committed an entry that no copy could read |
| [U14](bugs/storage/U14-flipped-time.md) | Under random flips a world's time once ran 36 minutes ahead |
| [X1](bugs/modules/X1-arguments-across-an-upgrade.md) | A call that met an upgrade ran with its arguments misread |
| [X2](bugs/modules/X2-call-holds-a-thread.md) | A call that was metered as 10 ms held a thread for up to 40 minutes |
| [X4](bugs/modules/X4-spare-instances.md) | Spare instances used up a node's address space |
| [X5](bugs/modules/X5-native-stack.md) | A module of 3 KB overflowed the native stack, and one call stopped all three copies |
| [X6](bugs/modules/X6-restore-of-empty-rows.md) | One restore request of 20 MB took 4.5 GB |
| [X7](bugs/modules/X7-audit-covers-only-tables.md) | A bit that flipped in the module or a receipt was never caught, and spoiled every later snapshot |
| [X8](bugs/modules/X8-retry-across-an-upgrade.md) | After an upgrade a keyed retry got a garbled value, or was told to choose a new key |
| [X9](bugs/modules/X9-paused-world-runs-connect.md) | A paused world still ran `connect` |
| [X10](bugs/modules/X10-timer-starves-the-rest.md) | A timer that wrote its own row back starved every other |
| [X11](bugs/modules/X11-job-across-a-new-key.md) | A job ended early when an upgrade changed its table's key |
| [X12](bugs/modules/X12-stale-rows-in-a-scan.md) | A scan gave rows that the same reducer had already changed |
| [X13](bugs/modules/X13-large-row-cannot-migrate.md) | One row of over 64 KiB blocked any migration function on its table |
| [X14](bugs/modules/X14-indexes-and-the-quota.md) | A quota did not count indexes, so 9 MB of it held 1.6 GB |
| [X15](bugs/modules/X15-upgrade-reducer-runs-again.md) | Changing a world's ceiling ran its upgrade reducer again |
