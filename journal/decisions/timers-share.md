# A share of the thread for timers

## The problem

One tick, of at most 256 timers or 1 ms of metered work, was in the log at a time. So timers got 1 ms for each round trip: a fifth of an idle thread, and a
fiftieth of one that had 50 ms of calls waiting. Yet a single long timer could take most of the thread, since nothing timed it. And all timers
stood in one line, so a game's tick waited behind every job that was due before it.

## Options

| Option | Verdict |
|---|---|
| Timers as an account in [the callers' queues](scheduler.md) | Nearly every rule there is wrong for them. They cannot be refused, a long tick must not cost its square, and they need several in the log just when they are costly |
| A tick for each timer table | No table would delay another, with no word from the module. But a heavy tick that must be prompt looks the same as a heavy job, and a game with six timer tables would log six ticks for one |
| A fixed share | Wastes an idle thread, or is too much of a full one |
| **Two kinds of timer, each paid from what the work before it leaves, with a least share** | One small type, used twice. A module with no background timers replays as before |

What is left over is measured over 50 ms. Earning it at each report from the executor would overpay, since calls come in runs: the gaps would earn in full,
and the runs would still earn the least share.

A tick that finds nothing due is harmless, so several may be in the log. The window grows only while ticks leave timers undone, and so the busy world still
has one at a time.

**Timings alone overstate what is left over.** They omit the passing on of changes and the time for which the thread had no core, and say nothing of slower
replicas. So endless background work could keep 32 ticks waiting, and a thread that is behind holds heavy callers back. Those callers were not refused either,
since only calls counted as work that they had waited for. Now a world that is behind gives timers only their least shares, and ticks count as work. The
figures below are from before this.

The new input and trigger took no revision. No binary that lacks them can be in a cluster with this release, and no earlier log has either.

## Measured

One run of each, on three nodes with 8 cores in all and flushes of 2 ms. 1,500 timers that repeat every millisecond make an endless backlog, while one
client calls over HTTP. Before, they were ordinary timers, and after, background ones.

| Each timer takes | Fired a second, before | After | The calls' p50 and p99, before | After |
|---|---|---|---|---|
| A few microseconds | 62,000 | 193,000 | 5.4 and 7.4 ms | 7.0 and 19.7 ms |
| 3 ms | 226 | 266 | 4.5 and 11.7 ms | 8.0 and 10.0 ms |

266 timers of 3 ms are the 80% that was meant. Short ones fill more than that, since only their running is timed and not the passing on of their changes, and the
calls' tail pays for it. The `timers` benchmark has not been written, so its targets have not been checked.

## What is left

Ordinary timers still stand in one line, so a burst that is not marked as background delays a tick, though for less long. The pauses for timers that
loop or breed are still inside the world. A rehearsal fires timers at the ticks that were logged, so it misses one whose kind the candidate changes.
