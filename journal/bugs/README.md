# Bugs

Each file says how a bug showed, its cause, its fix, its test and what it cost. Each section begins with the rules that its bugs taught.
Those that are still open are in the [known issues](../../KNOWN-ISSUES.md).

## Replication

- A configuration, a floor or a snapshot from an earlier history is void, however it arrives (R7, N56, N85).
- A world with one seat has no one to remember for it, so it must wait to be contradicted (N22, N46, N80).
- An operator's word covers the disk that it named, and never its successor (R15, R9).
- Repeat a large message only on evidence that it was lost (N49, N67).

| Id | What happened |
|---|---|
| [K13](replication/K13-a-tie-went-to-a-copy-that-would-not-stand.md) | A tie went to a copy that would not stand |
| [K21](replication/K21-two-forced-elections.md) | Two forced elections could both be won |
| [K22](replication/K22-founded-again-unasked.md) | Empty founders founded a second cluster unasked |
| [K25](replication/K25-second-harm-after-a-seat-changes.md) | A second harm just after a seat had changed hands stopped a world that lacked nothing |
| [K34](replication/K34-young-primaries.md) | No receipt expired while every primary was under ten minutes old |
| [K38](replication/K38-stalled-voter-blocks-an-election.md) | A voter with a stalled or full disk kept the other two from electing a primary |
| [N22](replication/N22-one-founder-never-grows.md) | A cluster that one node founded never got more voters |
| [N29](replication/N29-restored-memory.md) | A machine that was restored with its memory was not noticed |
| [N36](replication/N36-slow-link-between-nodes.md) | A copy was never rebuilt over a slow link |
| [N43](replication/N43-large-inputs-in-step.md) | Attempts at a publish were logged one a round |
| [N46](replication/N46-two-histories-from-one-founder.md) | A founder that is put back to when it was alone can begin a second history |
| [N49](replication/N49-large-inputs-on-a-slow-link.md) | Messages were sent again and again over a slow link |
| [N51](replication/N51-wiped-founder-replays-its-time-alone.md) | A wiped founder that has replayed only its time alone advises accepting a loss |
| [N55](replication/N55-reader-forges-two-histories.md) | A confined reader can have the voters report two histories |
| [N56](replication/N56-learner-keeps-twin-entries.md) | A learner may keep entries from a founder that was put back |
| [N67](replication/N67-one-queue-for-all-worlds.md) | One world's large input held up the others on a slow link |
| [N68](replication/N68-an-era-comes-again.md) | A second accepted loss could go on in the first one's life |
| [N77](replication/N77-one-seat-between-two-accepted-losses.md) | A wiped founder went by the one seat between two accepted losses |
| [N78](replication/N78-change-stays-uncommitted.md) | A change of seats stayed counted as uncommitted |
| [N80](replication/N80-founder-waits-to-be-told.md) | A founder that was put back led alone although the voters had reached it |
| [N81](replication/N81-lone-voter-behind-its-learner.md) | A lone voter that was put back behind its read copy had no primary, and no advice |
| [N82](replication/N82-parcels-do-not-interleave.md) | A world with large inputs of its own waited for all of another's very large one |
| [N87](replication/N87-forced-on-a-voter-that-went-on.md) | A lone voter that had gone on alone kept its own commits under a forced primary |
| [N96](replication/N96-a-growth-that-no-one-awake-knows.md) | A harmed founder and a read copy that both missed the growth let a loss be accepted |
| [R1](replication/R1-late-delete.md) | A late delete destroyed the next world of the name |
| [R2](replication/R2-stale-machines-erased-a-sound-world.md) | Accepting a loss on three stale machines erased a world whose copies were sound |
| [R3](replication/R3-deleted-world-serves.md) | A deleted world went on acknowledging writes beside its successor |
| [R4](replication/R4-disk-of-another-founding.md) | One disk from before a cluster was founded again stopped it |
| [R5](replication/R5-a-new-world-got-anothers-rows.md) | Once the directory had gone back, a new world got another's id and rows |
| [R6](replication/R6-gateways-kept-the-old-listing.md) | Once the directory had gone back, gateways kept the old listing |
| [R7](replication/R7-a-given-up-snapshot-was-loaded.md) | A snapshot of the history that was given up was loaded afterwards |
| [R8](replication/R8-two-seats.md) | A world with two seats never served again once one of them was declared lost |
| [R9](replication/R9-node-lost-chose-a-retired-founder.md) | `node lost` chose a retired founder of the same name |
| [R10](replication/R10-a-retired-namesakes-id.md) | A node that had lost its disk was given the id of a retired namesake |
| [R11](replication/R11-the-best-log-could-not-be-run.md) | If the best log had a hole or no state, the world stayed down |
| [R12](replication/R12-a-world-waited-for-a-retired-node.md) | A world that waited for a retired node could not be revived |
| [R13](replication/R13-better-disk-was-condemned.md) | A better disk that was brought back was condemned |
| [R14](replication/R14-a-founder-that-joins.md) | A founder that was replaced with `--join` was never called |
| [R15](replication/R15-lost-for-ever.md) | A name that was once declared lost stayed lost |
| [R16](replication/R16-mark-restored-with-its-folder.md) | A mark that was restored with the data folder vouched for an old disk |
| [R17](replication/R17-silent-joiner.md) | All three voters wait for a joiner that falls silent once the change is joint |
| [R18](replication/R18-recover-said-that-no-world-had-stopped.md) | A world asked for `recover`, which said that no world had stopped |
| [R19](replication/R19-stand-in-votes-first.md) | An old or empty disk votes before it has caught up |

