# The check of the promises at revision 6

This checks [the promises](../../docs/reference/promises.md), above all those that revision 6 added. The checker wrote none of the code. Every node was its own process, in a debug build,
on one machine of 32 cores whose load was 40 to 290. The runs followed the changes as they landed, and each kind was repeated on the last, 2b50d855.

No run lost an acknowledged write to a node's failure. Five promises are broken as they are worded, by the four findings below. None of those is starvation, since a short script repeats each.
No run failed for want of progress, so there was no starvation to prove.

## The result at 2b50d855

| Result | Count | Promises |
|---|---|---|
| **Broken,** by the finding in brackets | 5 | RUN-16 (2, 4); RUN-17 (3); TIME-2 (2, 4); TIME-3 (4); TIME-14 (1) |
| Held in a record | 57 | BRF-1, 2, 3, 4, 5, 6, 7, 8, 10, 13; DUR-1, 2, 3, 4, 5, 6, 9; ORD-1, 2, 3, 4, 5, 6, 7, 8, 14; RUN-1, 4, 5, 6, 8, 18; VIEW-1, 2, 4, 5, 6; TIME-1, 4, 9; LIVE-2, 5, 6, 7, 8, 14; FLT-2, 11, 16; UPG-1; BAK-1, 2, 6, 7, 8, 10; SEC-20 |
| Held in a record, which tries only a part of it | 32 | BRF-11; DUR-14; ORD-9; RUN-7, 12, 13, 15; VIEW-9, 13; TIME-13; LIVE-1, 9, 13; FLT-1, 4, 10, 13, 15; UPG-3, 4, 6, 10; BAK-3, 4, 9, 13, 16, 18; SEC-2, 3, 9, 10 |
| Held in a script, which tries a part of it | 9 | DUR-8; ORD-15, 19; VIEW-19, 20; LIVE-22; UPG-11; SEC-19; TOOL-8 |
| **Not checked** | 110 | BRF-9, 12, 14, 15, 16; DUR-7, 10, 11, 12, 13, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24; ORD-10, 11, 12, 13, 16, 17, 18; RUN-2, 3, 9, 10, 11, 14, 19; VIEW-3, 7, 8, 10, 11, 12, 14, 15, 16, 17, 18; TIME-5, 6, 7, 8, 10, 11, 12; LIVE-3, 4, 10, 11, 12, 15, 16, 17, 18, 19, 20, 21; FLT-3, 5, 6, 7, 8, 9, 12, 14; UPG-2, 5, 7, 8, 9; BAK-5, 11, 12, 14, 15, 17, 19, 20, 21, 22, 23, 24; SEC-1, 4, 5, 6, 7, 8, 11, 12, 13, 14, 15, 16, 17, 18; TOOL-1, 2, 3, 4, 5, 6, 7 |

