# Bugs

Each file says how a bug showed, its cause, its fix, its test and what it cost. Each section begins with the rules that its bugs taught.
Those that are still open are in the [known issues](../../README.md#known-issues).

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
| [B201](replication/B201-returned-voter-has-no-seat.md) | Two intact nodes of three never served, if one had been away before the third died |
| [B202](replication/B202-clean-stop-strands-two-nodes.md) | After a clean stop of the cluster, two intact nodes of three never served |
| [B203](replication/B203-empty-founders-found-again.md) | Empty founders founded a second directory without `cluster init` |
| [B204](replication/B204-world-founded-on-ended-lives.md) | A world that was made during a reboot beside a dead machine never started |
| [B312](replication/B312-image-with-two-seats.md) | An image from a time of two seats, beside an empty disk, served without the third node |
| [B1102](replication/B1102-moved-empty-founder.md) | No loss could be accepted if an emptied founder had a new address |
| [B2101](replication/B2101-second-start-loses-the-claim.md) | One failed start lost the claim to a note |
| [B2102](replication/B2102-note-at-revision-6.md) | At revision 6, two nodes that restarted beside a dead process never served |
| [B2103](replication/B2103-stop-is-forgotten.md) | A node that had restarted took a stopped peer for a failed one |
| [B2105](replication/B2105-paused-voter-looks-silent.md) | A paused voter's peers make its machine look silent |
| | [Seed 40017471. A new world's time was thrown ahead by one wrong calendar](replication/new-world-begins-by-one-calendar.md) |
| [B1104](replication/B1104-young-directory-starts-its-clock-again.md) | A young directory started its clock again, on calendars that were days ahead |
| [B3109](replication/B3109-slow-failover-after-flaps.md) | After a spell of flapping, a failover took a second |
| [KN-6](replication/KN-6-clocks-ahead-at-the-start.md) | A world's time steps ahead if most clocks are ahead as its voters start |
| [KN-36](replication/KN-36-links-flap-on-a-starved-machine.md) | Two starved voters kept losing their link, and committed nothing for 10 s |
| [KN-43](replication/KN-43-world-placed-on-a-dead-machine.md) | A world that is made just after a machine dies can wait for `node lost` |
| [WEAK-1](replication/WEAK-1-old-disk-after-node-lost.md) | After `node lost`, a second disk that is secretly old loses writes |
| [WEAK-2](replication/WEAK-2-restored-memory-or-two-old-disks.md) | A machine that is restored with its memory, or two old disks, can lose writes |
| [WEAK-3](replication/WEAK-3-replaced-machine-with-two-seats.md) | With two seats, a replaced machine that runs on and a wiped disk lose writes unnoticed |
| [WEAK-4](replication/WEAK-4-lost-majority-serves-on.md) | Two lost machines go on serving a world that was deleted by force |
| [WEAK-5](replication/WEAK-5-rewind-accepts-a-loss.md) | `rewind --accept-loss` can undo acknowledged writes |
| [WEAK-12](replication/WEAK-12-power-cut-beside-a-seated-absentee.md) | A world waits if one voter loses power while another is away with its seat |
| [B1106](replication/B1106-founder-does-not-wait-to-be-called.md) | A founder that was put back to its first moments led at once, with its peers in reach |
| [B3503](replication/B3503-waking-primary-stamps-an-old-time.md) | After a restart, a slow waking primary gave calls the world's old time |
| [B1120](replication/B1120-two-seats-before-the-listing.md) | A new cluster never begins if its directory loses a seat and a disk before it lists its founders |
| [B3903](replication/B3903-slow-clock-hurries-a-timer.md) | One slow clock and a rolling restart make a call run in the past, and its timer fire early |
| [—](replication/recover-left-while-the-directory-caught-up.md) | `recover` left while the directory was still catching up |
| [B8201](replication/B8201-outage-ages-receipts.md) | A keyed call ran twice, because an outage in which every call was refused aged its receipt |
| [B8202](replication/B8202-wrong-clock-stops-idle-worlds.md) | Idle worlds stopped for good beside a clock that had rebooted days ahead |
| [B8203](replication/B8203-waits-ignore-slow-disks.md) | On slow disks a failover took about five elections |
| [B8204](replication/B8204-clean-stop-fails-calls.md) | On slow disks a clean stop failed calls at the nodes that stayed up |
| [B9204](replication/B9204-slow-disks-keep-the-lead.md) | On slow disks, a world that was being played could not hand over its lead |
| [B9702](replication/B9702-node-lost-begins-no-era.md) | After `node lost --accept-loss`, new messages were reported as delivered and never ran |
| [B9981](replication/B9981-lone-slow-calendar-catches-a-clock-up.md) | After `accept-clocks`, a world went on days in the past if one clock had missed the outage |
| [WARN-7](replication/WARN-7-node-lost-skips-a-store.md) | `node lost` skipped its comparison with an archive in S3, unless it was told where that was |
| [WARN-8](replication/WARN-8-pods-silence-the-alarm.md) | The Kubernetes file silenced the alarm for a machine that could be restored unnoticed |
| [B9953](replication/B9953-half-told-world-is-stuck.md) | During an upgrade, `node lost --accept-loss` could tell one voter and leave its world stuck |
| [B9954](replication/B9954-node-lost-hides-what-is-given-up.md) | `node lost --accept-loss` did not say what went with the directory |
| [B9982](replication/B9982-closing-ages-receipts.md) | A keyed call ran twice, because its world had been closed for a receipt's lifetime |
| [B9911](replication/B9911-closed-world-keeps-a-tester-throttled.md) | A closed world keeps a tester throttled long after their receipts should have gone |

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
| [B103](storage/B103-one-full-disk-caps-a-world.md) | One replica's full disk failed every call that added a row |
| [B205](storage/B205-late-volume-is-erased.md) | Nodes that started before their volumes were mounted erased the real logs |
| [B207](storage/B207-ready-without-sleeping-state.md) | A node was ready while it had no state for its sleeping worlds |
| [B1002](storage/B1002-no-room-for-a-snapshot.md) | A world outgrew its disks before it was capped |
| [B1007](storage/B1007-calls-take-the-last-files.md) | HTTP calls to a silent service took the log's files, and every node exited |
| [B1606](storage/B1606-no-deletion-on-full-disks.md) | Once two of three disks are full, no world can be deleted to free them |
| [B1002b](storage/B1002b-rows-that-stop-compressing.md) | Rows that stopped compressing could outgrow their disks |
| [B1105](storage/B1105-bad-sector-in-the-padding.md) | A scrub missed a bad sector that the log was about to grow into |
| [B3003](storage/B3003-other-worlds-spend-the-ballast.md) | Worlds that played on elsewhere spent the room for a deletion |
| [KN-10](storage/KN-10-entry-damaged-everywhere.md) | A world stops if every copy of one committed entry is damaged |
| [KN-23](storage/KN-23-folder-copied-while-in-use.md) | A folder that was copied while its node ran can seem damaged |
| [TIDY-1](storage/TIDY-1-waiting-copy-removes-its-state.md) | A copy that waited for memory removed the world's only sound snapshot |
| [WEAK-6](storage/WEAK-6-corrupt-memory-answers-wrongly.md) | A copy with corrupted memory answers wrongly until it is caught |
| [WEAK-7](storage/WEAK-7-lone-state-is-trusted.md) | The state of a voter that no other can check is trusted |
| | [A folder that had just been put back could lose its snapshots in a power cut](storage/copied-folder-is-never-synced.md) |
| | [A peer was sent pieces of another snapshot with the same index](storage/loan-changes-under-a-transfer.md) |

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
| [B401](backups/B401-first-message-lost.md) | `restore --all` lost or doubled the first message between two worlds |
| [B405](backups/B405-repeated-sql-feed-doubles-rows.md) | Repeating `changes --sql` doubled rows in the warehouse |
| [B406](backups/B406-feed-skips-to-restored-world.md) | `changes --after` skipped committed changes if the world had been restored |
| [B410](backups/B410-feed-across-accepted-loss.md) | After an accepted loss, a resumed feed kept rows that the world had given up |
| [B601](backups/B601-first-message-doubled.md) | After `restore --all`, a first message was lost or ran twice |
| [B602](backups/B602-older-life-taken-for-latest.md) | After clocks were ahead, an older world of a name was taken for the latest |
| [B603](backups/B603-closed-mark-not-sent-again.md) | An archive that was filled again lacked the mark of a closed world |
| [B604](backups/B604-closed-name-taken-over-open.md) | A restore that took over a closed world's name was open |
| [B605](backups/B605-dragged-back-without-bound.md) | `restore --all` took a world back to when a message of its had ended as unknown |
| [B606](backups/B606-half-made-life-restored.md) | A joint restore that was cut short, cleared away and run again doubled a message |
| [B607](backups/B607-joint-restore-settles-for-less.md) | `restore --with` settled for an archive that ended before the time asked for |
| [B608](backups/B608-with-ignores-data.md) | `restore --with` ignored `--data` |
| [B609](backups/B609-together-only-once.md) | Worlds could be restored together only once |
| [B610](backups/B610-printed-time-is-too-early.md) | A restore to the time that was printed for a write left that write out |
| [B611](backups/B611-harmless-folder-stops-restore.md) | One harmless folder in the archive stopped `restore --all` |
| [B612](backups/B612-idle-or-younger-world-fails.md) | `restore --all --at TIME` failed if any world was idle, or was younger |
| [B613](backups/B613-feed-resumes-with-no-reset.md) | The change feed resumed across an accepted loss with no reset |
| [B614](backups/B614-sql-reset-dropped.md) | `changes --sql` run again lost its reset |
| [B615](backups/B615-replay-ignores-outbox.md) | `replay --expect-same` passed a module that sent other messages |
| [B616](backups/B616-position-between-outcomes.md) | A position between two outcomes could not be read or restored |
| [B617](backups/B617-from-skips-rest-of-input.md) | `bisect --from` skipped the rest of a tick |
| [B618](backups/B618-sure-across-a-rename.md) | Across a rename, `bisect` and `history` were sure of a wrong answer |
| [B619](backups/B619-templates-and-matches-lost.md) | After `restore --all`, templates made no matches, and old matches never expired |
| [B620](backups/B620-age-on-a-clock-that-is-ahead.md) | While a world's time was ahead, `--at '5s ago'` went back by the whole error |
| [B621](backups/B621-opened-world-comes-back-closed.md) | A world that was opened during an outage of the archive came back closed |
| [B622](backups/B622-paused-comes-back-running.md) | A paused world came back from a restore running |
| [B623](backups/B623-recover-is-silent.md) | `recover` does not say that it gives up a whole world, or opens a closed one |
| [B716](backups/B716-open-quote.md) | An open quote in CSV swallowed the next rows, and `--replace` deleted them |
| [B1103](backups/B1103-no-archive-after-unproven-snapshot.md) | A world archived nothing, if its voters had died during a snapshot of the directory |
| [B1201](backups/B1201-dev-writes-to-live-archive.md) | `reprise dev` wrote into the live archive, and `restore --all` brought back the developer's world |
| [B1203](backups/B1203-spreadsheet-rounds-ids.md) | An export that a spreadsheet had saved overwrote long ids |
| [B1204](backups/B1204-missing-column.md) | A file without an optional column erased it in every row |
| [B1206](backups/B1206-formula-in-a-name.md) | A player's name ran as a formula in an exported CSV |
| [B1209](backups/B1209-sumi.md) | A player named Sumi made a plain export impossible to import |
| [B1210](backups/B1210-point-for-thousands.md) | In a file with tabs, `1.250` beside `0,5` was imported as 1.25 |
| [B1212](backups/B1212-row-of-nulls.md) | A row of nulls was lost when a plain export was imported |
| [B1301](backups/B1301-spoiled-listing-ends-log.md) | `restore` took a spoiled listing for the end of the log |
| [B1302](backups/B1302-sleeper-not-sent-again.md) | When the archive lost its files, sleeping worlds were not sent again |
| [B1303](backups/B1303-poison-among-outcomes.md) | A world whose poison was the second of several outcomes could not be rewound |
| [B1305](backups/B1305-cancel-too-late.md) | `rewind --cancel` succeeded after the old world was gone |
| [B1306](backups/B1306-spare-loses-own-messages.md) | A world that was restored from a rewind's spare never ran its messages to itself |
| [B1307](backups/B1307-rewind-cut-at-the-end.md) | A rewind that was cut short as the new world opened could not be finished |
| [B1308](backups/B1308-rewound-match-is-no-match.md) | A rewound match was no match, and a rewound template no template |
| [B1313](backups/B1313-thin-link-never-catches-up.md) | On a thin link, the archive never caught up after an outage |
| [B1602](backups/B1602-traded-unique-values.md) | An import was refused if two rows traded the values of a unique column |
| [B1902](backups/B1902-changed-key-column.md) | After a release changed a key's column, an older export brought deleted rows back |
| [B1908](backups/B1908-export-beside-a-rename.md) | A CSV export beside a rename had an empty column |
| [B1915](backups/B1915-id-zero.md) | Each import added the row with id 0 again |
| [B1922](backups/B1922-part-said-to-be-omitted.md) | Each part of an import was said to have run under an earlier module |
| [B1923](backups/B1923-added-line-overwrites.md) | A line that was added to an export overwrote a player's new row |
| [B2003](backups/B2003-restored-secret-does-not-open.md) | After a restore to before a rotation, waiting calls ended with no attempt |
| [B2005](backups/B2005-renamed-world-loses-own-messages.md) | `restore --as` gave up the world's messages to itself |
| [B2006](backups/B2006-retried-publish-after-restore.md) | After a restore, the retry of a failed publish got 200 |
| [B2008](backups/B2008-publish-empties-half-restored-world.md) | A publish emptied a half-restored world, and `restore --all` then called it live |
| [B2009](backups/B2009-cluster-lost-during-rewind.md) | If the cluster was lost during a rewind, `restore --all` left the world out and exited with 0 |
| [B2010](backups/B2010-cancelled-rewinds-file.md) | A cancelled rewind's file later brought back an old state |
| [B2011](backups/B2011-rewind-again-too-soon.md) | A rewind that was run again at once failed with `unknown_world` |
| [B2013](backups/B2013-failed-statement-leaves-hole.md) | One failed statement left a lasting hole in a feed that was piped to `psql` |
| [B2014](backups/B2014-feed-keeps-renamed-table.md) | The feed never emptied a table that a publish had renamed |
| [B2015](backups/B2015-verify-passes-cut-log.md) | `verify` passes a folder whose log ends far short of its own snapshot |
| [B2016](backups/B2016-failed-deletion-takes-world-down.md) | A deletion that failed on a full archive took the world down |
| [B2017](backups/B2017-copy-carries-restore-mark.md) | A copy could carry the setting `reprise-restore`, and `restore --all` then failed |
| [B2021](backups/B2021-no-room-for-restore-mark.md) | A joint restore that was run again lost messages, if a world had 256 settings |
| [B2022](backups/B2022-old-export-after-a-restore.md) | After a restore, an old export brings back deleted rows if the table is empty |
| [B2023](backups/B2023-drill-skips-joint-step.md) | A drill passed where `restore --all` failed |
| [B2201](backups/B2201-feed-begun-again-keeps-lost-rows.md) | `changes --sql`, begun again after an accepted loss, kept the lost rows |
| [B2202](backups/B2202-empty-deletion-mark-vouches.md) | An empty mark of a deletion vouched for any time |
| [B2203](backups/B2203-old-archive-with-idle-partner.md) | Worlds in an archive of 495c5681 could not be restored together to a time, if one was idle |
| [B2204](backups/B2204-apostrophes-for-other-readers.md) | A plain CSV export gives other programs apostrophes |
| [B2205](backups/B2205-old-exports-lose-apostrophes.md) | Importing an older CSV export removed apostrophes from its text |
| [B2206](backups/B2206-postponed-row-overwritten.md) | An import's postponed row was overwritten by another |
| [B2208](backups/B2208-ended-match-expires-again.md) | An ended match that was restored by name was deleted again |
| [B2209](backups/B2209-folder-needs-archive.md) | `restore --data` failed if the archive in the environment was down |
| [KN-13](backups/KN-13-lone-restore-undoes-one-side.md) | A world that is restored alone loses or doubles what crossed after that point |
| [KN-15](backups/KN-15-last-files-lost-unnoticed.md) | A drill could not notice that the archive's last files were lost |
| [KN-19](backups/KN-19-totals-without-a-label.md) | A row of totals was imported if it had no label |
| [KN-54](backups/KN-54-piecemeal-from-another-world.md) | `import --piecemeal` of another world's export stopped after its first part |
| [N17b](backups/N17b-snapshot-hides-one-that-broke-meanwhile.md) | A new snapshot could hide that the one before it had just lost its pieces |
| [B2801](backups/B2801-undone-world-returns.md) | `restore --all` brought back a world that an earlier restore had undone |
| [B2802](backups/B2802-ended-match-loses-its-message.md) | `restore --all` lost the last messages of a match that had just ended |
| [B2803](backups/B2803-restore-lifts-quotas.md) | A restore dropped a quota that came from a token or a template |
| [B2805](backups/B2805-feed-keeps-undone-table.md) | A feed that was begun again kept the rows of a table that a restore had undone |
| [B2806](backups/B2806-feed-withholds-last-changes.md) | A feed whose table had been dropped stored neither its last changes nor the reset |
| [B2807](backups/B2807-cut-restore-cannot-finish.md) | A `restore --all` that was cut short while it removed its marks failed at every later run |
| [B3004](backups/B3004-label-keeps-its-mark.md) | An export's `'Total` was stored with its apostrophe |
| [B3201](backups/B3201-live-world-left-behind.md) | `restore --all` left out a world that was whole |
| [B3202](backups/B3202-undone-world-still-returns.md) | An undone world still came back, in three ways |
| [B3203](backups/B3203-ended-match-with-a-reused-key.md) | The last message of a match that had just ended was lost if its key was used again |
| [B3204](backups/B3204-closed-restore-has-no-ancestors.md) | An old export revived deleted rows in a world that had been restored closed, or beside its original |
| [B3205](backups/B3205-return-to-an-old-life.md) | Going back to the end of an old life doubled a message |
| [B3206](backups/B3206-waiting-message-runs-again.md) | A message that was waiting at a restore's point ran again in another world |
| [B3207](backups/B3207-restore-of-all-undoes-one-side.md) | `restore --all` doubled a message that a live world kept |
| [B3208](backups/B3208-lifted-quota-returns.md) | A restore to an earlier time brought back a quota that the owner had since lifted |
| [B3209](backups/B3209-lossless-restore-is-refused.md) | A restore that lost nothing was refused for a match that had come and gone since its point |
| [B5301](backups/B5301-field-given-twice.md) | A JSON object that named a field twice kept the last value |
| [KN-14](backups/KN-14-archive-lags-and-may-have-a-gap.md) | The archive is a few seconds behind, and has a gap after a very long outage |
| [B3401](backups/B3401-second-run-revives-a-match.md) | `restore --all --at`, run again, revived a match that had paid out since |
| [B3402](backups/B3402-lasting-worlds-left-behind.md) | After one world was restored first, `restore --all` left out every world that was tied to it |
| [B3403](backups/B3403-passing-world-lives-on.md) | A world that had come and gone was excused although it lived on |
| [B3404](backups/B3404-second-step-by-name.md) | A restore in two steps doubled a message if the second named its world |
| [B3405](backups/B3405-restored-sender-forgets.md) | `restore --all` lost a message whose sender had been restored while its receiver's archive lagged |
| [B3406](backups/B3406-played-world-left-behind.md) | `restore --all` left out a world that had been played on |
| [B3407](backups/B3407-exponents-lose-digits.md) | Floats with an exponent came back from a spreadsheet with three digits |
| | [`recover` said that nothing had crossed, when it had not looked](backups/recover-listed-no-crossings.md) |
| [B3702](backups/B3702-drained-node-drops-its-backlog.md) | A drained node that restarts deletes the log that it kept for the archive |
| [B3708, B3703](backups/B3708-replicas-have-the-gap.md) | A deletion and a feed do not wait for the log that only replicas have kept |
| [DOUBT-1](backups/DOUBT-1-emptied-archive-goes-unnoticed.md) | A sleeping world was not sent again to an archive that had been emptied |
| [B3801](backups/B3801-copy-hides-a-departure.md) | A closed copy hides where a world was restored from |
| [B3802](backups/B3802-copy-takes-the-hub-back.md) | A closed copy of an ended world makes `restore --all` drop its peer's writes |
| [B3803](backups/B3803-copied-sender-is-not-compared.md) | A deleted world's last messages are lost if it was once copied |
| [B3804](backups/B3804-restored-sender-still-forgets.md) | B3405 remains for every restore but a single `--all` |
| [B3805](backups/B3805-second-run-pays-a-service-again.md) | B3401 remains for a match that pays through a web service |
| [B3806](backups/B3806-second-step-loses-a-coin.md) | The second step of a restore loses a message without `--accept-loss` |
| [B3807](backups/B3807-undone-world-returns-after-a-rename.md) | An undone world returns if its peer has been renamed |
| [B3808](backups/B3808-copy-counts-as-an-heir.md) | A closed copy of a passing world gets its peer's restore refused |
| [B3810](backups/B3810-first-step-is-forgotten.md) | The second step of a restore forgets a world of the first that has been deleted |
| [B1117](backups/B1117-fence-denies-a-live-world.md) | A node that had just started told a fence that its world did not exist |
| [B1118](backups/B1118-page-refused-for-good-too-soon.md) | A page of history was refused for good while the node's peers were out of reach |
| [B4004](backups/B4004-three-decimals-become-thousands.md) | An export that a German spreadsheet had saved multiplied some floats by a thousand |
| [B4005](backups/B4005-dates-in-words-are-converted.md) | A spreadsheet rewrote text that names a weekday as a date |
| [B4011](backups/B4011-slowly-emptied-archive.md) | An archive that is emptied slowly is not sent a sleeping world again |
| [B4012](backups/B4012-failed-formulas.md) | Some failed formulas were imported as text |
| [B4013](backups/B4013-workbook-rounds-integers.md) | An export that was kept as a workbook came back with its times and long ids rounded |
| [B4014](backups/B4014-text-loses-its-carriage-returns.md) | A spreadsheet changes text with a carriage return, a NUL or over 64 KiB, and the import stores that |
| [B4102](backups/B4102-loss-accepted-in-an-outage.md) | A loss that is accepted while the archive is away leaves a gap |
| [B4103](backups/B4103-restore-crashes.md) | `reprise restore` now and then died of a segmentation fault |
| [B4108](backups/B4108-old-archive-has-no-terms.md) | A template from an archive of revision 6 comes back as no template |
| [B4109](backups/B4109-quiet-feed-cannot-resume.md) | A feed of a quiet table cannot resume past the retention |
| [B4110](backups/B4110-replaced-copy-drops-its-spool.md) | A copy that was replaced while its node was down dropped its spool |
| [B4407](backups/B4407-round-id-is-not-marked.md) | One long id in a hundred was left unmarked, and the saved export was refused |
| [B4201](backups/B4201-second-try-is-taken-back.md) | A second try at a later time was taken back to the first try's time |
| [B4202](backups/B4202-older-receiver-is-not-followed.md) | A waiting message was lost if its receiver had been restored first, and lost again |
| [B4203](backups/B4203-renamed-world-returns.md) | A lost world that was restored under a new name came back beside its successor |
| [B4204](backups/B4204-folder-leaves-no-ancestor.md) | A world that was restored from a data folder had no ancestor |
| [B4205](backups/B4205-damaged-old-life-stops-a-second-run.md) | A damaged earlier life of an unrelated world stopped a second run of `restore --all` |
| [B4206](backups/B4206-undone-world-returns-after-a-copy.md) | An undone world returns if its only peer lives on only as a copy |
| | [A time that had passed a drill was refused after the cluster was lost](backups/heartbeat-withdraws-its-word.md) |
| [B4601](backups/B4601-removed-copies-keep-their-memory.md) | While the archive is away, copies that have been moved keep sleeping worlds from waking |
| [B4403](backups/B4403-german-short-forms-are-converted.md) | A German spreadsheet still converted `5. Mrz 2027` |
| [B5001](backups/B5001-lagging-world-called-unopened.md) | A restore left out a world whose archive lacked its module, and exited 0 |
| [B4903](backups/B4903-successor-that-is-not-live.md) | A restore misses a successor that is not live just then |
| [B4904](backups/B4904-time-before-an-accepted-loss.md) | `restore --all --at` fails for a time before an accepted loss |
| [B4906](backups/B4906-restore-is-cut-before-the-terms.md) | A lone restore that is cut as its world opens leaves a template or a match without its terms |
| [B4907](backups/B4907-position-after-two-restores.md) | A position goes down after restores in quick succession and a lost cluster |
| [B4908](backups/B4908-more-sleepers-than-fit.md) | `restore --all` cannot bring back a cluster that held more sleeping worlds than fit in its memory |
| [B4911](backups/B4911-drill-beside-play.md) | A drill of every world fails on a sound archive if it takes over 30 s beside play |
| [B4912](backups/B4912-lost-just-after-a-rewind.md) | If the cluster was lost just after a rewind, `restore --all` left the world out and exited with 0 |
| [B4914](backups/B4914-all-brings-back-a-passing-world.md) | `restore --all --at` in the same cluster brings back a world beside a peer that has undone their trade |
| [B4916](backups/B4916-time-within-a-rewind.md) | `restore --all --at` for a time within a rewind gave the spare in place of the world |
| [B4901](backups/B4901-joint-restore-ignores-forebears.md) | `restore --with` brought a world back beside a peer that had undone their trade |
| [B4902](backups/B4902-silent-world-hides-a-successor.md) | A restore passed if the world that it would contradict did not answer |
| [B4905](backups/B4905-undated-deletion.md) | `restore --all --at` left out a world that was deleted after the time, at revision 6 |
| [B4909](backups/B4909-joint-restore-undoes-final-receipts.md) | A joint restore took a sender back to before it read its peer's final receipts |
| [B4910](backups/B4910-final-receipts-hide-a-dependence.md) | A message that bounced hid all that its sender had heard from the receiver |
| [B4913](backups/B4913-tenant-cannot-restore-a-trader.md) | A tenant could not restore a world that had ever exchanged a message |
| [B4915](backups/B4915-bounce-hides-a-trade.md) | One bounced message hid a whole trade from `restore --all --at` |
| [B5102](backups/B5102-bare-world-fails-later-restores.md) | A lost cluster's world that never had a module failed every later restore to a time |
| [B5104](backups/B5104-bare-world-fails-a-recent-drill.md) | A world that has never had a module failed a drill to a recent time |
| [B5201](backups/B5201-restart-destroys-a-withdrawn-copys-debt.md) | Restarting a drained node destroyed the log that it owed the archive |
| [B5202](backups/B5202-recovery-ignores-a-withdrawn-copy.md) | `recover --accept-loss` ignored a drained copy that had the only log |
| [B5203](backups/B5203-withdrawn-copy-gives-up-its-debt.md) | A drained copy gave up its unsent log when free disk fell under 2 GiB |
| [B5401](backups/B5401-old-gap-fails-a-restore.md) | An old gap in a world's archive refused its restore to the end |
| [B5402](backups/B5402-accepted-loss-is-asked-again.md) | A loss that was accepted and played on was asked for again |
| [B5403](backups/B5403-with-misses-an-undone-trade.md) | `--with` misses an undone trade if either world had been restored before |
| [B5404](backups/B5404-with-an-earlier-life.md) | `--with` and an earlier `--life` lost one coin and doubled another |
| [B5405](backups/B5405-vouched-once-is-called-unopened.md) | A world that is first published after its voters have lost the archive is called unopened |
| [B5406](backups/B5406-undone-world-returns-at-six.md) | At revision 6, a world that `--all --at` undid comes back with the next `--all` |
| [B5601](backups/B5601-stub-of-a-deleted-world.md) | The stub of a restore that was cut short fails later restores to a time, once that name is deleted |
| [B5602](backups/B5602-left-out-world-returns.md) | `restore --all` brought back a world that an earlier restore to a time had left out |
| [B6301](backups/B6301-untouched-export-is-refused.md) | An untouched export was refused, or changed a value |
| [B6501](backups/B6501-replace-all-amid-new-matches.md) | `restore --all --replace` often failed while matches were being made |
| [B6502](backups/B6502-advice-denies-a-remedy.md) | A refusal says that some worlds would not agree, although they do |
| [B6503](backups/B6503-match-restored-twice.md) | A match stops being one if `restore --replace --life` is run again |
| [B7001](backups/B7001-position-after-an-older-archive.md) | A position went down after a restore from an archive of the last release |
| [B8301](backups/B8301-early-time-deletes-every-world.md) | `restore --all --replace` with too early a time deletes every live world |
| [B8302](backups/B8302-replacement-does-not-fit.md) | `restore --replace` deletes a world whose successor does not fit |
| [B8303](backups/B8303-feed-follows-a-dead-life.md) | A feed that was begun again just after a restore followed the replaced life for ever |
| [B8304](backups/B8304-second-step-forgets-the-time.md) | The second step of a restore to a time brings its worlds back at their latest state |
| [B8305](backups/B8305-damaged-directory-blocks-all.md) | One damaged file of the directory keeps every sound world from being restored |
| [B8306](backups/B8306-earlier-era-undoes-messages.md) | `restore --life` of the life from before an accepted loss loses and doubles later messages |
| [B8307](backups/B8307-closed-world-is-opened.md) | `restore --all --replace` opens a closed world |
| [B8308](backups/B8308-restore-settles-before-a-gap.md) | A restore to a time whose log file was lost gave an earlier state |
| [B8309](backups/B8309-excepted-world-is-given-up.md) | One failed read gives an excepted world up |
| [B8310](backups/B8310-pruned-directory-is-guessed.md) | `restore --all` to a time that the directory's archive no longer has leaves out that time's matches |
| [B8311](backups/B8311-copy-takes-a-pending-place.md) | A copy takes the place of a world whose name is pending |
| [B8312](backups/B8312-bare-world-loses-its-settings.md) | A world with no module is restored without its settings, secrets and senders |
| [B8313](backups/B8313-recover-denies-the-directorys-archive.md) | `recover` said that the archive had nothing of the directory |
| [B8314](backups/B8314-time-within-an-accepted-loss.md) | A restore to a time that an accepted loss had given up gave the state from before it |
| [B8315](backups/B8315-deleted-folder-blocks-restores.md) | Once an ended life's folder is deleted, a restore of that world with a peer takes `--accept-loss` |
| [B8316](backups/B8316-failed-outcomes-bar-every-restore.md) | A world whose failed outcomes came to over 32 MiB could not be restored |
| [B8317](backups/B8317-lost-settings-open-a-world.md) | A restore opened a closed world whose latest settings file was lost |
| [B8318](backups/B8318-verify-passes-damaged-unsent-log.md) | `verify` passed a folder whose unsent log was damaged |
| [B8319](backups/B8319-early-time-hides-the-lost-cluster.md) | One `restore --all` with too early a time hides the lost cluster from the next |
| [B8320](backups/B8320-two-runs-open-half-a-state.md) | Two runs of one restore could open a world without its failed timers and its keys |
| [B8709](backups/B8709-old-release-leaves-a-file-unsent.md) | Going back to f116f0ee during an outage of the archive left a gap for a while |
| [B9107](backups/B9107-cell-spills-into-the-mark.md) | A cell that spilled under `@marked` lost its end |
| [B9201](backups/B9201-token-deletes-what-it-cannot-fill.md) | A token's `restore --replace` deletes a world that its grant cannot fill |
| [B9202](backups/B9202-lost-log-hides-a-peer.md) | One lost log file let a restore undo a payment that the receiver kept |
| [B9302](backups/B9302-time-in-the-future.md) | Given a time in the future, `export --at` gave the present rows |
| [B9402](backups/B9402-staging-matches-send.md) | The matches of a template in a staging cluster call live services |
| [B9403](backups/B9403-token-unmakes-a-match.md) | A token's restore turns a match or a template into an ordinary world |
| [B9407](backups/B9407-freed-name-loses-its-quota.md) | A tenant sheds the owner's quota by deleting its pending name |
| [B9408](backups/B9408-order-during-a-restore.md) | A secret that was set during a restore was acknowledged, and then lost |
| [B9409](backups/B9409-release-during-a-restore.md) | `outbox release` during a restore made the world take itself for a match |
| [B9604](backups/B9604-restore-drops-read-copies.md) | `restore --replace` drops a world's read copies, and does not say so |
| [B9701](backups/B9701-full-world-is-not-restored.md) | A full world under the nodes' default quota cannot be restored |
| [B9703](backups/B9703-lost-restore-opens-a-world.md) | `recover` opened a closed world, if the lost part of the directory had also restored it |
| [B9704](backups/B9704-lost-restore-takes-positions-back.md) | A name's position goes down when an accepted loss of the directory undoes restores |
| [B9705](backups/B9705-restore-takes-the-time-back.md) | A restore to before a step of the clocks takes the world's time back |
| [B9706](backups/B9706-replaced-life-is-not-marked.md) | Once the directory had accepted a loss, no replaced life was ever marked as deleted |
| [B9707](backups/B9707-loss-takes-the-time-back.md) | While a world's time is ahead, an accepted loss takes it back, and restores then refuse the world |
| [B9708](backups/B9708-age-on-slow-clocks-keeps-the-damage.md) | While the nodes' clocks were slow, a restore to an age kept the damage that it was to undo |
| [B9709](backups/B9709-directory-ahead-drops-new-worlds.md) | After clocks were ahead, `restore --all --at` deletes the worlds that have been made since |
| [B9710](backups/B9710-directorys-era-cannot-be-chosen.md) | If the directory accepts a loss while its time is ahead, no world can be restored under its name after the cluster's loss |
| [B9961](backups/B9961-open-reaches-an-excepted-world.md) | `restore --all --open --except` opens the excepted world too |
| [B9962](backups/B9962-bare-world-loses-its-secret.md) | A world with no module loses its secret when it is restored onto older nodes |
| [B9963](backups/B9963-ended-match-bars-a-tenant.md) | A tenant cannot take its worlds back to a time whose match has ended |
| [B9964](backups/B9964-sleeper-is-replaced-without-room.md) | A sleeping world is replaced although its successor has no room |
| [B9965](backups/B9965-namesakes-time-fires-timers.md) | A restore takes up the time of an unrelated world that had the name |
| [B9966](backups/B9966-directory-knows-it-is-closed.md) | A world comes back open although the archived directory has its closing |
| [K8-2](backups/K8-2-read-error-drops-unsent-log.md) | One failed read deleted a file of unsent log |
| [K8-23](backups/K8-23-fence-outlasts-ctrl-c.md) | A world stays fenced for 30 s after `restore --replace` is interrupted |
| [K8-31](backups/K8-31-histories-blamed-on-the-checker.md) | Two faults in random histories of restores were blamed on the checker, without proof |
| [K8-4](backups/K8-4-another-cluster-expires-a-pending-match.md) | A cluster expires a match's archive that another cluster has left pending |
| [B9967](backups/B9967-damage-in-a-lost-era-bars-the-present.md) | Damage in a given-up era barred every later time |
| [B9968](backups/B9968-empty-namesake-bars-the-past.md) | A new world with no module barred the past of its deleted namesake |
| [B9991](backups/B9991-closing-amid-a-replacement.md) | A closing just before the record of `--replace` is lost |
| [B9992](backups/B9992-unweighed-sleeper-keeps-the-room.md) | Small sleeping worlds hide the want of room from a replacement |
| [B9993](backups/B9993-sleepers-bar-a-replacement.md) | Many sleeping worlds bar the replacement of one that has run away |
| [B9994](backups/B9994-read-copys-node-becomes-a-voter.md) | `restore --replace` loses a read copy whose node may vote |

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
| [B301](fleet/B301-sleepers-escape-the-cap.md) | Sleeping worlds escaped the cap |
| [B308](fleet/B308-sleeper-refuses-local-reads.md) | A sleeping copy refuses the local reads that it owes while its world waits |
| [B314](fleet/B314-resumed-reader-stays-empty.md) | A reader of every world stays empty after a drain and a resume |
| [B316](fleet/B316-idle-world-stays-awake.md) | An idle world sleeps after fifteen minutes, and not five |
| [B318](fleet/B318-running-node-declared-lost.md) | `node lost` barred a node that was running |
| [B319](fleet/B319-zone-with-a-whole-world.md) | `node lost --zone` went ahead when the zone had every copy of a world |
| [B1001](fleet/B1001-sleepers-wake-together.md) | A restart, a new disk or a call to each sleeping world loaded them all at once |
| [B1005](fleet/B1005-repair-overfills-a-node.md) | Repair gave a dead node's copies to its zone's other node, far past that node's memory |
| [B1006](fleet/B1006-no-addresses-left.md) | A node ran out of addresses at 16,129 worlds that were awake |
| [B1304](fleet/B1304-update-takes-two-pods.md) | On Kubernetes, an update took a second pod while one was down |
| [B1405](fleet/B1405-blocked-log-ignores-sigterm.md) | A node whose log reader had stalled ignored SIGTERM |
| [B1406](fleet/B1406-restart-fails-passed-calls.md) | A rolling restart ended calls as unknown, at a node that never stopped |
| [B1407](fleet/B1407-new-copy-redirects.md) | A node that was given a copy redirected the world's calls until it had caught up |
| [B1408](fleet/B1408-passed-on-without-the-path.md) | A node passed requests on without the path or the host of the voter's URL |
| [B1411](fleet/B1411-stop-cuts-an-answer.md) | A node that was told to stop cut off an answer that it was sending |
| [B1412](fleet/B1412-replaced-binary.md) | A node that had to start itself again exited, if a new binary had been installed |
| [B1804](fleet/B1804-reader-votes.md) | A node that runs with `--reader` votes, if its name was once a voter's |
| [B2402](fleet/B2402-senders-keep-their-receiver-out.md) | Worlds that sent to a sleeping hub kept it from ever waking |
| [B2403](fleet/B2403-waking-takes-the-last-memory.md) | Visitors who tried again took all three nodes a little past their memory |
| [KN-9](fleet/KN-9-last-voter-beside-a-drained-node.md) | A world with one voter left stayed down beside a drained node |
| | [A sleeping world kept an old revision, or its cap](fleet/sleeping-world-keeps-its-revision-or-cap.md) |
| [B2601](fleet/B2601-ready-before-third-seats.md) | A lost node's replacement is ready while the worlds that were made meanwhile have two seats |
| [B1001b](fleet/B1001b-waiting-copy-keeps-its-log.md) | A copy that waited for memory kept its whole log |
| [B2701](fleet/B2701-first-publish-is-redirected.md) | A first publish over HTTP made its world, and was then answered 307 |
| [B3002](fleet/B3002-running-copies-stay-unloaded.md) | After a restart, copies that had been running were never loaded |
| [B3005](fleet/B3005-idle-worlds-keep-touched-memory.md) | A world was capped for memory that idle worlds could have given back |
| [B3006](fleet/B3006-confined-reader-ignores-its-flag.md) | `cluster reader --every-world` did nothing for a reader that was listed already |
| [KN-5](fleet/KN-5-long-gap-after-a-zones-loss.md) | After a zone's power cut, some calls waited for 36 s |
| [KN-18](fleet/KN-18-flip-in-the-directory.md) | A node could read a flipped bit in a quiet directory for five minutes |
| [KN-33](fleet/KN-33-memory-beyond-the-caps.md) | Declared memory, heavy calls, imports and joint restores were beyond the caps |
| [KN-46](fleet/KN-46-dead-node-holds-the-revision.md) | One dead node holds the revision back |
| [SPREAD-1](fleet/SPREAD-1-leads-stay-put-on-a-busy-machine.md) | Primaries were never evened out while every node was short of processor time |
| [STALL-1](fleet/STALL-1-dispute-as-a-seat-goes.md) | The directory's two voters differed, and the third node did not settle it |
| [STALL-2](fleet/STALL-2-joiner-finds-no-primary.md) | A new node never caught up with the directory |
| [STALL-3](fleet/STALL-3-players-are-not-gathered.md) | A primary that had been slow did not gather its players for over 20 s |
| [B3501](fleet/B3501-moved-founder-gets-a-new-disk.md) | A founder that had once moved did not rejoin with a new disk |
| [B3502](fleet/B3502-status-keeps-a-sleeping-match.md) | Asking for a sleeping match's status kept it from expiring |
| [B3809](fleet/B3809-two-moved-founders-stay-apart.md) | Two founders that have moved and had new disks never link |
| [B1114](fleet/B1114-drain-waits-for-a-stalled-disk.md) | A drain never ends beside a voter that has rebooted onto a stalled disk |
| [B3901](fleet/B3901-world-sleeps-under-a-query.md) | A world fell asleep under a long query, which was then never answered |
| [B3902](fleet/B3902-sleeper-refuses-its-first-local-read.md) | A sleeping copy still refused the local read that woke it, while its world waited |
| [B4101](fleet/B4101-outage-keeps-a-world-asleep.md) | While the archive was away, idle worlds kept their memory, and a sleeping one could not wake |
| [PORT-1](fleet/PORT-1-no-build-for-other-systems.md) | The node did not compile for macOS or Windows |
| [B4702](fleet/B4702-drain-fails-requests.md) | A drain still fails a few requests at the drained node |
| [B5701](fleet/B5701-status-gives-a-deleted-namesakes-nonce.md) | A node that had been away gave the nonce of a deleted namesake |
| [B6601](fleet/B6601-zones-wait-for-a-new-controller.md) | Each new fleet controller leaves worlds in two zones for two more minutes |
| [B8601](fleet/B8601-moves-that-cannot-end-stop-repair.md) | A drain just after a machine's death stopped repair, and itself, for good |
| [B8602](fleet/B8602-rollout-beside-sleepers.md) | A rollout cannot finish on nodes that have more sleeping worlds than fit in memory |
| [B8603](fleet/B8603-sleepers-bar-matches.md) | Sleeping worlds count as memory in use, so nearly empty nodes refuse every new match |
| [B9874](fleet/B9874-changing-controller-never-balances.md) | A fleet whose directory keeps changing its primary never evens out its load |
| [Gathering](fleet/gathering-pauses-after-progress.md) | A small world's players were gathered with a pause of 10 s after each two |
| [B8604](fleet/B8604-zones-trusts-a-successor.md) | `reprise node zones` allowed a restart that stopped worlds, if a dead node's address had a new owner |
| [B8905](fleet/B8905-zones-blames-every-world.md) | `reprise node zones` named hundreds of worlds when one copy was catching up, and overlooked the directory's moves |
| [B9001](fleet/B9001-failed-timers-are-not-counted.md) | Failed timers counted towards no cap |
| [B9002](fleet/B9002-log-lines-are-not-counted.md) | Modules' log lines counted towards no cap, and took up to 8 MiB in every world |
| [B9003](fleet/B9003-constants-are-not-counted.md) | A module's constants were copied for every world and never counted |
| [B9005](fleet/B9005-idle-connections-shut-the-door.md) | Idle HTTP connections kept out every WebSocket, administrator and probe |
| [WARN-30](fleet/WARN-30-ready-without-loading-a-sleeper.md) | A node might be ready with a binary that could load no sleeping world |
| | [Sleeping worlds can keep a dead machine's seat for over 20 s](fleet/sleepers-keep-a-dead-seat.md) |
| [B9951](fleet/B9951-failed-timers-keep-worlds-asleep.md) | One world's failed timers kept every other world of its node asleep |
| [B9952](fleet/B9952-idle-connections-bar-forwarding.md) | Idle connections kept a node from passing requests on |

## Messages and calls

- "Not known yet" is never "no". Decide in the world's own log, or from a state that is known to be current.

| Id | What happened |
|---|---|
| [B101](messages/B101-live-publish-refused.md) | A publish that went live was answered 409 |
| [B102](messages/B102-late-publish-retry.md) | After ten minutes, the retry of a publish that went live got 409 |
| [B402](messages/B402-accepted-sender-refused.md) | After a restart, a world refused a sender that it accepts |
| [B403](messages/B403-delete-drops-a-message.md) | A plain deletion dropped a confirmed message |
| [B404](messages/B404-delete-during-a-replay.md) | Just after a restart, a plain deletion dropped a whole outbox |
| [B407](messages/B407-no-such-world.md) | A message to a running world was refused with "there is no world" |
| [B409](messages/B409-sent-call-refused.md) | A call that a service had taken ended as `Refused` |
| [B412](messages/B412-fork-spoils-messages.md) | Releasing a fork's outbox destroyed the live world's messages |
| [B1309](messages/B1309-post-without-a-length.md) | A POST with no body had no `Content-Length` |
| [B1310](messages/B1310-held-call-tried-once.md) | A call that had waited in the outbox got one attempt |
| [B1311](messages/B1311-retry-after-a-date.md) | A `Retry-After` that was a date was ignored |
| [B1410](messages/B1410-silent-service-holds-all.md) | Calls to a silent service held up every call of the node |
| [B2001](messages/B2001-replay-calls-again.md) | A restarted world made settled HTTP calls again |
| [B2002](messages/B2002-replay-uses-an-old-secret.md) | After a restart, a waiting call left with a replaced secret |
| [B2007](messages/B2007-key-runs-twice-under-a-new-token.md) | After a restore or a rotation, a backend's key runs twice |
| [B2018](messages/B2018-calls-behind-failures.md) | 256 failing calls stopped every later call to their host |
| [B2020](messages/B2020-large-answers.md) | A 503 with a large page was not tried again, and a 200 with many headers was |
| [KN-8](messages/KN-8-unknown-after-a-deletion.md) | Messages that never ran ended as `Unknown` when their receiver was deleted |
| [KN-17](messages/KN-17-failed-timers-discarded.md) | Failed timers are discarded when their room is full |
| [KN-20](messages/KN-20-refused-import-runs.md) | A keyed import was refused, and an earlier attempt then ran |
| [WEAK-14](messages/WEAK-14-plain-keys-expire.md) | A retry with a plain key runs again once its receipt has gone |
| [B3101](messages/B3101-refusal-hides-a-receipt.md) | A refusal hid another token's receipt, and a key ran twice |
| [B3102](messages/B3102-older-token-has-no-heir.md) | A key runs twice if a token of an earlier release is issued again |
| [B3104](messages/B3104-backends-share-their-keys.md) | Two backends could not both use an order's UUIDv7 as their key |
| [B3105](messages/B3105-refusal-outlasts-the-publish.md) | A remembered refusal said that a reducer which existed did not |
| [KN-7](messages/KN-7-leap-ends-a-keys-day.md) | An administrator's plain key ran twice after the world's time stepped ahead |
| [KN-21](messages/KN-21-players-behind-a-cut-link.md) | A node that could not reach its primary was thought to leave its players present |
| [B1111](messages/B1111-expired-match-leaves-no-receipts.md) | A message to a match that had expired got `Unknown`, with no loss to explain it |
| [B1112](messages/B1112-hung-directory-holds-messages.md) | Messages to no world stay in the outbox, if the directory's executor hangs on a node |
| [B4301](messages/B4301-correction-lifts-a-refusal.md) | A corrected request lifted the refusal of the first, for a token that was issued again |
| [B4501](messages/B4501-new-token-reuses-a-key.md) | Under a reissued token, another call under a used key runs |
| [B4703](messages/B4703-leap-forgets-webhooks.md) | A step of the world's time made it forget its webhooks |
| [B4704](messages/B4704-sleep-silences-alarms.md) | Sleep silenced the alerts for failed timers, failed outcomes and a stalled outbox |
| [B5306](messages/B5306-old-webhooks-fill-the-quota.md) | The ids of webhooks that were weeks old filled a world's quota |
| [B9103](messages/B9103-import-ignores-its-nonce.md) | An import that is told to send `Reprise-Nonce` is refused again under the same key when it does |
| [B9106](messages/B9106-folded-header-loses-the-answer.md) | A service's 200 with a folded header is taken for a broken connection, so the call is repeated and ends as `Unknown` |

## Matches

- A match ends only when it owes nothing, and no copy has been used for the whole time.

| Id | What happened |
|---|---|
| [B302](matches/B302-expires-while-read.md) | A match was deleted while it was read at a replica |
| [B303](matches/B303-expires-while-written.md) | A match was deleted while messages wrote to it |
| [B304](matches/B304-expires-before-disconnect.md) | A match expired before its last `disconnect` |
| [B306](matches/B306-template-player-stays.md) | A player who was in the template stayed in the match for good |
| [B307](matches/B307-announced-match-refuses.md) | An announced match refused its first calls as still being filled |
| [B309](matches/B309-expiry-without-an-archive.md) | While the archive was down, a player could neither enter their match nor make another |
| [B310](matches/B310-short-freeze.md) | A freeze that was shorter than a match's time did not start the count again |
| [B311](matches/B311-never-filled.md) | On eight nodes or more, some matches were never filled |
| [B315](matches/B315-shrunken-template.md) | A template that had once been too large was refused after it had shrunk |
| [B320](matches/B320-ended-match-announced.md) | A match that had just ended was announced |
| [B411](matches/B411-expires-with-a-failed-outcome.md) | A match expired with a failed outcome |
| [B1803](matches/B1803-match-keeps-a-lifted-quota.md) | A match stayed unfilled after its template's quota was lifted |
| [B1909](matches/B1909-call-runs-in-the-next-match.md) | A call that was made in one match runs in the next match of that key |
| [B2104](matches/B2104-answered-match-stays.md) | An empty match never expires if a hub answers its reports |
| [B2106](matches/B2106-never-ready.md) | While matches expired, no node was ever ready |
| [B321](matches/B321-match-over-its-quota.md) | A match that was over its quota got 504 for ever |
| [B2804](matches/B2804-restored-template-disowns-matches.md) | A restored template refused the keys of its living matches |
| [B3103](matches/B3103-match-expires-under-shipments.md) | A match expired while a hub's timers sent it coins |
| [B3106](matches/B3106-namesake-gives-an-old-match.md) | A new template handed out the match of an earlier one with its name |
| [B3107](matches/B3107-overdue-matches-pass-the-limit.md) | More matches can be in play than `--max-matches`, after an outage of the archive |
| [B3706](matches/B3706-overdue-match-stops-a-publish.md) | One overdue match stopped a publish to its template and all its matches |
| [B4105](matches/B4105-overdue-match-stops-an-import.md) | One overdue match stopped an import to a pattern |
| [B4404](matches/B4404-piecemeal-import-stops-at-an-overdue-match.md) | `import --piecemeal` of an export still stops at an overdue match |
| [B4405](matches/B4405-failover-brings-a-match-back.md) | A failover of an overdue match let players past `--max-matches` |
| [B4707](matches/B4707-match-begins-before-its-rows.md) | A match of a template whose time is ahead begins before its own rows |
| [B4701](matches/B4701-publish-empties-a-match.md) | A publish that reached a match before it was filled left it empty |
| [B4705](matches/B4705-publish-revives-a-match.md) | A publish to a pattern made lasting worlds of matches that expired meanwhile |
| [B4706](matches/B4706-new-world-has-old-rules.md) | The first requests to a new world or match were packed by the rules of the first revision |
| [B5103](matches/B5103-driver-cannot-read-an-overdue-match.md) | An administrator's prepared query was still throttled at an overdue match |
| [B5307](matches/B5307-refused-match-blocks-a-publish.md) | Each attempt to publish kept alive the unfilled match that stopped it |
| [B5305](matches/B5305-unfilled-match-stops-a-restore.md) | A match that was refused as too large fails `restore --all` |
| [B5801](matches/B5801-match-of-a-fork-sends.md) | A match that was made from a staging fork sent messages to live worlds |
| | [A match whose template is lent by a corrupt copy is refused as too large](matches/corrupt-template-is-called-too-large.md) |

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
| [B801](modules/B801-repeating-job.md) | A repeating job visited its whole table once, and then only its last slice |
| [B802](modules/B802-refused-write-is-free.md) | A refused write did not pay for the row that it met |
| [B803](modules/B803-migration-uses-tables.md) | A migration function could write to tables, and the writes vanished |
| [B804](modules/B804-renamed-column-is-emptied.md) | The plan renamed a column, and the upgrade emptied it |
| [B805](modules/B805-default-inside-a-column.md) | A `default` inside a struct or an option was ignored in silence |
| [B806](modules/B806-checked-column-is-dropped.md) | A column that a Rust migration only checked was dropped without `--destroy` |
| [B807](modules/B807-connect-panics-in-a-soak.md) | A staged publish went on although `connect` panicked at every request |
| [B808](modules/B808-counter-dropped-in-silence.md) | A release that lacked `auto` destroyed the counter, with an empty plan |
| [B809](modules/B809-migration-runs-again.md) | A migration that stayed in the source ran a second time |
| [B810](modules/B810-rejection-while-loading.md) | A script that threw in an `async` function as it loaded was published |
| [B811](modules/B811-last-index-of-a-negative-byte.md) | `Int8Array.lastIndexOf` never found a negative number |
| [B812](modules/B812-timer-taken-for-a-job.md) | An ordinary timer was taken for a job, and held up an upgrade |
| [B1701](modules/B1701-flip-outlives-rebuilds.md) | A flipped bit in a running module outlived each rebuild |
| [B1906](modules/B1906-sweep-of-a-range.md) | A job that swept an index's range paid the wrong players |
| [B1919](modules/B1919-return-that-finally-overrides.md) | Closures shared a variable after `finally` overrode a `return` |
| [B1920](modules/B1920-locale-options.md) | `toLocaleDateString` and `localeCompare` ignored their options |
| [B1921](modules/B1921-lenient-decoder.md) | `TextDecoder` took bytes that are not UTF-8 |
| [B1924](modules/B1924-index-named-after-due.md) | An index that was named after the due column was replaced in silence |
| [B2301](modules/B2301-sweep-overwrites-its-job.md) | A sweep overwrote what its reducer had written to a repeating job's row |
| [B2306](modules/B2306-period-moved.md) | Giving `every` to a new column ended every repeating timer, without `--destroy` |
| [B2307](modules/B2307-update-of-an-inserted-row.md) | `update` refused the row that `insert` had just returned |
| [B2903](modules/B2903-totals-of-a-repeating-job.md) | A rebuilt repeating job's totals go on from period to period |
| [B3001](modules/B3001-tick-waits-behind-its-neighbour.md) | A game's tick stopped for a whole burst, if a slower timer shared its table |
| [KN-16](modules/KN-16-part-of-a-value.md) | A migration that kept only part of a value needed no `--destroy` |
| [LESS-5](modules/LESS-5-timers-pass-each-other.md) | Any timer could pass a table that had over 1,024 due |
| [U12](modules/U12-upgrade-past-the-quota.md) | An upgrade that would pass the quota is refused |
| [B3606](modules/B3606-job-starves-an-upgrade.md) | A repeating job that was behind kept an upgrade of its table's key from switching |
| [B4006](modules/B4006-added-period-of-zero.md) | Adding an `every` column made each waiting timer fire a thousand times a second |
| [B4007](modules/B4007-disconnect-without-connect.md) | After an upgrade that adds both hooks, `disconnect` runs with no `connect` |
| [B4009](modules/B4009-early-typed-error-has-two-types.md) | A typed error that is named while its module loads reads as another enum's too |
| [RP1](modules/RP1-added-due-column.md) | Adding a `due` column emptied the table |
| [RP2](modules/RP2-timer-saves-its-row.md) | A repeating timer that saved its own row fired without end |
| [B8705](modules/B8705-zero-passes-through-a-function.md) | A zero became a timer's period if a migration function converted its table |
| [B8706](modules/B8706-failed-timer-keeps-its-zero.md) | A failed timer's zero became its period |
| [B8803](modules/B8803-tenth-of-a-budget-is-too-little.md) | A tick that stops while a tenth of its budget is left never commits, if it has grown its memory |
| [B9801](modules/B9801-upgrade-that-never-was.md) | `history` and `bisect` show the writes of an upgrade that was given up |
| [B9802](modules/B9802-dev-leaves-out-a-library.md) | `reprise dev` silently leaves out a library crate's tables and reducers |
| [B9803](modules/B9803-same-source-other-bytes.md) | The same source gives another module in another folder, so its upgrade reducer runs again |
| [B9804](modules/B9804-failed-timer-is-stranded.md) | Two harmless publishes leave a failed timer that can never be put back |
| [B9805](modules/B9805-cursor-of-another-table.md) | A job that a publish moves to another table takes its old cursor along |
| [B9806](modules/B9806-event-of-an-upgrade.md) | An event that an upgrade reducer emits reaches no one |
| [B9871](modules/B9871-moved-job-never-runs-again.md) | A repeating job that a publish moves to another table never runs again |
| [B9872](modules/B9872-cursor-passes-with-a-name.md) | A job took its cursor into a new table that had been given its table's name |
| [B9873](modules/B9873-publish-by-hash-is-passed-on-empty.md) | A publish that came by its hash was passed on without its module |
| [B9807](modules/B9807-shared-build-dir.md) | With Cargo's `build-dir` shared, a publish sends another checkout's module |
| [B9808](modules/B9808-slices-in-one-call.md) | A job that takes several slices in one call ends twice, and visits its last rows twice |
| [B9933](modules/B9933-slices-lose-a-jobs-writes.md) | A repeating job that took several slices in one call lost what its visits wrote to its row |
| [B9934](modules/B9934-sweep-by-hand-deletes-a-job.md) | A repeating job was deleted if another reducer took it to its end |
| [B9912](modules/B9912-second-job-loses-its-writes.md) | The second job that one call sweeps loses what its visits wrote to its row |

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
| [B509](queries/B509-ranking-under-a-rule.md) | Under a visibility rule, a ranking that was filtered and sorted by one column had the wrong rows |
| [B701](queries/B701-offset-dropped.md) | A time's offset was dropped if it had a fraction of a second |
| [B702](queries/B702-half-a-batch.md) | A batch that failed was half applied |
| [B703](queries/B703-unknown-outcome.md) | A write that committed was answered as a refused one is |
| [B704](queries/B704-average-of-durations.md) | `AVG` of a duration panicked every copy that was asked |
| [B705](queries/B705-ids-compared-as-floats.md) | A DELETE by one primary key removed 15 rows |
| [B706](queries/B706-cast-parameter.md) | `$1::float8` was described as bigint, or was not counted |
| [B707](queries/B707-date-cast-ignored.md) | `$1::date` was ignored for a timestamp in binary |
| [B708](queries/B708-reused-name.md) | A world whose name was used before took no write by PostgreSQL's protocol |
| [B709](queries/B709-whole-float-argument.md) | The argument 100.0 divided as the integer 100 |
| [B710](queries/B710-parameter-beside-a-fraction.md) | In `$1 - 0.1` the parameter was described as bigint |
| [B711](queries/B711-date-stored-as-microseconds.md) | A date that was given for a text column was stored as microseconds |
| [B712](queries/B712-division-in-set.md) | `SET rating = gold / 1000 * 1000` stored another value than a report showed |
| [B713](queries/B713-infinite-sum.md) | In a report, a sum of floats that did not fit was infinity |
| [B714](queries/B714-numeral-with-a-tail.md) | `lasted / 1_000_000` divided by 1 |
| [B715](queries/B715-float-with-a-size.md) | SQLAlchemy with pg8000 could not compare or store an `f64` |
| [B717](queries/B717-nul-in-a-query.md) | A query was cut off at a NUL, so a DELETE lost its WHERE |
| [B1003](queries/B1003-waiting-queries-pin-the-world.md) | Waiting queries took a node to twenty times its world |
| [B1207](queries/B1207-half-typed-write.md) | In the shell, `.tables` or `.quit` ran a half-typed write |
| [B1801](queries/B1801-log-gap.md) | A follower of the module's log lost lines, and was not told |
| [B1802](queries/B1802-log-goes-back.md) | The position of `logs` went back from node to node |
| [B1901](queries/B1901-date-minus-days.md) | A date minus 30 was 30 microseconds earlier |
| [B1910](queries/B1910-session-time-zone.md) | After `SET TIME ZONE`, a `timestamptz` was still read in UTC |
| [B1911](queries/B1911-notnull-as-a-name.md) | `SELECT banned NOTNULL` gave the column itself |
| [B1912](queries/B1912-coalesce-widens.md) | `COALESCE` changed how an `f32` compared |
| [B1913](queries/B1913-commit-after-a-refusal.md) | `COMMIT` of a transaction whose write was refused answered `COMMIT` |
| [B1914](queries/B1914-discard-all.md) | After a refused `BEGIN`, a connection could not write even once it was reset |
| [B2207](queries/B2207-large-batch.md) | A large `executemany` is refused whole |
| [B2210](queries/B2210-deliberate-breaks.md) | Some statements that worked are refused, or store another value |
| [KN-4](queries/KN-4-twenty-wrong-views.md) | One run gave twenty wrong views |
| [B1003b](queries/B1003b-one-world-takes-the-frozen-pool.md) | One world's readers could get another's large reads refused |
| [B5302](queries/B5302-untyped-division.md) | `SET d = d * ($1 / 100)` with 50.0 stored 0 |
| [KN-38](queries/KN-38-more-than-1024-values.md) | A subquery that finds over 1,024 values is refused |
| [KN-39](queries/KN-39-honest-watchers-closed-with-their-lane.md) | Honest watchers were closed with the costly one in their lane |
| [B1110](queries/B1110-late-sync-panics-a-gateway.md) | A local read of a sleeping world could panic its gateway |
| [GUESS-1](queries/GUESS-1-whole-default-cuts-an-argument.md) | `SET rating = COALESCE($1, 0)` with 0.25 stored 0 |
| [B1113](queries/B1113-sync-outlives-its-state.md) | A query could miss confirmed writes if its copy was rebuilt under it |
| [B4001](queries/B4001-parameter-is-rounded-for-its-target.md) | A parameter was rounded to an `f32` because the result went to one |
| [B4002](queries/B4002-two-parameters-are-taken-as-whole.md) | A parameter for a float still lost its fraction, beside another or near a division |
| [B4402](queries/B4402-long-id-becomes-a-float.md) | A parameter with no type makes a float of a long id |
| [B4805](queries/B4805-prepared-statement-keeps-its-types.md) | A pooled connection rounds its arguments to a column's former type |
| [B5101](queries/B5101-batch-is-dropped-after-a-publish.md) | After a publish, a driver's batch succeeded and wrote nothing |
| [B5105](queries/B5105-whole-argument-overflows-a-float.md) | A whole argument overflows in a value for a float |
| [B8101](queries/B8101-load-is-dated-early.md) | A view that had just been loaded was dated long before the changes that it showed |
| [B8501](queries/B8501-join-outlasts-a-publish.md) | A live join that could match nothing stayed empty after a publish let it match |
| [B8502](queries/B8502-join-keeps-old-index-numbers.md) | After a publish moved an index, a join lost changes on its way back from a slow lane |
| [B8503](queries/B8503-refresh-takes-a-sample-back.md) | A result with `EVERY` went back in time when its client replaced the view's rows |
| [B8504](queries/B8504-rate-costs-a-view-its-events.md) | A publish that only added something dropped every view with `EVERY`, and its events |
| [B8505](queries/B8505-samples-starve-their-watcher.md) | A player whose `EVERY` query spent their allowance could not change their view |
| [B8506](queries/B8506-outer-table-read-as-a-column.md) | In a subquery, the outer table's name was read as an inner column |
| [B8507](queries/B8507-write-ignores-conditions-in-exists.md) | A write ignored all but the first condition inside `EXISTS` |
| [B8508](queries/B8508-one-sample-never-has-room.md) | If a client's samples came to over 4 MiB in a round, the same queries were left out every time |
| [B8708](queries/B8708-new-variant-costs-events.md) | A view lost events when an enum that it tested gained a variant |
| [B9101](queries/B9101-order-by-value.md) | `ORDER BY value` sorted by an unnamed formula |
| [B9104](queries/B9104-date-trunc-ignores-the-zone.md) | `DATE_TRUNC` ignored the session's time zone |
| [B9203](queries/B9203-rule-forgets-a-new-variant.md) | A view stayed empty after an enum gained the first variant that its rule shows |
| [B9303](queries/B9303-nan-disconnects-watchers.md) | One row with a NaN disconnected everyone who watched a query that computed with it |
| [B9404](queries/B9404-shared-sample-shows-hidden-rows.md) | After a publish, a shared query with `EVERY` showed one player what only another could see |
| [B9921](queries/B9921-open-rule-unshares-feeds.md) | A rule that excluded a variant and had a subquery gave every player a feed of their own |
| [K8-12](queries/K8-12-long-formula-stalls-a-gateway.md) | An administrator's long formula stalled a gateway, and a wide sort was undercharged |
| [K8-13](queries/K8-13-hidden-row-stays-in-a-sample.md) | A result with `EVERY` kept a newly hidden row until its next run |
| [K8-9](queries/K8-9-sample-has-a-later-time.md) | A view could carry the time of a later position |
| | [A player's frequent `EVERY` query kept their slow one stale for good](queries/frequent-sample-starves-a-slow-one.md) |
| [B9931](queries/B9931-slow-reports-run-every-second.md) | Deletions in a table with a rule ran every slow report over it each second |
| [B9932](queries/B9932-early-sample-tells-of-hidden-rows.md) | In a busy table, early samples showed when hidden rows were deleted |
| [B9937](queries/B9937-overflow-ends-a-sample.md) | One row with a huge float ends a sampled query that squares it |
| [B9938](queries/B9938-formula-is-counted-twice.md) | A formula of 1,601 terms was refused for having over 2,048 |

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
| [B501](clients/B501-next-user-plays-as-the-former.md) | `useWorld` ignored a changed `refreshToken` |
| [B503](clients/B503-ended-session-returns.md) | A client whose session the game had ended came back, and threw out the new device |
| [B504](clients/B504-torn-update.md) | C# and Rust showed half of a transaction when a widened number did not fit |
| [B505](clients/B505-loaded-and-empty.md) | `useRows` said that a query had loaded and was empty, while it had rows |
| [B506](clients/B506-subscribing-to-a-lost-query.md) | `subscribe` succeeded with no rows, for a query that had been lost |
| [B507](clients/B507-hooks-stay-empty.md) | After a publish dropped one table, every other `useRows` stayed empty |
| [B508](clients/B508-token-asked-once.md) | A client closed with `unauthenticated` without asking for another token |
| [B511](clients/B511-result-that-does-not-fit.md) | A call that committed was reported as unknown by a client that stayed open |
| [B512](clients/B512-first-payload.md) | After an enum got its first payload, a client without bindings held one value in two forms |
| [B1004](clients/B1004-one-change-for-many-watchers.md) | One change of 3 MB took a node with 1,700 watchers to 5.8 GB |
| [B1101](clients/B1101-resume-erases-the-account.md) | A player who resumed on a restarted node lost their account |
| [B1208](clients/B1208-copied-project.md) | `reprise dev` in a copy of a project published to the first project's world |
| [B1214](clients/B1214-flame-graph-overwrites.md) | `replay --flame-graph` overwrote the user's own page |
| [B1312](clients/B1312-restore-drops-accounts.md) | After a restore, `disconnect` failed for every signed-in player |
| [B1401](clients/B1401-nested-tables.md) | Reading `tables()` while holding it froze a Rust game |
| [B1403](clients/B1403-close-drops-calls.md) | `close()` dropped the calls that were made just before it |
| [B1404](clients/B1404-call-json-after-growth.md) | After a parameter grew, `call_json` on a `World` was always refused |
| [B1501](clients/B1501-comment-swallows-where.md) | In the console, a pasted comment swallowed the WHERE |
| [B1502](clients/B1502-resend-after-a-reload.md) | A change that was sent again after a reload ran twice |
| [B1503](clients/B1503-healthy-with-two-copies.md) | A world with a dead voter was shown as healthy |
| [B1504](clients/B1504-stale-outcome.md) | The last write's outcome stood under the next |
| [B1505](clients/B1505-price-not-shown.md) | A buyer paid 600 for what was shown at 60 |
| [B1506](clients/B1506-page-ignores-changes.md) | Lanternfall's page ignored a change of name, place or lanterns |
| [B1507](clients/B1507-console-counts-itself.md) | The console counted itself as a player |
| [B1508](clients/B1508-double-click-sells-two.md) | A double click on Sell made two offers |
| [B1509](clients/B1509-small-faults-of-the-pages.md) | Small faults of the pages |
| [B1601](clients/B1601-csharp-variant.md) | A C# query sent C#'s spelling of a variant |
| [B1603](clients/B1603-folder-with-a-space.md) | The output of `cluster up` broke `eval` for a folder with a space |
| [B1604](clients/B1604-served-file-names.md) | `reprise dev` served no file with a space or an accent in its name |
| [B1605](clients/B1605-byte-order-mark.md) | Secrets and PEM files with a byte order mark were refused |
| [B1806](clients/B1806-partings-given-up.md) | Players who left during an outage stayed present for good |
| [B1903](clients/B1903-upgrade-to-accounts.md) | A release that began to take accounts failed `disconnect` for players who had just left |
| [B1904](clients/B1904-one-error-read-as-another.md) | One enum's typed error was read as another's |
| [B1905](clients/B1905-long-typed-error.md) | A typed error with a value of 1 kB was read as none |
| [B1907](clients/B1907-converted-column.md) | An old client went on reading a column that a migration had put in other units |
| [B1916](clients/B1916-float-read-as-infinity.md) | An old client read a widened float as infinity |
| [B1917](clients/B1917-shared-callback.md) | Removing a callback removed another use of the same function |
| [B2302](clients/B2302-starved-update.md) | After one long read, a Rust game's threads kept updates out |
| [B2303](clients/B2303-former-player-stays.md) | `useWorld` could still keep the former player |
| [B2401](clients/B2401-one-change-for-many-subqueries.md) | A large change was still copied for each player who named its rows by a subquery |
| [KN-55](clients/KN-55-refused-as-a-result-grows.md) | Calls are refused if their connection breaks as a result type grows |
| [B2901](clients/B2901-token-asked-at-each-render.md) | A React page asks its issuer for ten tokens a second |
| [B2902](clients/B2902-sign-in-gives-up.md) | One failed request for a token left a React page without a world |
| [B2904](clients/B2904-guests-without-end.md) | A React page for guests connected again without end |
| [KN-2](clients/KN-2-overload-feeds-itself.md) | On a full network, clients keep moving, and that keeps it full |
| [B1109](clients/B1109-lost-view-behind-a-verdict.md) | A lost view stood at an earlier position than a verdict |
| [B3601](clients/B3601-copies-forget-conversions.md) | A match, a fork or a restored world let an old client read a converted column |
| [B3602, B3603](clients/B3602-conversion-beside-a-widening.md) | A plain widening hid a conversion from clients, or was taken for one |
| [B3604](clients/B3604-signed-in-page-plays-as-a-guest.md) | A React page that loaded signed in played as a guest |
| [B3605](clients/B3605-last-call-of-a-leaving-page.md) | A React page's last call was dropped if the page left while its calls were held |
| [B3607](clients/B3607-replaced-token-closes-a-backend.md) | A backend's client closed for good when it was given its token's replacement |
| [B3608](clients/B3608-calls-go-to-the-guest.md) | For five seconds after a guest signed in, a React page's calls went to the guest |
| [B3609](clients/B3609-failing-function-keeps-rows.md) | A React page whose function threw after a sign-out kept the former player's rows |
| [B3610](clients/B3610-growth-after-a-narrowing.md) | A column that a function once narrowed closes its clients when it grows |
| [B3704, B3707](clients/B3704-loading-page-and-its-guest.md) | A guest's React page lost its guest, or asked for a token every second |
| | [A local cluster could be given a port that browsers refuse](clients/a-port-that-browsers-refuse.md) |
| [B3709](clients/B3709-sign-out-while-loading.md) | A React page that signed out as it loaded made its next call as the former player |
| [B4003](clients/B4003-held-call-runs-as-another.md) | A React page ran one player's held call as another |
| [B4008](clients/B4008-steps-after-a-limit-come-before-it.md) | A typed query's steps after `limit` are applied before it |
| [B4010](clients/B4010-conversion-is-lost-on-the-way-back.md) | An old client reads a converted column once its name or type has come back |
| [B4015](clients/B4015-panic-in-refresh.md) | One panic in a Rust client's `refresh_token` stopped the client for good |
| [B4106, B4107](clients/B4106-page-and-its-issuer.md) | A React page stayed a guest after its issuer was back, or lost its anonymous account |
| [B4401](clients/B4401-last-calls-go-to-the-next-player.md) | With an inline function, one player's last calls still ran as the next |
| [B4406](clients/B4406-restored-player-is-taken-for-anonymous.md) | A page that first got an anonymous account held no calls for its real player |
| [B4801](clients/B4801-rust-result-is-misread.md) | A Rust client read a live sum of 150 as 2⁶³ + 150 after a plain widening |
| [B4802](clients/B4802-rust-call-is-reinterpreted.md) | A Rust `Client::call` of 50 committed as −2⁶³ + 50 |
| [B4803](clients/B4803-converted-column-in-a-query.md) | An old client read a converted column through named columns, and filtered by it in a join |
| [B4804](clients/B4804-name-passes-to-a-new-column.md) | An old client reads 0 gold when a renamed column's name goes to a new column |
| [B4806](clients/B4806-typed-query-ignores-a-payload.md) | A typed query for the price Gold(5) also found Gold(900) |
| [B4807](clients/B4807-result-changes-its-type.md) | After a plain widening, a query that names the column gives an old client another type |
| [B4808](clients/B4808-float-query-after-a-widening.md) | After `f32` grows to `f64`, an old TypeScript client's query for 0.1 misses its row |
| [B4809](clients/B4809-plain-variant-gains-a-field.md) | An old TypeScript client's calls were refused once a plain variant gained an optional field |
| [B5303](clients/B5303-old-filter-misses-grown-rows.md) | An old TypeScript client's `filter` misses rows whose value has gained an optional field |
| [B5304](clients/B5304-count-closes-an-old-client.md) | `COUNT(*)` closed an old client once a column named `count` was converted |
| [B6001](clients/B6001-console-loses-track-of-a-write.md) | The console lost track of a write that waited, and could run it twice |
| [B6002](clients/B6002-commands-hide-their-doubt.md) | Most commands did not say that a write may have run |
| [RP3](clients/RP3-events-out-of-order.md) | Events of different queries came out of order, and some came twice |
| [RP4](clients/RP4-match-behind-a-proxy.md) | Behind a proxy, a match could not be entered |
| [RP5](clients/RP5-restart-behind-nginx.md) | A rolling restart behind the manual's nginx failed calls for ten seconds |
| [RP6](clients/RP6-dead-address.md) | The Rust client never got past a name's dead address |
| [RP7](clients/RP7-view-too-large-to-refresh.md) | A view that was accepted could not be loaded again |
| [RP8](clients/RP8-json-header.md) | A page could not post JSON with its usual header |
| [B6003](clients/B6003-bad-change-sends-a-client-away.md) | A client left its node, and blamed a query that the game had got wrong |
| [B8401](clients/B8401-first-view-is-empty.md) | A Rust game that named its first view in `Config::view` found its tables empty |
| [B8402](clients/B8402-reordered-columns.md) | After columns traded places, C++ and Rust read one as another |
| [B8403](clients/B8403-sample-loses-a-renamed-column.md) | A typed query with `every` lost a renamed column, and was not told |
| [B8404](clients/B8404-cpp-join-of-many.md) | A C++ game's typed join lost all its rows once it had 1,025 partners |
| [B8406](clients/B8406-time-out-before-the-welcome.md) | In C, one call in JSON before the welcome suspended every time-out |
| [B8407](clients/B8407-match-drops-options.md) | A C# game that made a match lost its timestamps and its way to refresh a token |
| [B8408](clients/B8408-another-spelling-of-a-url.md) | If a node's URL was given with a final slash or by another name, its silence stopped the player for 7 to 12 s |
| [B8701](clients/B8701-conversion-is-forgotten.md) | Two publishes after a conversion, an old client read the converted column |
| [B8702](clients/B8702-conversion-after-a-drop.md) | A client read a converted column if its table had lost another column before |
| [B8703](clients/B8703-name-passes-to-another-type.md) | An old client read a new column of another type that had taken its column's name |
| [B8704](clients/B8704-first-payload-in-a-named-column.md) | When an enum got its first payload, a named column turned from text into objects |
| [B8801](clients/B8801-runaway-prediction-freezes-the-page.md) | One predicted call that loops over a buffer freezes the page for minutes |
| [B8802](clients/B8802-predicted-rows-cost-their-square.md) | Predictions that write many rows take time by the square of their number, and freeze the page |
| [B8804](clients/B8804-prediction-has-other-constants.md) | A script's constants can have other values in a prediction, so that every prediction is wrong |
| [B8805](clients/B8805-prediction-ships-a-secret.md) | `predicted.js` had secrets that only shared a file or a statement with what a prediction uses |
| [B8806](clients/B8806-predicted-rows-of-a-renamed-table.md) | Predicted rows stay for good if a publish renames their table |
| [B8807](clients/B8807-moved-row-is-not-found.md) | `find` and `filter` missed the rows of an `EVERY` result once they had moved up |
| [B8808](clients/B8808-clock-runs-ahead-of-a-slow-world.md) | After the nodes' clocks are set back, players' clocks run ahead of the world, and interpolation stops for minutes |
| [B8809](clients/B8809-reloaded-seeker-is-never-paired.md) | In the matchmaking recipe, a player who reloaded the page was never paired |
| [B8810](clients/B8810-reloaded-player-has-no-seat.md) | In the login queue's recipe, a player who reloaded the page was let in without a seat |
| [B8811](clients/B8811-no-score-ranks-first.md) | In the recipe for ranks, a player with no score was ranked first |
| [B8901](clients/B8901-held-place-is-given-up.md) | After a reboot beside a lost zone, some players waited 13 to 17 s longer than their world |
| [B8902](clients/B8902-stranger-costs-a-held-place.md) | When a reboot took over five seconds, players left their place for a node with no copy |
| [B8903](clients/B8903-match-waits-for-a-dead-node.md) | Making a match took 7 s for each dead node that the client happened to ask |
| [B8904](clients/B8904-newcomer-beside-a-lost-zone.md) | While a zone was lost, some newcomers could not connect to a world that was serving |
| [A silent node](clients/silent-node-is-dialled-first.md) | A client dialled the node that had just gone silent before the others |
| [B9004](clients/B9004-resume-waits-behind-calls.md) | A player who reconnects is kept outside until their own waiting calls have run |
| [B9102](clients/B9102-command-loses-its-nonce.md) | While the first node in `REPRISE_URL` was cut off, commands that write failed |
| [B9301](clients/B9301-cpp-wraps-an-argument.md) | C++ committed another number than the game gave |
| [B9304](clients/B9304-variant-named-as-a-macro.md) | A variant named `INFINITY` gives C++ bindings that do not compile |
| [B9305](clients/B9305-two-columns-one-name.md) | In C, two columns of a result could get one name |
| [B9501](clients/B9501-reload-loses-an-outcome.md) | A reload beside a frozen replica lost a write's outcome, so the operator paid twice |
| [B9502](clients/B9502-console-cannot-watch-a-sorted-sample.md) | The console could not watch a query with both `ORDER BY` and `EVERY` |
| [B9503](clients/B9503-sample-under-the-views-position.md) | A watch with `EVERY` showed changing rows under a position that never moved |
| [B9504](clients/B9504-dead-connection-looks-healthy.md) | Lanternfall shows a dead connection as healthy, and then reports too short a gap |
| [B9505](clients/B9505-mistyped-write-stays-unknown.md) | In the console, a mistyped write that is sent beside a frozen replica stays "unknown" for ever |
| [B9506](clients/B9506-small-faults-of-the-pages.md) | Small faults of Lanternfall's page and the console |
| [B9601](clients/B9601-every-on-an-older-node.md) | In a rolling upgrade, one query with `EVERY` costs a client its whole view, for good |
| [B9602](clients/B9602-times-stand-still-on-an-older-node.md) | After a move to a node of the last release, every update has the time of the last one before the move |
| [B9603](clients/B9603-drain-fails-players-queries.md) | A drain, or a read copy's removal, fails players' one-off queries with "ask http://…" |
| [B9941](clients/B9941-match-on-an-isolated-page.md) | On a cross-origin isolated page, no match could be made with two URLs |
| [B9942](clients/B9942-probes-use-up-arrivals.md) | A matchmaker's probes used up its address's arrivals |
| [B9943](clients/B9943-probes-feed-an-overload.md) | Matches' probes fed an overload |
| [B9944](clients/B9944-private-urls-starve-the-proxy.md) | The nodes' private URLs took the turns of a silent proxy |
| [RP59](clients/RP59-token-that-never-comes.md) | If one call of `refreshToken` never settled, the client neither asked again nor closed |
| | [A C# program on Mono could crash or stall as it exited](clients/mono-crashed-at-exit.md) |
| | [A client was slow to find a world whose only known node had died](clients/only-known-node-dies.md) |
| [B9935](clients/B9935-pruner-drops-effects.md) | A prediction was wrong if an unread property drew from the same counter |
| [B9971](clients/B9971-hook-floods-a-failing-issuer.md) | The React hook's requests to a slowly failing issuer multiplied |
| [B9972](clients/B9972-ignored-signal-ends-a-script.md) | Ctrl-C ended a script that was running in the background |
| [B9973](clients/B9973-interrupted-script-is-repeated-whole.md) | An interrupted script did not say which statement its key was for |
| [B9974](clients/B9974-going-back-freezes-a-client.md) | When the only upgraded node went back, a client with `EVERY` in its view froze |
| [B9975](clients/B9975-near-node-takes-every-turn.md) | A near node that was cut off took the turns of far ones that served |
| [B9913](clients/B9913-generator-handed-to-a-helper.md) | A prediction is wrong if an unread property hands a generator to a helper |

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
| [B313](security/B313-rotation-skips-sleepers.md) | A quick rotation lost the secrets of sleeping worlds |
| [B408](security/B408-secret-beyond-ascii.md) | A secret with a letter beyond ASCII was not blanked in JSON |
| [B901](security/B901-matches-beyond-a-grant.md) | By way of matches, a token passed its limit on worlds and its quota |
| [B902](security/B902-match-that-cannot-be-entered.md) | A token that named only the template made matches that it could not enter |
| [B903](security/B903-banned-player-makes-matches.md) | A banned player made matches, and used up the template's limit |
| [B904](security/B904-wrong-clock-lifts-a-ban.md) | One replica's wrong clock lifted a timed ban for reads |
| [B905](security/B905-last-key-withdrawn.md) | A withdrawn key stayed valid if no usable key was left |
| [B906](security/B906-blank-subject.md) | All JWTs with an empty `sub` were one player |
| [B907](security/B907-unknown-claim-of-worlds.md) | A token with `world_allowlist` opened every world |
| [B908](security/B908-signature-in-authorization.md) | The scheme `hmac-sha256:Authorization` refused every delivery |
| [B909](security/B909-forwarded-requests-share-an-address.md) | Strangers got everyone's forwarded calls refused |
| [B910](security/B910-guests-escape-their-address.md) | Guests escaped their address's share by asking a node without the world |
| [B911](security/B911-expired-jwt-reads.md) | An expired JWT went on reading by PostgreSQL's protocol |
| [B912](security/B912-banned-players-cursor.md) | A banned player went on fetching from an open cursor |
| [B913](security/B913-secret-set-during-a-rotation.md) | A secret that was set during a rotation was lost at `finish` |
| [B914](security/B914-short-shared-secret.md) | A shared secret of one byte was accepted |
| [B915](security/B915-confined-reader-without-keys.md) | A confined reader answered a good JWT with 503 for ever |
| [B916](security/B916-jwt-with-no-pass.md) | With `--pass-seconds 0`, every JWT was refused over HTTP |
| [B917](security/B917-resume-with-a-refused-account.md) | A resumed session took an account that `connect` would refuse |
| [B2004](security/B2004-restored-during-a-rotation.md) | A world that was restored during a rotation lost its secrets at `finish` |
| [B2012](security/B2012-token-traded-back.md) | A guest's renewed token was traded back for the old one |
| [B2019](security/B2019-secret-in-a-quoted-url.md) | A secret was not blanked when a service quoted the URL in JSON |
| [KN-28](security/KN-28-closed-world-stays-open.md) | A node that had lost the directory served a closed world, and `restore --data` opened one |
| [KN-31](security/KN-31-document-of-another-issuer.md) | Keys were taken from a discovery document that named another issuer |
| [KN-24](security/KN-24-reader-is-shown-the-owners-token.md) | A confined reader was shown the owner's token, and had a say in what time it is |
| [B3301](security/B3301-rejoining-node-shows-the-owners-token.md) | A node that rejoined during an outage sent a confined reader the owner's token |
| [B3302](security/B3302-reader-without-its-flag.md) | A reader that restarted without its flag refused commands, and stopped `recover` |
| [B3303](security/B3303-subscribe-shows-an-issued-token.md) | `reprise subscribe` shows a confined reader an issued token that writes |
| [B3304](security/B3304-forwarded-through-a-proxy.md) | Strangers still got forwarded calls refused if nodes' URLs led through a proxy |
| [B3305](security/B3305-one-worlds-token-lists-nodes.md) | A token for one world was told every node's URL |
| [B3306](security/B3306-recover-skips-a-later-voter.md) | `recover` said that a running voter did not answer, and had never asked it |
| [B3307](security/B3307-old-reader-stops-recover.md) | During an upgrade, an old reader stopped `recover` with the wrong advice |
| [B9105](security/B9105-new-key-is-refused.md) | A sound token of an issuer's new key gets a final 401 if the node has fetched the keys in the last three seconds |
| [B9401](security/B9401-default-worlds-open-a-closed-world.md) | A closed world let in every signed-in player if `--default-worlds` had its name |
| [B9406](security/B9406-match-sends-an-administrator-to-a-reader.md) | The answer about a match sent an administrator to a confined reader |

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
| [KN-12](checks/KN-12-apt-lock.md) | Installing failed while another program had apt's lock |
| [KN-66](checks/KN-66-any-refusal-passed.md) | The simulator let almost any refusal pass |
| [KN-67](checks/KN-67-any-wait-passed.md) | The simulator's operator rescued any world that had too few seats |
| [T4](checks/T4-init-before-a-death-is-noticed.md) | The test of `cluster init` gave its order before a death could be noticed |
| [B1107](checks/B1107-cap-of-a-disk-that-still-logs.md) | The simulator owed the end of a cap that a full disk rightly kept |
| [B1108](checks/B1108-snapshot-that-is-set-aside.md) | The simulator took a snapshot that had been set aside for a lost one |
| [B1115](checks/B1115-operator-wipes-the-wrong-founder.md) | The simulator's operator wiped the first founder, whoever was refused |
| [B1116](checks/B1116-copy-owed-without-the-directory.md) | The simulator wanted a new copy from a node that could not know of it |
| [B1119](checks/B1119-first-publish-is-called-an-upgrade.md) | A refusal that calls a first publish an upgrade failed a seed |
| [FUZZ-1](checks/FUZZ-1-rig-never-began.md) | `./x fuzz` could not start |
| [—](checks/founding-that-no-one-witnessed.md) | A founding that no one is left to have witnessed never begins |
| [—](checks/upgrade-of-a-full-world.md) | A player whom an upgrade put out of a full world was owed a view |
| [B8906](checks/B8906-added-night-always-counts.md) | `launch-night --add` said that nothing was stolen, and that the night counted, whatever the generators saw |
| [A throttled player](checks/sample-owed-to-a-throttled-player.md) | The simulator owed a sample to a player who was waiting for their limit on reads |
| [Two scenes](checks/two-scenes-that-did-not-come-about.md) | A scenario and a test of loans failed because their scenes did not come about |
| | [The linter could fail by chance beside a build](checks/linter-walks-the-build-folder.md) |
| | [A test of tokens failed by chance when it greeted a socket that the client had dropped](checks/scripted-node-greets-a-dropped-spare.md) |