## Storage and corruption

- A sector that cannot be read is damage like any other, and no small file may keep a node from starting (D7, D8, N14).
- Bytes get a checksum where they are made, and it is checked wherever they are used (U1, U2, U13).
- Whatever a copy derives from its state must be audited too (U3, U4, N8).

| Id | What happened |
|---|---|
| [D7](storage/D7-unreadable-log-sector.md) | One unreadable sector in the log kept a node from starting |
| [D8](storage/D8-unreadable-snapshot-sector.md) | One unreadable sector in a snapshot left a copy without a state |
| [D9](storage/D9-stopped-copy-never-trims.md) | A copy that had stopped kept every entry, until its node died |
| [K23](storage/K23-abandoned-log-file.md) | A log file of an abandoned history passed for the next one |
| [K36](storage/K36-first-start-on-a-full-disk.md) | A node that first started on a full disk counted as harmed |
| [N8](storage/N8-flips-that-nothing-caught.md) | Some flipped bits were caught by nothing |
| [N11](storage/N11-unlisted-snapshots-were-erased.md) | The last snapshots of a world that no listing named were erased |
| [N14](storage/N14-unreadable-small-file.md) | An unreadable small file kept a node from starting |
| [N27](storage/N27-wrong-write-is-never-caught.md) | A wrong event, or a wrong write that is overwritten, was never caught |
| [N37](storage/N37-segment-shredded-under-a-reader.md) | A node cut a log segment short while `fork --data` was reading it |
| [N38](storage/N38-unreadable-stray-blocks-its-copy.md) | A stray snapshot with a bad sector kept its copy from being made again |
| [N39](storage/N39-entry-larger-than-the-room.md) | Two publishes in one entry were dropped at every repeat |
| [N65](storage/N65-copy-chases-a-trimming-primary.md) | A copy that had fetched a snapshot could chase its primary for ever |
| [N69](storage/N69-snapshot-built-on-damage.md) | A snapshot that built on a damaged one was finished before the damage was mended |
| [N71](storage/N71-unreadable-end-of-a-running-log.md) | A running node's folder gave an old state for the latest |
| [N85](storage/N85-snapshot-of-another-history.md) | A copy could take a snapshot from a peer of another history |
| [U1](storage/U1-flipped-entry-outvotes.md) | A bit that flipped in the primary's log changed an acknowledged payment on all three copies |
| [U2](storage/U2-flipped-entry-is-archived.md) | A bit that flipped in a committed entry went into the archive |
| [U3](storage/U3-view-keeps-wrong-rows.md) | A client resumed its view after its copy was caught wrong, and kept the wrong rows |
| [U4](storage/U4-mirror-is-never-audited.md) | The view actor's own copy of the rows was never audited |
| [U6](storage/U6-replay-ignores-renames.md) | `replay --expect-same` ignored whatever was renamed |
| [U8](storage/U8-world-down-was-silent.md) | `WorldDown` was silent when every copy was down |
| [U9](storage/U9-a-half-loaded-fork-is-moved.md) | A half-loaded fork was moved to a node that had no room for it |
| [U13](storage/U13-flipped-input-stops-the-world.md) | A bit that flipped in a waiting call committed an entry that no copy could read |
| [U14](storage/U14-flipped-time.md) | Under random flips a world's time once ran 36 minutes ahead |