*Held* means only that these runs did not break it. RUN-1 and RUN-8 count as held because every call that ran twice had outlived its receipt, as findings 2 and 4 describe.
The [known issues](../../README.md#known-issues) were not tried again, and may break promises that held here. Of the new promises, RUN-19 and BAK-24 were not checked.
No run had a large world, a full disk, TLS, an archive in S3, a module in TypeScript or a real power cut.

## Findings

1. **A node that started with a wrong clock follows the same leap later (TIME-14).** Restart a node with its clock a day ahead, and put the clock right after 6 s. Do the same to a second node, and wait 15 s.
   No harm is done so far. Then put all three clocks a day ahead for 2 s. A timer for twelve hours fires, the world stays a day ahead, and `reprise_clock_leap_seconds` is 0 on all three.
   With one such node only its own alarm is missing, but if another node restarts during the leap, the two make a majority. Three records met that case. If the clock is put right within 1.5 s of the start, the promise holds.
   The cause is in `VettedCalendar::observe`. The wrong lead becomes the baseline when the calendar settles, although no peer agreed with it, and by the code it stays for one to two hours.
2. **A correct UUIDv7 key can run twice if the nodes' clocks are slow (RUN-16, TIME-2).** With all three ten minutes behind, a guest's call ran at position 4, and again at 64 once its receipt had gone.
   `Keys::believe` takes a key that is over five minutes ahead of the world's time for an ordinary one, and tells no one. By the code, the same happens to a client whose clock is fast, and while a true correction of the nodes' clocks is withheld.
   The manual says "never", and names only the backend's clock.
3. **An export from a fork overwrites a live purchase (RUN-17).** Fork a world, export a table from the fork, make a purchase in the live world, and import the file there without `--overwrite`.
   The command succeeds and the purchase is erased. Only then does it say that the rows were not checked. The page on backups admits this, but the promise does not. A file from before a restore under the same name is rightly refused.
4. **An administrator's day is the world's time, and not time of service (RUN-16, TIME-2, TIME-3).** After a world had stepped a day ahead, 125 calls in three records ran again, under plain keys that were minutes old.
   All were administrators' keys from before the step. UUIDv7 keys got `key_expired`, and none ran twice. Receipts lasted 8 s in these runs, so with the defaults a key must be ten minutes old.

`reprise build --out` overwrote a text file at 4f5bf588, against TOOL-8. It has refused since 1ffea42b.

## The fault test

All 16 runs held, with 1,127,818 calls and 486 episodes. The longest wait for progress or rest was 20.5 s of the 30 allowed, in 8356020, at a load that rose to 263.

| Commit | Seconds | Flags: seed (calls) |
|---|---|---|
| 0e38ae80 | 150 | `--rate 500`: 8351010 (80,578). `--fleet`: 8351020 (60,260). `--operator`: 8351030 (48,209). `--machines`: 8351040 (55,587). `--lives`: 8351050 (10,792) |
| 978f03d2 | 150 | `--fleet --operator --machines`: 8352010 (75,657). `--lives`: 8352020 (10,853) |
| 7f3c79bb | 150 | `--operator --machines`: 8354010 (56,591) |
| 1ffea42b | 180 | `--rate 1000`: 8355010 (180,194). `--fleet --operator --machines`: 8355020 (105,840). `--lives`: 8355030 (12,826) |
| 2b50d855 | 200 | `--rate 1000`: 8356010 (192,208). `--fleet`: 8356020 (80,373). `--operator`: 8356030 (65,167). `--machines`: 8356040 (78,462). `--lives`: 8356050 (14,221) |

Runs with `--fleet`, `--operator` or `--machines` had `--rate 300`.

## An independent recorder

It was written in Python from the manual, uses only HTTP and the command, and is not in the repository. Its module is a shop that adds a numbered row for each purchase, order and fired timer.
Three nodes have an archive, frequent snapshots, and receipts that last 8 s. All of the following goes on at once:

- Administrators and guests call under UUIDv7 keys, plain keys and none. They retry on other nodes, at the same moment and minutes later.
- Two operators mend accounts by export and import, with and without `columns`, among the purchases.
- Timers fail while a gate is closed, and two operators race to put them back or drop them.
- Every few seconds a migration merges or splits columns, and converts the timers. A module whose old struct is slightly off must be refused, and so must an unknown option.
- Tokens are issued and revoked, and then tried on every node, for metrics too.
- The world is forked, or restored to an earlier position. A guest keeps trying the closed fork, and late deletes and imports follow the reuse of its name.

One node is killed, stopped, paused, rebooted, wiped or rolled back. Two are paused, or all are killed or rebooted. Clocks leap by a day on one, two or three nodes, also during a kill, a pause or a restart,
and a node starts with a wrong clock. Links are not cut. At the end every disk is erased, the nodes must wait for `cluster init --replace`, and the restored world must equal the old one.

| Commit | Seed | Faults | Requests | Result |
|---|---|---|---|---|
| d3203cf1 | 6001 | 7, none of clocks | 5,634 | Held. It could not yet try failed timers, closed forks or revoked tokens |
| 0e38ae80 | 6002 | 26, none of clocks | 27,242 | Flagged by the recorder's own fault. It could not yet try failed timers |
| 978f03d2 | 6003 | 23, none of clocks | 24,390 | Held |
| 978f03d2 | 6004 | 24, none of clocks | 23,996 | Flagged by a check that asks too much |
| 7f3c79bb | 6005 | 21 | 31,526 | Held |
| 7f3c79bb | 6006 | 17, all of clocks | 33,340 | **Findings 1 and 4** |
| 1ffea42b | 6007 | 27 | 38,463 | **Findings 1 and 4** |
| 1ffea42b | 6008 | 26 | 37,463 | **Finding 1,** as a missing alarm |
| 2b50d855 | 6009 | 27 | 35,656 | **Findings 1 and 4** |
| 2b50d855 | 6010 | 32, none of clocks | 31,670 | Held |

Seed 6010 ran beside 6009 and left the clocks alone, so that finding 1 could not hide another fault. The nodes were always ready within 4.4 s of a mending.

**The checker can fail.** Twelve errors were planted, one at a time, in the records of 6003 and 6010, and each was caught in both. They were a call that ran twice, a lost write, an erased purchase, a lost mend, a lost timer, a retry with another answer,
a stale read, a revoked token that was served, a guest in a closed fork, a leap of time, a wrong restore and a wrong migration.

**The two records that were wrongly flagged.** No check was loosened for either.

- In 6002 revoked tokens got 404 from the route of failed timers, which that commit did not have. That accounts for all 435 complaints.
- In 6004 a keyed import was refused with 400, and yet its rows were written. An earlier attempt had timed out in a paused node. The history shows that it ran 1.1 s after the refusal, once an upgrade had brought its columns back.
  The manual allows this, since an error describes one attempt.

## Scripts

Each ran at 2b50d855, and at least once before.

- **Imports.** A keyed import kept its first outcome across a migration and a wipe. Empty input emptied no table. A stale file was refused after two migrations, after a restore, and with `--replace`.
  The first run of these refusals proved nothing, since the script named its input wrongly.
- **Failed timers.** Of 400 large ones that failed among kills, a wipe and a reboot, 333 were kept and 67 were counted as discarded. All 333 fired once they were put back, after a migration and during a kill. The metrics were read, but no alert was evaluated.
- **Clocks.** A true correction by a day was withheld until `node accept-clocks`, and then the timer fired.
- **A flipped bit** in a cold row of a small played world's primary was last served after 2.5 s.
- **`recover`** changed nothing with `--dry-run`, and named the position that it kept. The `restore` that it printed brought back the other 20 writes.
- **Old data.** The folders and archive of efa92482 opened whole after a kill, and its keys kept their outcomes. Those of dce1050 were not tried.
- **Tokens.** Eleven odd claims of worlds opened no other world. A fork stayed closed to patterns, and after a restore into a new cluster.
- **PostgreSQL's protocol** refused 13 settings that would change what answers mean.
- **Files.** `generate`, `build` and `cluster secrets` left a user's file alone.

## After the fixes

The check was repeated at 29538a99, once, on fresh seeds. Findings 1 and 3 were answered in code. Findings 2 and 4 were answered only by rewording RUN-16, TIME-2 and TIME-3, which now promise less, so their scripts were not run again.

| What ran | Result |
|---|---|
| Finding 1's script, with one, two and three nodes that start wrong | Held, and all three raised the alarm |
| The same with two, whose clocks are put right while the third node is down | **TIME-14 is broken** (5) |
| Finding 3's script | Held. The import is refused, and the purchase stays |
| A piecemeal import of another world's export into an empty table | **It stops after its first part** (6) |
| The scripts for imports, clocks, PostgreSQL's protocol and files | Held |
| Record 6011: 25 faults of every kind, and 40,539 requests | Held |
| Record 6012: 19 faults, all of clocks, and 41,636 requests | Held |
| The fault test, for 120 s each. `--rate 1000`: 8357010. `--fleet`: 8357020. `--operator`: 8357030. `--machines`: 8357040. `--lives`: 8357050 | All held, with 277,889 calls and 171 episodes. The longest wait was 6.9 s |

5. **Finding 1 remains if a peer is down when the clock is put right (TIME-14).** Restart a node a day ahead, kill the third node after 6 s, put the clock right 3 s later, and start the third again. Do the same to a second node.
   A leap of all three clocks for 2 s then fires the timer for twelve hours, with no alarm. `is_outvoted` is worked out afresh at every reading, from the peers that are up, so the node forgets that it was outvoted.
6. **`import --piecemeal` no longer copies a stamped table into another world.** Of 50 rows in 2.5 MB, 20 went in, and the next was refused as "deleted since it was exported". Such rows may fill an empty table, but the first part has filled it.
   Nothing is lost, and the error says how many rows went in. The manual advises `export --plain` for a copy.

**The changed tests,** as far as 087f7c3f, were read by one who did not write them, and are as strict as before. Six of the cluster's, which cover each changed file, were run there and passed. Two things are taken on trust:

- `log_much` relies on a refused import being logged, and does not assert it. It is so today: one of 2,000 rows with repeated keys added 431 kB to the archive.
- The simulated publisher accepts `nonce_required` wherever the name may have been used before, without asking whether its publish destroys anything.

Finding 5 was then [mended](../decisions/vetting-the-calendar.md#a-wrong-start-that-was-put-right), and the check was repeated at bc6ecca8, once, on fresh seeds.
Record 6013 (22 faults of every kind, 35,878 requests) and record 6014 (21 faults of clocks, 40,171 requests) held. So did the fault test, for 90 s each, with 205,790 calls, 130 episodes and a longest wait of 6.9 s
(`--rate 1000`: 8359010, `--fleet`: 8359020, `--operator`: 8359030, `--machines`: 8359040, `--lives`: 8359050). Finding 5's script held, also with the third node paused and with both peers down.
**TIME-14 is still broken if a peer has just restarted (finding 7).** Restart a node a day ahead, restart the third node after 6 s, and put the clock right 2 s later. Do the same to a second node.
A leap of all three clocks for 2 s then fires the timer for twelve hours, with no alarm. By the code, a peer that has not yet settled counts among the nodes but never as behind, so for those 4 s it clears `is_outvoted`.
Finding 6 stands: the error names `--overwrite`, and the manual and the changelog say so.

Finding 7 was then mended by counting only settled peers. The author of the mend ran the scripts of findings 1, 5 and 7 and that for clocks, and they held. The records and the fault test were not repeated after it.
