# An outside check of the core at b27bd50b

No confirmed write was lost outside an accepted loss, and no read or view was wrong. Three bugs were found. One makes timers fire early, and two refuse reads. 495c5681 has all three.

The release binary ran as separate processes. The machine was overloaded throughout, with up to ten runnable threads for each core.

## The finds

| Id | Grade | What happens | Promise | Cause, by reading |
|---|---|---|---|---|
| B3903 | 2 | One voter's clock is slow, and the nodes restart one at a time. A call to an idle world then runs in the past. With default settings, a timer that it set for 300 s fired after 240 | TIME-2, TIME-4, FLT-19 | A restarted copy takes its last entry's time for the present. The slow clock holds the step back for a minute, and calls run meanwhile |
| B3902 | 3 | While a world waits for an absent voter, a sleeping copy refuses the local read that wakes it. A retry works | FLT-19 | `act_on` gives up any query that needs a sync on a copy that is cut off. B308's test retries, and so misses it |
| B3901 | 3 | A query that takes longer than `--sleep-after-ms` gets 503 each time, if nothing else uses the world | FLT-19 | A running query does not keep its copy awake. The copy sleeps, drops the answer and starts again |

Each passed with its trigger left out. One try did not show B3901 with the default sleep on nodes that had little memory.

## The records

| Requests | Nodes | Runs | Faults | Calls | Result |
|---|---|---|---|---|---|
| Sockets, views, keyed calls, SQL, imports and publishes | 3 or 4, and 1 that grew | 12 | 128 | 396,990 | Held |
| The same, with drains, retirements and new addresses | 8 | 2 | 43 | 113,140 | Held |
| The same, through a rolling upgrade from 495c5681 in which one node went back | 3 and 8 | 4 | 73, with the restarts | 166,600 | Held. None of 58,054 calls on sockets was refused during the upgrades |
| Messages, matches and deletions, with faults at each mix of versions | 3 | 1 | Not counted | 9,278 | Held |
| Messages, HTTP calls, deletions, forks and matches. One run accepted losses | 3, 5 and 8 | 5 | 75 | 82,135 | Held |
| Messages to about 390 matches as they expired | 4 | 2 | 37 | 6,079 | Held. B1111 did not show |
| Sleeping worlds with timers, jobs, webhooks, read copies and 359 matches | 3 to 8, in three zones | 6 | 84 | 6,830 | Held |
| The same, through a rolling upgrade | 4 | 2 | 38 | 2,319 | Held |
| The same, while one clock or all leapt | 3 and 5 | 5 | 50 | 4,905 | B3903 |

The faults were kills, stops, pauses, cuts, reboots, power cuts, wrong clocks, and disks that were wiped, old, damaged, stalled or full. A bout of overlapping faults counts as one.
Sleeping worlds slept after half a second or less, and were repaired after six. The three checkers caught all 27, 9 and 20 kinds of spoilt record.

The new checker for sleeping worlds was changed after three failures:

- It wanted three zones a minute after a zone had returned, but a world that has moved stays for two minutes. With the same seed and a longer wait, the zones were apart 118 s after that check began.
- It now excuses the time of a call that is made beside a slow clock, and the lateness of its timer. That is B3903.
- Its own test then spoilt a timer that was excused. It now spoils them all.

## Three fixes

| Fix | What was tried | Result |
|---|---|---|
| B1106 | A lone founder was stepped through its founding, and its folder kept at each change. After growth to three, it was put back to each of 52 such images, with its peers in reach | It never answered from the past. With its peers cut off it did so from 11 of 11, which is N46 |
| B1110 | Local reads woke copies of waiting worlds, while the absent voter returned | No panic. That says little, since B3902 refuses such a read before it reaches the mended step |
| B1113 | About 7,000 reads of all kinds, while copies slept and woke, read copies came and went, and nodes fetched snapshots | None was stale. No copy was rebuilt to an earlier state under a read, which takes a poison input or corrupted memory |

## Not covered

Corrupted memory, poison inputs, quotas, overload, the expiry of receipts and sessions, large worlds, TLS, and the client libraries.

## Leads

- B1110 needs another try once B3902 is mended.
- By reading, B3903 needs no restart if an idle world moves to a node that then leads it.
- While a world waits, a local query with a mistake in it gets 503 and not 400.
- A publish to a cluster that was never founded blames its revision, and does not mention `cluster init`.
- The manual does not say that a repair can leave two voters in one zone for two minutes after the third zone has returned.