## Backups and time travel

- One folder of an archive holds one history (D1, N68).
- The alarm goes by whether the world could be restored, and not by whether requests succeed (D3, N17).
- A command gives exactly the point that was asked for, or fails (D15, D16, D20, N91).
- Nothing is deleted on the word of a calendar or of a name alone (D18, N90).

| Id | What happened |
|---|---|
| [D1](backups/D1-two-histories-in-one-life.md) | The archive kept the history that was given up, and dropped the new one |
| [D3](backups/D3-no-snapshot-arrives.md) | A busy world never got a snapshot into the archive, and no alarm rang |
| [D5](backups/D5-another-clusters-folder.md) | A rewind or a fork took another cluster's folder for the world's own |
| [D6](backups/D6-old-restore-with-a-player.md) | The documented upgrade from d455708 failed for any world that had a player in it |
| [D10](backups/D10-deleted-worlds-pile-up.md) | Every deleted world cost every node 41 KB for ever |
| [D11](backups/D11-delete-drops-the-backlog.md) | A delete dropped all that the archive was still owed |
| [D12](backups/D12-no-archive-without-the-directory.md) | Voters that restarted while the directory was down stopped archiving, with no alarm |
| [D13](backups/D13-import-claims-an-outcome.md) | `import` said "nothing was imported" when it did not know |
| [D15](backups/D15-offset-ignored.md) | `--at` ignored a time's offset if the time had a fraction |
| [D16](backups/D16-wrong-moment-or-life.md) | With two lives of a name, `--at` answered from the wrong moment or the wrong life |
| [D17](backups/D17-restore-cannot-be-run-again.md) | A restore that was cut short could not simply be run again |
| [D18](backups/D18-wrong-calendars-prune.md) | Calendars that were ahead for a moment deleted the week's backups |
| [D19](backups/D19-position-goes-down.md) | A restored world's position and time could go down |
| [D20](backups/D20-restore-settles-for-less.md) | A restore settled for less than was asked, without a word |
| [D21](backups/D21-moves-leave-a-gap.md) | Moving a world's voters while the archive failed left a gap, and no `ArchiveGap` |
| [D22](backups/D22-folder-sync-forgotten.md) | An archive in a folder counted a file as safe whose sync had failed |
| [D23](backups/D23-fork-races-the-node.md) | `fork --data` raced a running node |
| [D24](backups/D24-restored-under-old-rules.md) | A world that was restored while a node was down ran under revision 1 |
| [D25](backups/D25-bisect-of-a-maximum.md) | `bisect --until 'SELECT max(name) …'` said that it never held |
| [D26](backups/D26-too-many-open-files.md) | `rewind` and `--data` could run out of open files on a large world |
| [F2](backups/F2-mended-world-had-the-bug.md) | The story of time travel ended with a "mended" world that still had the bug |
| [K8](backups/K8-rewind-past-a-removed-copy.md) | A rewind undid acknowledged calls if the copy that ran them had been removed |
| [K16](backups/K16-key-runs-twice-across-a-restore.md) | A keyed call ran twice across a restore or a rewind |
| [K24](backups/K24-holes-leave-a-gap.md) | The archive had a gap although peers had the entries |
| [N3](backups/N3-forged-receipt.md) | A forged receipt in a restore took a node down |
| [N9](backups/N9-rewind-after-a-loss.md) | After a loss in the directory, `rewind` said that a new world may have run further |
| [N17](backups/N17-snapshot-hides-lost-files.md) | A new snapshot hid that the archive had lost its files |
| [N23](backups/N23-import-is-half-applied.md) | A large import could be half applied |
| [N28](backups/N28-archive-lends-no-snapshot.md) | A world waited for a snapshot that its archive could give |
| [N45](backups/N45-imports-at-once.md) | Large imports in many worlds exhausted their nodes' memory |
| [N60](backups/N60-new-life-with-a-gap.md) | Entries from before a hole gave a new life of the archive a gap |
| [N61](backups/N61-rewind-within-a-tick.md) | A rewind panicked if the poison was not the first timer of its tick |
| [N62](backups/N62-poison-in-an-archive.md) | A poison input in an archive made `backups`, `--at` and `restore` panic |
| [N63](backups/N63-empty-namesake.md) | A restore that was cut short before its first step counted as a namesake |
| [N66](backups/N66-killed-imports-pile-up.md) | Imports that were killed piled up without a bound |
| [N72](backups/N72-history-page-takes-a-node-down.md) | A page of history took its node down |
| [N73](backups/N73-replay-finds-false-differences.md) | `replay` found differences with the world's own module |
| [N89](backups/N89-last-steps-unchecked.md) | `history`, `bisect` and `replay` did not check their last steps |
| [N90](backups/N90-rewind-deletes-a-namesake.md) | A rewind deleted someone's world that had the name of its spare |
| [N91](backups/N91-live-answer-for-the-past.md) | `sql` and `export` gave the live world when another was asked for |
| [N99](backups/N99-page-before-a-wrong-step.md) | A page of history that ends just before a wrong step is refused |
| [N100](backups/N100-archived-entries-fill-the-backlog.md) | Entries that were archived already filled the backlog, and the archive got a gap |
| [N102](backups/N102-idle-replica-stays-in-a-left-life.md) | A replica of an idle world stayed in a life that the primary had left |
| [N103](backups/N103-check-blames-a-refused-restore.md) | The simulator blames a restore that is rightly refused after an accepted loss |
| [P13](backups/P13-fork-of-an-earlier-world.md) | A fork could be of an earlier world of the same name |

