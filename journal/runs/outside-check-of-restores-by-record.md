# Outside check of restores by record

Someone who wrote none of [the new restores](../decisions/restores-by-record.md) followed the manual on real nodes, at five commits from 0235bd5e to 885637fa.

**At revision 8 no coin was lost or doubled, no acknowledged write was lost, and no wrong world came back.** One coin was lost silently from an archive of the last release, which is fixed.
The other faults were in refusals, advice and reports. The last two, [B6502](../bugs/backups/B6502-advice-denies-a-remedy.md) and [B6503](../bugs/backups/B6503-match-restored-twice.md), are fixed at 23271d25.
Of [twelve more histories](#after-the-last-two-fixes) one failed, probably by the checker's mistake. With that mended, ten more found nothing. Both sets were run by authors of the code.

## The random histories

`tests/known-bugs/operator-1/restore_histories.py SEED` plays 45 steps, and its head says what it checks. It reads only rows, listings and what commands print.
A deleted world is the hard part of a count that knows nothing of the planner. The checker reads how each life ended from the archive, and searches for a choice of ends, or none, that makes the coins right.

| Commit | Seeds | Histories | With no fault | Coins | Restores by name | Of all | Clusters lost | Commands killed | Refusals |
|---|---|---|---|---|---|---|---|---|---|
| 57a03474 | From 11, and from 101 | 27 | 7 | 3,419 | 242 | 121 | 75 | 66 | 209 |
| e4304928 | From 301; `upgrade` from 401; `rewind` from 501 | 21 | 16 | 4,378 | 187 | 84 | 52 | 77 | 170 |
| ba42639a | From 601; `upgrade`, with 24 steps, from 701; `rewind` from 801 | 22 | 17 | 3,633 | 162 | 92 | 48 | 46 | 127 |
| 885637fa | From 901 | 4 | 3 | 413 | 33 | 14 | 7 | 8 | 19 |
| **All** | | **74** | **43** | **11,843** | **624** | **311** | **182** | **197** | **525** |

They also had 875 counts of the coins, 58 restores in two steps, 25 rewinds, 19 killed nodes and 28 accepted losses. The counts of `upgrade` histories include their steps on the last release.
The script changed as it went, and the seeds do not fix the timing, so a seed repeats a history only roughly.
Left out are a dozen histories that were stopped for a newer build, and six early `upgrade` ones, which found the message that waited, below.

Most refusals are right, since the operator names one or two worlds at random. From e4304928 on, 52 were judged by whether the coins would have been right anyway, and none was needless by that test.
It applies only where no message was waiting or refused. At 57a03474 it flagged four: three failures of closed worlds, and one mistake of the checker's.

**The checker can fail.** All five histories on f116f0ee failed it. In all five a dry run passed and its restore failed, in three a position went down, and in one four coins were lost and six came from nothing.

**Wrong guesses.** The first drafts blamed the product for three things that the manual allows, which account for some of the first row.
A position may go down between two names of one world. A match that has ended comes back as an ordinary world. A name keeps its quota, and stays closed, when its world goes back.

### After the last two fixes

The author of those fixes ran the same script on seeds 1001 to 1004, 1011 to 1014 and 1021 to 1024. The build was 23271d25 but for an unused switch that turned the fixes off. These are not in the totals above.

| Histories | With no fault | Coins | Restores by name | Of all | Clusters lost | Commands killed | Refusals |
|---|---|---|---|---|---|---|---|
| 12 | 11 | 1,746 | 123 | 57 | 39 | 62 | 80 |

**Seed 1012 reported an undone write, and its cause is not proven.** `--all --replace --at` was killed, the cluster was lost, and `--all` brought back the right lives, each at a time before the moment. One world then had `paid 155`, which it had not had at the moment.
In that branch of `lose` the checker reads the worlds twice. The first reading lets the players in, and the second is held to the moment. The history had 138 acknowledged calls in all, so call 155 was among its last, while the moment was 19 s earlier.
So the write was probably made after the restore. The record of calls was not kept. The checker now keeps the players out from the first reading to the end of the second, and compares the same things. Nobody else has read that change.

Seeds 1012 and 1101 to 1109 then passed at a010fde8, the last two with `rewind` and `upgrade`. They had 887 coins, 98 restores by name and 55 of all, 29 lost clusters, 35 killed commands and 53 refusals.
The pass of 1012 proves little, since a seed does not fix the timing.

In each set, two refusals named no lossless remedy, and others that said that no more worlds would help were overridden with `--accept-loss`. Whether all of that advice was right was not examined.

## What was found

| Fault | Seen at | State |
|---|---|---|
| **A silent loss.** In an archive of f116f0ee, a sender kept `Delivered` for a world that was too young to have been archived. f116f0ee's own command took the sender back | 57a03474 | Fixed, and tried again |
| `--replace` of any closed world failed, after 11 s of fence | 0235bd5e | Fixed, and not seen again |
| `--replace` did not wait for the live world's archive. A dry run passed wrongly, or chose a deleted namesake, and a failing archive kept the world fenced for a minute | 57a03474 | Fixed, and tried again |
| Advice could not work for a renamed or undone peer, or took a round for each hop | 57a03474 | Fixed, and tried again |
| The list of what had crossed left out the life that was replaced | 57a03474 | Fixed, and tried again |
| `--all --replace` failed if a match expired, [or was made](../bugs/backups/B6501-replace-all-amid-new-matches.md), meanwhile | 57a03474, ba42639a | Fixed, and tried again |
| After a restore by f116f0ee, a message to a lost world held up all later ones to its name, for longer than the check waited | 57a03474, f116f0ee | Fixed, and tried again. It ends as `Unknown` |
| A killed `--replace` could not be run again for 30 s | 57a03474 | Fixed, and not seen again |
| A tenant was told to add a world that its token does not cover | 57a03474 | Fixed, and not tried again |
| Advice says that some worlds would not agree, although they do | ba42639a, 885637fa | [Fixed](../bugs/backups/B6502-advice-denies-a-remedy.md), and tried again |
| A match stops being one if `--replace --life` is run again | ba42639a, 885637fa | [Fixed](../bugs/backups/B6503-match-restored-twice.md), and tried again |

Ctrl-C does not lift a fence, which then lapses after 30 s, as after a kill. That was seen at 57a03474.

## By hand

The first two were at 0235bd5e, and the rest at 57a03474.

| Scene | Result |
|---|---|
| A cluster of f116f0ee is upgraded by a rolling restart, and goes back to moments before and after that | Rows and terms were right. With one node upgraded, the command refused clearly. A world that was deleted before the upgrade wanted `--accept-loss` by name, and came back by `--all` |
| An archive of f116f0ee goes into new clusters, at three moments, with more restores and another loss after each | Right |
| A tenant's token | It replaced its own worlds, kept their quotas, and was refused where another's world had traded |
| A dry run that passed before a restore that failed, with a hub and two peers | The dry run now fails and names the third world, with or without a cluster. `--replace` deleted nothing |
| Two restores at once, six times | One won, and the other was told to run again |
| The command is frozen until its fence lapses, and play goes on | It failed, and deleted nothing |
| The old cluster is still running when a new one restores from its archive | Later restores asked for `--cluster` or `--life` |
| Four clusters in turn, with clocks up to an hour wrong | Right |
| A pending name is given up, and its world is restored later | Its messages were refused, and the coins were right |

With 302 worlds and 1,000 ended matches, each of which had paid a hub, all coins were right. These are single runs of a debug build on three nodes, at a load of 130 to 220 on 32 cores, so they are only upper bounds.

| Command | Seconds |
|---|---|
| `--all --dry-run` | 5.2 |
| One match, with `--replace` | 1.6 |
| The hub, with `--replace` | 3.2 |
| `--all`, into an empty cluster | 32 |
| `--all --replace --at` | 39 |

## Not tried

- An object store. Every archive was a folder.
- Partitions, more than three nodes, and nodes that die in the middle of a restore. They were killed between steps.
- Damaged archives, and the end of the retention. A scene with 8 s of retention ran for a minute, and no match's folder went in that time.
- Wrong clocks, forced deletions, tenants and expiring matches within the random histories. Each had one scene by hand.
- HTTP calls, webhooks and connected players across a restore.
- Revision 6 and earlier. `restore_model.py` and `mixed_restores.py` played those, and are deleted with `busy_restores.py` and `bounced_restores.py`.
- A release build.
