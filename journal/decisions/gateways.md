# Keeping replies prompt under fan-out

## The problem

At the [baseline](../runs/baseline.md) the busy world's median reply was 5 ms, but its p99 was 7 to 13 ms on a quiet
machine, and the three nodes used about 9 cores. The targets are 6 ms and 6 cores. Two flushes explain
about 4 ms. Per-thread figures put most of the processor time in the gateways, and most of that in the
kernel, sending.

## What was changed

| We saw | Now |
|---|---|
| A gateway made every write that was due before it looked at its inbox again, so a reply could wait behind hundreds of sends | It makes eight, and looks again. Replies go first |
| The executor told the gateways only at the end of a batch, so the calls that had waited longest for the flush also waited for all those behind them | It tells them after every 64 changes and notices |
| Sockets were dealt round, and every batch wakes every gateway with a watcher ([threads.md](threads.md)) | A gateway takes 900 sockets before the next takes any |
| The number of sends follows the number of sockets, and not the number of changes | A socket is written every 18 ms, not 14, and down to half as often on a gateway with over 900 |

Both of the last two have since been [replaced](write-delay.md). The last costs watchers 4 ms at the worst, and up to 22 ms on a crowded gateway. They were not measured one
by one. [docs/reference/performance.md](../../docs/reference/performance.md) has them together, against the baseline: about a tenth
fewer cores and 0.4 ms off the median, and no gain in the tail that three runs can show. Both targets are
still missed.

## Where the time really went

Those changes were made from per-thread figures. Next we stamped every action at nine places, from when it was due to when its
reply was read, and sorted the slowest by where they had waited. [docs/reference/performance.md](../../docs/reference/performance.md) has that table.
The far tail was not in the gateways at all, but in [page faults](page-faults.md). The rest is many small waits on top of the two flushes.

| Tried | Result | Kept |
|---|---|---|
| Hold a change for 19 ms from its *commit*, and not for 18 from the client's last write. A client with few neighbours is then written to less often, for the same worst wait; one that has been quiet for 76 ms waits for nothing | Gateways fell from 0.34 to 0.38 of a core each to 0.31 to 0.33 (1,500 players, one run of each, on a machine that varies by as much). The watchers' median rose from 13 to 15.5 ms, and their p99 by about 1 | Yes |
| Let the replicator nap, with an alarm set, through mail that can wait for its next entry ("Let a busy replicator nap…") | 1.00 cores for the three, against 1.00 and 1.02 without | No |
| The opposite: set no short alarm on a busy node, and let its own traffic wake it | 0.83 and 0.83 cores, against 0.90 and 0.90; p99 9.7 and 8.8 ms, against 10.4 and 9.6, on a crowded 8-core machine | Yes |
| Ask the scheduler for short slices, so that a waking thread goes first | p99 7.1 and 7.2 ms against 6.6 and 6.3 on 8 cores. On 32, 6.1 against 6.8, one run each, where the second had a page fault | No |
| Reno in place of BBR, which these machines default to | p50 4.5 and 4.5 against 4.7 and 4.6. Too little to overrule an operator for | No |
| 300 µs between entries, not 200 | A quarter of a core less, and 0.1 to 0.2 ms more | No |
| Announce a turn's first 24 changes at once, and then 72, 216, 256; look for replies after four writes, not eight | Not timed alone | Yes |

The nap was the wrong guess. We had counted wake-ups, and on a virtual machine a timer costs more than the message that it saves.

A filter of the form `column = number` is now tested without reaching for the filter. That kept the column's place across an upgrade that moved
it, so a view could miss rows. The clients' conformance suite found it, and the simulator's upgrades now move such columns.

## Why six cores is missed

At 5,000 players on 32 cores, the gateways take about 3.9 cores, the executors 1.4, the replicators 1.4 and the logs 0.3. About four fifths
of a gateway is the kernel's TCP, for some 200,000 writes a second, and their number is set by the watchers' 25 ms. On loopback the
sender also pays for receiving the packet, and for waking the player's thread:

| The generator has | Gateway cores |
|---|---|
| 8 threads that never sleep | 3.4 |
| 8 threads, as in every published figure | 3.9 to 4.0 |
| 12 threads | 4.5 to 4.6 |
| 16 threads | 5.1 |

We did not build `io_uring`. Entering the kernel and finding the file are about 7% of a gateway's profile, which is all that it could save.

## A comparison that measured nothing

Our first side-by-side run of the baseline and these changes showed no difference at all. The two checkouts
shared one build folder, and the second was never rebuilt. Its six runs are kept in
[baseline.md](../runs/baseline.md), as six runs of the baseline.