## The fleet

- An order names the thing that it is for, since it may arrive after a namesake has come (N21, K27).
- Whatever makes no headway is replaced, whatever the reason (P6, K29).
- A deleted world leaves nothing behind that grows (D10).
- Caps and placement count all that a copy takes, and not only its rows (F1, K32).

| Id | What happened |
|---|---|
| [F1](fleet/F1-memory-of-small-worlds.md) | Small worlds took 10 to 30 times the memory that the documents said to allow |
| [F3](fleet/F3-misses-during-a-repair.md) | The fleet misses calls while a lost node's copies are made again |
| [K18](fleet/K18-gateway-keeps-a-wrong-listing.md) | A gateway went on answering from a directory that had been caught wrong |
| [K19](fleet/K19-a-forced-election-seated-a-retired-founder.md) | A forced election seated a retired founder, and left out a real voter |
| [K20](fleet/K20-a-retired-node-never-exits.md) | A retired node might never exit |
| [K26](fleet/K26-world-founded-on-lost-machines.md) | A world that was created on two lost machines never started, although its creation was acknowledged |
| [K27](fleet/K27-a-late-join.md) | A join that was held up listed a retired node again |
| [K28](fleet/K28-a-lost-node-holds-the-revision.md) | A node that had been declared lost held the revision back |
| [K29](fleet/K29-stalled-voter-is-not-replaced.md) | A voter that had stopped, or whose disk had, was never replaced |
| [K32](fleet/K32-failed-calls-copied-a-mirror.md) | Failed calls grew an uncounted copy of the watched tables |
| [K32](fleet/K32-quotas-add-up.md) | Quotas could add up to more than a node has |
| [K37](fleet/K37-a-read-copy-gave-wrong-advice.md) | A read copy could advise accepting a loss when only one copy was harmed |
| [N10](fleet/N10-forced-deletion-left-voters-serving.md) | Voters of a world that was deleted by force acknowledged writes |
| [N13](fleet/N13-claimed-position.md) | A tenant's claim moved other worlds' positions |
| [N15](fleet/N15-relisted-copy-never-catches-up.md) | A removed copy that was listed again never caught up |
| [N16](fleet/N16-removed-copy-never-goes.md) | A removed copy never went |
| [N21](fleet/N21-a-late-order-hits-a-successor.md) | An order about a node that was held up reached its successor |
| [N34](fleet/N34-publish-waits-on-a-dropped-copy.md) | A publish waited a minute on a node that had dropped its copy of the world |
| [N35](fleet/N35-new-world-seats-a-lost-node.md) | A world that was created after `node lost` waited for the lost node |
| [N47](fleet/N47-drain-to-one-voter.md) | A cluster that was still growing could be drained to one voter |
| [N83](fleet/N83-a-repair-does-not-end.md) | A node whose empty disk stalled never said so, and held up a repair for ever |
| [N106](fleet/N106-revision-by-a-wrong-directory.md) | A wrong copy of the directory can raise a world's revision too soon |
| [N107](fleet/N107-a-full-node-turns-a-returning-player-away.md) | A full node turns a returning player away |
| [P1](fleet/P1-forgotten-request.md) | A request to a node that had just started was forgotten |
| [P6](fleet/P6-repair-never-ends.md) | A repair onto a stalled disk, or across a cut link, never ended |
| [P7](fleet/P7-two-full-disks.md) | Two full disks gave the wrong error |

