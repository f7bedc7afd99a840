# Keeping replies prompt under fan-out

## The problem

At the [baseline](baseline.md) the busy world's median reply was 5 ms, but its p99 was 7 to 13 ms on a quiet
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

The last costs watchers 4 ms at the worst, and up to 22 ms on a crowded gateway. They were not measured one
by one. [docs/PERFORMANCE.md](../docs/PERFORMANCE.md) has them together, against the baseline: about a tenth
fewer cores and 0.4 ms off the median, and no gain in the tail that three runs can show. Both targets are
still missed.

## What is left: the world's thread

It costs about 12 µs an action on an 8-core EPYC virtual machine, of which 8.4 µs is marginal, so it is
between a third and a half busy at 30,000 actions a second. We expected a hot spot, and there is none:

| Share of its samples | In |
|---|---|
| 12 to 16% | Matching changes to views |
| 13% | Looking rows up, nearly all of it waiting for memory |
| 7% | Waking gateways |
| 4.5% | Copying memory |
| 4.5% (17% in `transfer`) | Reading and writing the module's fuel counter around host calls |
| 3.5% | Keeping changes for resumes |

So 15,000 players, at 90,000 actions a second, do not fit on it with room for a short tail. Three ideas have
not been built: matching on another thread ([the first option here](matching-on-the-worlds-thread.md)),
fetching the rows that a session touched last time before its next call runs, and keeping the fuel counter
where the host can reach it directly.

## A comparison that measured nothing

Our first side-by-side run of the baseline and these changes showed no difference at all. The two checkouts
shared one build folder, and the second was never rebuilt. Its six runs are kept in
[baseline.md](baseline.md), as six runs of the baseline.
