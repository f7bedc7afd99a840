# A second reading of gaps and clocks

A second reader tried to break [the handover of unsent log](../decisions/unsent-log-belongs-to-the-node.md) and [the waits for clocks](../decisions/time-in-doubt.md), at c1d4731f. Each trial on real nodes was one run.

## What broke

**A node that missed a forced deletion extended the deleted world's archive.** It was down with a spool, and restarted once the archive was back. The sender took a copy that was still on the disk for proof that the world lived,
and sent three segments beyond the end before the directory could say otherwise. f116f0ee sent none in the same story.

A spool now waits for the directory, or for its world to serve. If neither comes in ten seconds it goes anyway, as on f116f0ee: that node may be the last of its cluster, and its spool the only record of acknowledged writes.
The scenario `voter_with_a_spool_misses_a_forced_deletion` failed in 3 of 4 seeds before the fix, and in none of 20 after it. Real nodes agreed.

## What held

- A rolling upgrade from f116f0ee in an outage, with writes throughout. Every node had spool files of both releases. All 270 writes then reached the archive, with no gap, and no file was left.
- The missed deletion, with the unsent log only in the copy's own log. Nothing was sent.
- `due_snapshot`, the bound at a new era and `make_room` were only read, and no fault was found. Entries that an accepted loss gives up go only to the old life, as they would with an archive that works.
- A reboot of three nodes, of which one came back with a wrong clock:

| That clock | The world had been idle for | First write after |
|---|---|---|
| An hour fast | 7 s | 0.3 s |
| Two days fast | 7 s | 0.3 s |
| An hour slow | 7 s | 0.5 s |
| 70 s slow | 85 s | 60.1 s |

So one wrong clock does stop play, for a minute after a reboot, if it is over a minute slow and still later than the world's last entry. The nodes cannot tell that from two clocks that have booted ahead, and a step cannot be undone.
The design asks for that wait, and for more. By the code, a world that hears only two voters also waits if either clock is wrong, which the design does not ask for. It cannot tell which of them is.

`sleepers_in_debt.py kill delete --spool` failed by its own fault. The archive does not know of a forced deletion, so the manual says to name that world in `--except`. The script now does, and passes.

With the narrower liveness check, every directed scenario passed, and so did 1,599 of 1,600 storms (seeds from 0 and from 5000). Seed 5265 misses its 20 s, as it did before this reading's changes, and is open.
A quarantined voter needs a snapshot from beyond the poison input. Its peers take 11 s after the storm to finish an earlier one, and are still checking the next at the deadline. No log was handed over in that run.

## The checks and promises that changed

| What | Judgement |
|---|---|
| The simulator's liveness | It was too loose. Any report gave a whole further minute, however short the wait, on the node's own word, and each new report gave another. The excuse now needs calendars that differ or a leap's alarm, ends with the world's next input, and never outlasts the storm by over a minute. While it lasts it still covers every world |
| A match's time may reach its template's | As strict as it can be: the template is held to the old bound |
| `outage_of_a_day` is a minute shorter | Its assertion is the same. A longer outage waits by design, which `outage_of_two_days` checks |
| `forget-a-spool` was removed | That left the code it spoiled with no test. A unit test in `backup/mod.rs` now fails without that code |
| The excuse for a gap, and BAK-13 | Stricter |
| The tests of the spool | As strict, and more of them |
| TIME-2 | Weaker, as the design requires: progress (LIVE-2, LIVE-3, LIVE-5) now waits for TIME-15. Its wording now confines the exception to progress |
| The fault test | Unchanged, and not run |
