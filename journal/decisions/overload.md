# Refusing by the wait for a thread

## The problem

A gateway refused calls only at 32,768 in flight. With four gateways on each of three nodes, that is seconds
of queue. Replicas would then send their clients away for lagging, and those clients would reload their views
on the next node. No smaller count would do: `transfer` keeps 2,560 in flight while all is well, and half a
second of failover leaves 15,000.

## What to measure

The first plan was CoDel's: the time from a call's admission to its answer. But that includes elections, the
network and the flush, and refusing calls shortens none of them. Behind a 200 ms link, a 50 ms target would
shrink the window to nothing. Subtracting the least time seen lately creeps upward under a lasting overload.

So the signal is the wait from an entry's commit until the gateway has its results. It is nearly zero when
the threads keep up, whatever the disks are doing. The price is that a disk which is too slow for the load is
met only by the fixed bounds.

## What to do about it

These were weighed on paper. The last was built, and is tested against a model of a queue in
`gateway/admission.rs`.

1. **Refuse while the wait is long.** The signal is as late as the queue is long, so it would swing, and
   refuse everyone alike.
2. **A window that grows and shrinks**, as TCP's does. A gateway with only quiet players would shrink too,
   because of a flood on another.
3. **A window worked out afresh**: the calls lately answered in the time that one should take. A sender with
   `n` in flight may go 1/(n+1) beyond it. There is nothing to converge, and a flood meets the limit while a
   quiet player is still well within it.

While it is refusing, a gateway lets replies wait for the connection's next write. Otherwise each refusal
would cost a write, as much as the answer that it replaces.

## Replicas

A replica runs what every node admits, so refusing its own clients may not save it. Slowing the world for one
slow machine would break the rule that a slow replica costs no latency. So one that is alone in being behind
sheds its clients, and at worst skips to a snapshot. The world slows only for a majority, and then no one
sheds. Peers are told 160 ms before clients are, or two replicas that fell behind together would both shed
before hearing of each other.

At first any majority that was behind slowed the world, and an idle one refused calls after a slow compile
([real-processes.md](real-processes.md)). It now takes a backlog of 256 new entries, a figure that was chosen
and not measured.

## Found by reading the queues

- The shell passed on an executor's effects only at the end of its turn, which is longest just when the
  gateways most need news.
- Gateways repeated a call after 250 ms without an answer, which would lengthen a queue that was that long.
- The kernel would take megabytes for a client that was not reading, before any update could be merged.
- 8,192 HTTP connections could each hold 2 MiB of JSON.
- Nothing bounded the changes on their way to a gateway.

## Measured

One run of `overload` with 1,500 players, 8 s and an unoptimised (`opt-level = 1`) build, on a 32-core machine
with a load average of 70 to 100. The peak was 50,000 answers a second, and 1.99 times that was offered.

| | |
|---|---|
| Answers, over the peak | 1.21 |
| Commits, over the peak | 0.76 |
| Answered within, median and p99 | 49 ms, 362 ms |
| Memory, over steady | 1.09 |
| Back to normal | 0.5 s |
| Players who lost their node | 0 |

The first figure flatters. Lanternfall's players regain 20 stamina a second, so at 67 actions a second many are
denied, which is cheap. The second is harsh for the same reason. That is why the benchmark prints both.

A release build with 5,000 players, at a load average of 90 to 130, showed a flaw in the benchmark. One slow step
ended the search at 33,000 a second, and the "overload" then answered 1.72 times that. The search now takes
three such steps in a row.