## Modules and upgrades

- A call runs only under the signature that it was packed for, and its retry gets the first outcome whatever has changed (X1, X8).
- All work that a module can cause is priced, and all memory is counted (X2, X5, X14).
- No timer may starve the others (X10).

| Id | What happened |
|---|---|
| [N4](modules/N4-publish-retried-after-an-upgrade.md) | A publish that had gone live was told, on a retry, that it had not |
| [N54](modules/N54-slow-compiler-uses-up-patience.md) | A publish that was slow to compile did not wait for its world to start |
| [N58](modules/N58-run-without-a-reply.md) | The simulator missed a call that ran without a reply |
| [U7](modules/U7-quota-kills-timers.md) | A world over its quota lost every timer that set itself again |
| [U10](modules/U10-absent-session-is-not-ended.md) | `end_sessions` spared a session that had been offline for five seconds |
| [U11](modules/U11-attachment-and-upgrades.md) | The documents and the code disagreed on `attachment`, and on upgrades over the quota |
| [X1](modules/X1-arguments-across-an-upgrade.md) | A call that met an upgrade ran with its arguments misread |
| [X2](modules/X2-call-holds-a-thread.md) | A call that was metered as 10 ms held a thread for up to 40 minutes |
| [X4](modules/X4-spare-instances.md) | Spare instances used up a node's address space |
| [X5](modules/X5-native-stack.md) | A module of 3 KB overflowed the native stack, and one call stopped all three copies |
| [X6](modules/X6-restore-of-empty-rows.md) | One restore request of 20 MB took 4.5 GB |
| [X7](modules/X7-audit-covers-only-tables.md) | A bit that flipped in the module or a receipt was never caught, and spoiled every later snapshot |
| [X8](modules/X8-retry-across-an-upgrade.md) | After an upgrade a keyed retry got a garbled value, or was told to choose a new key |
| [X9](modules/X9-paused-world-runs-connect.md) | A paused world still ran `connect` |
| [X10](modules/X10-timer-starves-the-rest.md) | A timer that wrote its own row back starved every other |
| [X11](modules/X11-job-across-a-new-key.md) | A job ended early when an upgrade changed its table's key |
| [X12](modules/X12-stale-rows-in-a-scan.md) | A scan gave rows that the same reducer had already changed |
| [X13](modules/X13-large-row-cannot-migrate.md) | One row of over 64 KiB blocked any migration function on its table |
| [X14](modules/X14-indexes-and-the-quota.md) | A quota did not count indexes, so 9 MB of it held 1.6 GB |
| [X15](modules/X15-upgrade-reducer-runs-again.md) | Changing a world's ceiling ran its upgrade reducer again |

## Queries

