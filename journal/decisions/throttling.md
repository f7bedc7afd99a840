# Throttling in the world, and not only at the door

[The scheduler](scheduler.md) has since replaced all of this.

## The problem

A budget stops one call. If `gather` starts to loop, its 3,600 calls a second ask for 3.6 s of every
second. And a call's cost is known only after it has been logged: a session may have 4,096 in flight, so
one player could put 41 s of a 10 ms reducer into the log before the first was seen to loop.

## Options

These were weighed by arithmetic. Only the last was built.

1. **Refuse at the gateway, from the costs that the executor reports.** It needs no replicated state, but it
   does nothing about what is already in the log.
2. **The same, with a bound on the budgets in flight.** To keep a stall under 100 ms it would allow about
   100 calls. `transfer` has 2,560 in flight, and a busy world about 150. A window that grows with good
   behaviour is no better, since cheap calls earn it and looping ones then spend it.
3. **A rule within one log entry**, such as "after one call exhausts its budget, its caller's others are
   skipped". It is deterministic without state. But entries are 200 µs apart, so dozens are committed before
   the first has run, and each would cost a whole budget.
4. **Tabs in the world's state**, in metered work and logged time. The gateways keep a copy of the verdicts.

The fourth turned out to be the smallest, too: there is one policy, in `world/src/tabs.rs`, and the
gateway's part is a table of deadlines. In a test, 5 of 1,000 looping calls in one entry run.

## What followed from it

- **The numbers decide outcomes**, so they could not be settings that differ between nodes, and as constants
  the simulator would never have reached them. They are an input, which the primary logs.
- **A throttled HTTP call keeps no receipt.** With one, the retry that it is told to make would be refused for
  ten minutes. Without one, a repeat of the same attempt further on in the log may run. So the gateway says
  429 only if it proposed the call once, and 504 otherwise.
- **A tab for each caller is not enough, and a tab for each reducer is too much.** When `gather` loops, no
  player calls it often enough to be barred. But a reducer's tab can be filled by two fresh guests a second,
  and guests are free. So newcomers have a tab of their own. A session's id is the position where it opened,
  so two remembered positions give every session's age. Someone patient can still age some sessions:
  see below.
- **Breeding timers are cheap**, so no cost gives them away. They are known by what they do: fire late, and
  leave more timers than they found.
- **The model is told who is barred**, since that rests on metering. It works out for itself what a bar
  refuses or delays, and that nothing is refused without one.

## Patient vandals

A caller may waste 1/800 of the time and the regulars 1/50, so 16 aged identities kept a reducer shut. We had thought that only
costly identities could help. But the world need not treat the regulars alike: those who have lately taken more than a thousandth
of the crowd's share are now barred when its tab is half full. They can then never fill it, and the total is what it was. A tab of
their own was the first idea, and would have doubled what a reducer that loops for everyone can waste.

The table gives the tenths of the first ten seconds in which an honest regular was refused, while aged vandals looped as often as they could.

| Vandals | 1 | 8 | 16 | 40 | 100 |
|---|---|---|---|---|---|
| Before | 0 | 18 | 99 | 100 | 100 |
| After | 0 | 0 | 0 | 12 | 42 |

What is left is each vandal's first loop, which they can repeat every 50 s. So it takes a thousand to keep a reducer shut. One identity
with 200 sessions never could: a tab is the identity's.

## Measured

One run of `runaway` with 2,000 players, 5 s stretches and an unoptimised (`opt-level = 1`) build, on a
32-core machine with a load average over 100. It shows that the mechanism works, and nothing about the targets.

| Stretch | Others' reply p99 |
|---|---|
| Nothing loops | 34 ms |
| One looping call a second | 36 ms |
| Every gather loops | 34 ms |
| 300 calls a second loop for 10 ms | 93 ms |

`stop_ms` was 2.2 and the longest stall 43 ms. Of 1,501 long loops, 13 ran. No gather was refused from a
second after the cure.

A release build with 5,000 players, at a load average of 90, had a p99 of 102 ms before anything looped. In the
second and third stretches it was overloaded: 24,909 other actions were refused, and a replica shed its players.
We could not tell how much of that was the loops and how much the other work on the machine.

## Long loops

On a quiet machine `runaway` still missed: everyone else's p99 was 55 to 76 ms against 15. All of it was in the last
stretch, and there were two causes.

An empty loop took [several times its budget](metering.md#fuel-in-a-register) to stop. Mending that brought 54 ms to 24,
in a run with 1,000 players. The rest was the policy. A fiftieth of the time in pieces of 1 ms goes unnoticed. In pieces
of 10 ms, more than one action in a hundred waits for a piece, which is what a p99 measures.

| Option | |
|---|---|
| A smaller share for all waste | Fewer vandals could then shut any reducer, to cure what only long ones do |
| Charging the square of the time, as the waiting that it causes goes | One honest 10 ms mistake would bar its caller for over a minute |
| Doubling the bar at each offence | It needs a count that a vandal can reset with a call that succeeds |
| **Waste beyond a call's first millisecond counts four times, on the crowd's tab alone** | The only one built |

The price is that a long reducer which has looped for everyone takes up to two seconds to come back, and not half of one.
Three runs of each in turn, with 1,000 players on an 8-core EPYC virtual machine:

| | Before both | After |
|---|---|---|
| A loop is stopped in, ms | 2.4, 2.9, 2.5 | 1.2, 1.3, 1.3 |
| Others' p99 while nothing loops | 5.2, 5.6, 5.4 | 4.9, 5.2, 5.2 |
| The same in the worst stretch | 27.3, 29.9, 31.6 | 5.7, 5.7, 5.8 |
| Longest stall | 25.7, 27.1, 26.9 | 14.2, 14.7, 15.1 |
| Long loops that ran, of 4,500 | 33 | 10 |

## What went wrong

A breeding timer went into the `mischief` module for a test. The simulator calls that module's reducers at
random, and spent minutes in its model feeding rabbits. They now breed for ever only when asked by name.

The simulator then found a real bug, in 2 of 600 seeds (51 and 528). Tabs were paid off by the world's time,
which never goes back. So when the cluster's clocks were put back by 25 s, that time stood still, and a bar with
3 ms to run lasted until they had caught up. Tabs now also count the time that passes between batches while the
world's is waiting.
