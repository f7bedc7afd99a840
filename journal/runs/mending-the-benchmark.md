# Mending the benchmark

## The problem

A review of `d455708` found five ways in which the benchmark flattered the server. The load generator was also about to become
the thing measured: it took 11.5 cores for 12,500 players, in one process that may open 20,000 files.

| It did | Now |
|---|---|
| `capacity` checked four latencies, and not misses, the rate or the fan-out | It checks them all, and wrong answers |
| The longest stall merged the nodes, so a run with 42,920 misses reported 2.2 ms | It is taken for each node. A refusal does not end one. Around a fault, a node that nobody is waiting for has not stalled |
| A watcher with no covering update was left out | That is a miss |
| Rows read and written were constants, read off the game's source | The nodes count them |
| The best depth of `transfer` could have refusals | It cannot |

## What mending it showed

- **The watchers' hole was deeper than reported.** A player who left was taken out of the audience at the last position that their view
  had reached. So one whose view had stopped was not merely untimed: from that moment they were no watcher at all. Leaving now goes by the
  clock. That also lets us judge the three players in four who note no times, by their last position alone.
- **Small worlds never had the defined fan-out.** 2,500 players had 46 to 47 watchers an action, and 500 had 41, since their town is
  small and more of them live at the edge of the map. Under the new rule no such size could hold. Maps for 500 to 5,000 players are
  now drawn smaller, which gives 53 to 54 and 57 to 60. Larger ones are as they were, at 53 to 55.
- **The constants were a little low:** 5.3 rows read and 2.63 written, against 5.9 and 2.7 counted.
- **Our first count of the timers' writes was 13%,** where the estimate had been 21. A timer's own row is moved on before its reducer
  runs, and was left out. With it the count is 21% too.

Counting rows in the benchmark's own model would have worked with old servers as well, but would have been the same assumption in
more detail. Old servers leave those figures empty.

## The world's thread

A thread that spins is always on the processor, so its processor time says nothing. The node now adds up the real time of the
executor's turns. Time for which the thread was preempted is in that, so it errs against us. On the same machine it gave 20.4 µs an
action where an older node's processor time gave 24.1, which includes going to sleep and waking, but on a
machine with no core to spare 26 against 17. So compare old and new only on a quiet machine.

## The generator

| Choice | Why |
|---|---|
| Other processes send their notes to one, which checks them | The `share` scenario, whose processes never spoke, could check no answer. It is gone |
| One mechanism for this machine and for others: a pipe or a TCP stream, and the same messages | Every large run exercises what a run on separate machines needs |
| Clocks are set from the shortest of 50 round trips, and compared again at the end | A watcher in one process is timed from an action in another. On one machine the error was 8 µs |
| Most players drop other people's rows *before* the client's core sees them, having parsed them | A switch in the client's cache would have saved one copy, but put the benchmark into the SDK |
| Those who are checked are sampled 16 times as often | As many views are checked as before: 2,210 against 2,436 in one pair of runs |
| A market for each process | Telling the others of each offer would make the news late, and so make more purchases fail cheaply |
| A busy thread naps in place of sleeping in `epoll` | On loopback the node's `send` pays for waking it |

At 2,500 players on 8 cores the generator went from 2.5 cores to 1.8, and the reply p99 from 10.4 ms to 8.7, with the same server (one run
each). On 32 cores it takes 4.0 for 5,000 players and 8.6 to 9.6 for 15,000. That is less of a gain than we had hoped for, and we have not
profiled what is left. Scenarios with faults still have every player keep the whole view.