- A visibility rule is applied before anything that a player controls, costs included (Q3, N5, N26).
- One query's trouble ends only that query, and never for good (Q9, N70).
- Work is charged as it is done, to those who caused it (Q6, Q10).

| Id | What happened |
|---|---|
| [N5](queries/N5-hidden-values-by-closing.md) | Many live queries could tell a value of a hidden row that keeps changing |
| [N6](queries/N6-free-rules.md) | A costly rule was tried for nothing on hidden rows that were looked up |
| [N7](queries/N7-uncaught-copy-leaves-wrong-views.md) | A view keeps the wrong rows of a copy that ended before it was caught |
| [N26](queries/N26-hidden-value-by-cost.md) | A guest found a hidden value by what a query cost |
| [N33](queries/N33-many-addresses-fill-the-rooms-of-views.md) | Many addresses can fill the rooms that live queries share |
| [N40](queries/N40-what-costs-still-show.md) | A query's cost shows how much a rule's subquery finds, and roughly how many rows a personal rule hides |
| [N48](queries/N48-no-penalty-while-loading.md) | A view that was too costly to follow while it loaded had no penalty |
| [N50](queries/N50-rules-that-no-index-serves.md) | Under some rules, honest queries have lost their index |
| [N75](queries/N75-switch-rebuilds-visible-indexes.md) | The switch of an upgrade rebuilt a table's indexes of visible rows in one go |
| [N79](queries/N79-pattern-counts-seventeen.md) | A pattern counted as 17 comparisons |
| [N93](queries/N93-switch-before-revision-5.md) | Before revision 5, a switch can still make a table's indexes of visible rows in one go |
| [N94](queries/N94-visible-indexes-pass-the-room.md) | Indexes of visible rows can take more memory than a node has left |
| [N105](queries/N105-barred-player-cannot-watch-less.md) | A player whose view was closed for its cost cannot watch less |
| [Q1](queries/Q1-nested-between.md) | One frame from a guest killed a node |
| [Q2](queries/Q2-free-patterns.md) | `LIKE` was free on a row that is looked up, so one query stopped a world |
| [Q3](queries/Q3-hidden-values-by-timing.md) | A guest read any column of a hidden row, by timing |
| [Q6](queries/Q6-one-batch-had-no-bound.md) | One batch of changes had no bound on its time or its memory |
| [Q7](queries/Q7-memory-of-live-queries.md) | The memory of live queries had no bound |
| [Q9](queries/Q9-one-row-ended-whole-views.md) | One player's row ended every watcher's whole view for good |
| [Q10](queries/Q10-innocent-watchers-were-blamed.md) |  |
| [Q11](queries/Q11-restless-member.md) | One restless member of a large group slowed the world, and had others disconnected |
| [Q12](queries/Q12-explain-reads-a-private-table.md) | `EXPLAIN` read out a private table |
| [Q13](queries/Q13-small-differences.md) | SQL differed from PostgreSQL in small undeclared ways |

## Clients

- A session or a view belongs to one history of a world, and never to its name (C1, C2, N1).
- A link on which bytes move is alive (C5, C6, C7).
- A value is sent as it is or refused, and never changed (C4, C20).

