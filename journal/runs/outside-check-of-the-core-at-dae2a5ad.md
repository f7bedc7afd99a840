# An outside check of the core at dae2a5ad

This repeats [the check at b27bd50b](outside-check-of-the-core-at-b27bd50b.md) after the round's fixes, on fresh seeds. All 22 of its scenes held, with their checkers unchanged. One new scene found one bug, in which a key runs twice.

The release binary ran as separate processes. The machine was overloaded throughout, with about two to five runnable threads for each core.

## The find

| Id | Grade | What happens | Promise | Cause, by reading |
|---|---|---|---|---|
| B4501 | 2 | A token is issued again under its name. A different call under a key that the first token used then runs, where 409 is owed. A retry of the first call, which ran, gets 409 | RUN-8, RUN-7 | A namesake's receipt answers only the same request, in case two names share their 24 bits. The manual says that keys belong to the name |

It needs no fault, and showed in two tries of two. With the first token kept, the second call got 409. b27bd50b has it too. In 495c5681 even the same call runs twice, which is B2007.

## The records

| Requests | Nodes | Runs | Faults | Calls | Result |
|---|---|---|---|---|---|
| Sockets, views, keyed calls, SQL, imports and publishes | 3 or 4, and 1 that grew | 7 | 87 | 334,330 | Held |
| The same, with drains, retirements and new addresses | 8 | 1 | 25 | 91,183 | Held |
| The same, through a rolling upgrade from 495c5681 in which one node went back | 3 and 8 | 2 | 38, with the restarts | 118,001 | Held. None of 27,752 calls on sockets was refused during the upgrades |
| Messages, matches and deletions, with faults at each mix of versions | 3 | 1 | Not counted | 28,471 | Held |
| Messages, HTTP calls, deletions, forks and matches. One run accepted five losses | 3, 5 and 8 | 3 | 44 | 73,532 | Held |
| Messages to over 200 matches as they expired | 4 | 1 | 17 | 4,094 | Held |
| Sleeping worlds with timers, jobs, webhooks, read copies and 201 matches | 3 to 8, in three zones | 3 | 46 | 3,930 | Held |
| The same, through a rolling upgrade | 4 | 1 | 16 | 1,010 | Held |
| The same, while one clock or all leapt | 3 | 1 | 11 | 1,084 | Held, but the checker still excuses B3903 |
| New: racing attempts and corrections under one key, while the module changed and the token was issued again | 3 and 5 | 3 | 41 | 11,251 keys | B4501, for two keys in one run. No refused request ran |

The faults were kills, stops, pauses, cuts, reboots, power cuts, wrong clocks, and disks that were wiped, old, damaged, stalled or full. A bout of overlapping faults counts as one.
The three earlier checkers caught all 27, 9 and 20 kinds of spoilt record, and each of the new one's four checks failed on a spoilt record.
After the new scene's first run, its tokens were made to last longer, since two thirds of the attempts had got 401.

## Earlier bugs

| Bug | What was tried | Result |
|---|---|---|
| B3901 | The finder's script | Fixed. A report of 4 s on an idle world was answered three times of three |
| B3902 | The finder's script | Fixed. Five first reads of five were answered |
| B1110 | 480 local reads of sleeping copies of waiting worlds, while the absent voter returned | No panic and no wrong row. 353 were answered, 116 got 503 and 11 got 429 |
| B1113 | About 5,000 reads while copies slept, woke and fetched snapshots | None was stale |
| B1106 | A founder was put back to each of 28 images, with its peers in reach | It never answered from the past |
| N46 | The same, with its peers cut off | Still open: 25 of 26 images |
| B3903 | The finder's script | Still open. A timer for 90 s fired after 60 |

## Not covered

Corrupted memory, poison inputs, quotas, overload, the expiry of receipts and sessions, large worlds, TLS, restores, outages of the archive, and the client libraries.
A reboot here empties the node's mark, but keeps the machine's boot id. So the new file of the clock's leads outlives it, as it would not outlive a real one.

## Leads

- When the voter that a world waits for returns, a copy that was answering local reads refuses them until there is a primary. That took up to about 0.1 s, three times of three, with the copy awake. The 116 refusals above had the same message.
- By reading, B4501 also holds for imports and publishes, and after a restore. Only calls and SQL writes were tried.