| Id | What happened |
|---|---|
| [C1](clients/C1-old-session-in-a-new-world.md) | In a new world of an old name, a client got another's session |
| [C2](clients/C2-view-resumed-in-another-history.md) | A view was resumed in another history, and kept wrong rows |
| [C4](clients/C4-floats-change-in-json.md) | One `f64` in ten changed on its way through JSON |
| [C5](clients/C5-large-call-never-settles.md) | A call that took over 0.4 s to send never settled, and nor did any later one |
| [C6](clients/C6-view-of-three-seconds.md) | TypeScript never loaded a view that took over 2 s to arrive |
| [C7](clients/C7-view-of-twenty-seconds.md) | No client could load a view that took over 20 s to arrive |
| [C8](clients/C8-large-queries-together.md) | A few large queries that were asked together were never answered |
| [C9](clients/C9-view-that-cannot-be-restored.md) | A view that could not be restored hung every call, and could not be emptied |
| [C12](clients/C12-new-primary-key.md) | After a change of key no client reported an error, and Rust's tables lost rows |
| [C13](clients/C13-join-ignores-limit.md) | A typed join ignored its partner's limit and order |
| [C14](clients/C14-seeded-nonce.md) | A game that seeded `Math.random` got an old session's receipts |
| [C15](clients/C15-untyped-misses-changes.md) | Rust without bindings, and `reprise subscribe`, missed changes after a column was added |
| [C16](clients/C16-wrong-calendar-ends-clients.md) | One node with a wrong calendar ended its clients for good |
| [C17](clients/C17-waiting-for-a-paused-node.md) | The command line waited a minute for a paused node, and tried no other |
| [C18](clients/C18-filter-by-struct.md) | TypeScript's filter on a struct matched every row |
| [C19](clients/C19-throwing-callback.md) | A callback that threw ended the Rust client in silence, and skipped C#'s other handlers |
| [C20](clients/C20-values-changed-not-refused.md) | Half a surrogate pair, or a number too large for an `f32`, was changed and not refused |
| [C21](clients/C21-csharp-at-rest.md) | A C# game that did not pump was seen to leave |
| [C22](clients/C22-clients-of-a-deleted-world.md) | The clients of a deleted world never found out |
| [C23](clients/C23-awkward-names.md) | Some names gave C# bindings that did not compile, and one closed the TypeScript client |
| [K33](clients/K33-verdicts-out-of-order.md) | After a change of node, a game heard of position 8 and then of 7 |
| [N1](clients/N1-client-of-an-earlier-founding.md) | After a cluster was founded again, a client resumed another's session or a dead world's view |
| [N2](clients/N2-join-repeats-rows.md) | A typed join that was asked once gave a row for each of its partners |
| [N18](clients/N18-query-given-as-text.md) | TypeScript's `query` threw if it was given text |
| [N32](clients/N32-body-over-a-slow-link.md) | A large module could not be published over a slow link |
| [N41](clients/N41-hello-spoils-a-hand-over.md) | A primary's hello spoilt its own hand-over |
| [N42](clients/N42-revoked-client-never-closes.md) | A client whose token was revoked never closed while two nodes were silent |
| [N52](clients/N52-nameless-unknown-world.md) | A socket's query during a deletion got a nameless `unknown_world` |
| [N53](clients/N53-older-clients-first-call.md) | An older client's first call is refused after a rolling restart |
| [N64](clients/N64-names-that-are-numbers.md) | A name that is a number was taken for another world's or node's id |
| [N70](clients/N70-several-spoilt-queries.md) | Several spoilt queries took half a minute each to come back |
| [N76](clients/N76-a-view-is-refused-for-good-on-its-return.md) | A view that had been taken was refused for good when its client came back |
| [N88](clients/N88-spoilt-queries-on-a-slow-link.md) | Hundreds of spoilt queries on a slow link take over half a minute to come back |

## Abuse and overload

- All memory that a client causes comes from a bounded pool, with a share for each caller (S3, S6, S17, S19).
- Work that costs the node must cost its caller (S8, S15).
- A revocation holds on a node that has not heard of it (K6, N24).

| Id | What happened |
|---|---|
| [K6](security/K6-revoked-socket.md) | A revoked token's socket lived for as long as its node could not hear the directory |
| [N20](security/N20-slow-calendar-issues-expired-passes.md) | A node whose calendar was behind issued passes that had expired already |
| [N24](security/N24-revoke-returns-early.md) | `revoke` returned while a node still served the token |
| [N25](security/N25-any-node-has-everything.md) | Any node holds the secrets for every world |
| [N30](security/N30-not-defended-against.md) | Much is not defended against, with no argument that it cannot be |
| [N31](security/N31-honest-http-calls.md) | Honest guests who played over HTTP were throttled |
| [N44](security/N44-first-compile-passes-for-overload.md) | Calls were refused while two copies compiled a world's first module |
| [N74](security/N74-headers-over-the-limit.md) | Headers of up to 120 kB were taken, where the limit is 64 KiB |
| [N95](security/N95-refusals-after-a-stall.md) | A few honest calls are refused after every disk has stalled |
| [N97](security/N97-debtors-pay-in-turn.md) | Callers who owe one reducer pay in turn, so the last can be throttled for over 20 s |
| [N98](security/N98-a-newcomer-waits-for-anothers-debt.md) | A newcomer waited for another's debt, and could be throttled for it |
| [S2](security/S2-one-entry-fills-memory.md) | One log entry took gigabytes on every node, and again at every restart |
| [S3](security/S3-abandoned-sessions.md) | The receipts of abandoned sessions filled every copy's memory |
| [S4](security/S4-long-alias.md) | A guest's HTTP queries built gigabytes of JSON at once |
| [S5](security/S5-bodies-as-trees.md) | Bodies were counted as they arrived, and not as they were parsed |
| [S6](security/S6-unread-views.md) | Unread views on many connections killed every node |
| [S7](security/S7-calls-never-answered.md) | One guest had an idle world refuse every call |
| [S8](security/S8-planning-is-free.md) | One guest stalled a gateway, or a view actor, with queries that were only planned |
| [S9](security/S9-revoked-history.md) | A revoked token read a world's history from a node that had not heard |
| [S10](security/S10-token-takes-every-thread.md) | A token for a few worlds took every executor's thread for minutes |
| [S11](security/S11-gateways-keep-deleted-worlds.md) | Gateways never forgot a deleted world |
| [S12](security/S12-wide-types.md) | Wide types were copied for each query and import |
| [S13](security/S13-history-page.md) | One page of history killed a node |
| [S14](security/S14-restored-sessions.md) | A restore gave a world of 1 MB a million sessions |
| [S15](security/S15-updates-were-free.md) | Guests stopped a world with live queries that did lead to updates |
| [S16](security/S16-queries-cannot-be-stopped.md) | A query could not be stopped, so costly ones held up everyone's |
| [S17](security/S17-room-for-keyed-receipts.md) | The room for keyed receipts was larger than the machine |
| [S18](security/S18-first-module-holds-threads.md) | A first module's compile held up other worlds, and compilers were not counted |
| [S19](security/S19-a-few-guests-hold-a-room.md) | A few guests held the room for large answers |
| [S20](security/S20-archive-readable-by-all.md) | Any local user could read an archive in a folder |

## The checks themselves

- A check must demand only what is owed, and excuse nothing else (T3, N103, N104).
- A seed must decide everything (T1).

| Id | What happened |
|---|---|
| [N19](checks/N19-simulated-operator-is-too-slow.md) | The simulator's operator was too slow for a rewind of many steps |
| [N57](checks/N57-fresh-seeds-fail.md) | Four of 5,000 fresh seeds fail |
| [N59](checks/N59-wait-in-a-freeze.md) | The simulator did not count a frozen node's wait for the directory |
| [N84](checks/N84-a-seed-panics.md) | Rows that a flipped bit had spoiled made the simulator panic, and a PostgreSQL connection |
| [N86](checks/N86-last-wait-counted-early.md) | The fault test counted a wait from before it began |
| [N92](checks/N92-a-seed-hardly-ends.md) | The simulator's check of nested subqueries hardly ended |
| [N101](checks/N101-operator-speaks-too-soon.md) | The simulator's operator declared a machine lost while its last message was fresh |
| [N104](checks/N104-owed-a-publish-that-is-held-back.md) | The simulator demands a publish that a dead node rightly holds back |
| [S21](checks/S21-planted-defaults.md) | Another user's `.reprise/dev.json` set a node's flags |
| [S22](checks/S22-fuzzing-did-not-start.md) | `./x fuzz` panicked before it fuzzed anything, and then raised a false alarm |
| [T1](checks/T1-seeds-depend-on-the-compiler.md) | A seed played differently when another compiler had built the modules |
| [T2](checks/T2-hang-counted-late.md) | The fault test missed a hang of 60 s |
| [T3](checks/T3-the-simulators-excuses.md) | The simulator's excuses hid bugs, and its generator drew forbidden views |
| [U5](checks/U5-soak-misses-panics.md) | A staged publish missed its canary's panics |
