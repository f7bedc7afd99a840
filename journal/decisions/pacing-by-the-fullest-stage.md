# Background work is paced by the fullest stage

## The problem

[Timers' shares](timers-share.md) counted only the world's thread. A job that rewrote watched rows got 80% of that, and each of its microseconds cost the view actor several, so replies took seconds.
The executor does stop for a view actor that is behind, but only after 160 ms, and the job still got its tenth. Separately, timers fired strictly in order, so 300,000 that were due together made a game's tick seconds late.

## What to measure

| Signal | Verdict |
|---|---|
| The view actor's share of its time | It misses the gateways, the replicas and a lack of cores |
| The executor's ping of its view actor | It misses the gateways, and comes too seldom |
| **How long changes take from their commit to a gateway** | Chosen. Gateways measure it already, and it covers every stage on every voter |

A gateway reports only when the *least* wait of 20 ms is over 5 ms, as CoDel does. A burst that drains is no sign of a full stage, and a calm world sends nothing.
The primary takes off the length of one tick, or a job in pieces of 10 ms would slow itself in an empty world.
A second reader found that a game's tick of 10 ms, with nothing in between, was reported too, which would keep a job at a hundredth of an idle thread. A run of waits now ends when changes were committed after the last ones came.

The share starts at a tenth and grows by 6% every 50 ms in which it is used, so it takes under 2 s to fill an idle thread. A report cuts it by a quarter to three quarters, by the length of the wait.
In a model where players take half of the later stage, and the job costs that stage 1, 5 or 20 times its own time, the job gets over 30% of the stage and the p99 of the wait is under 15 ms.

Ordinary timers are slowed in this way only while ticks leave some undone. A game's own tick is never put off for its watchers.

## Deep pipelines and a slower replica

With 10,240 transfers in flight the primary's thread is full, so a replica that is a little slower falls behind until its gateways refuse calls. Taking its standing wait for the primary's own lag would mend that,
but one replica that is slow for its own reasons would then stop every heavy caller, and get them refused. Instead, a wait of over 15 ms shrinks each account's window by an eighth in each round trip, down to 16 calls. A call that waits for its window is never refused.

That was not enough for costly calls, since 16 of them fill a thread. When a second reader ran `hostile` with 2,000 players on a crowded machine, one guest's `floats` had 10,163 honest calls refused as `overloaded`, and 3,251 players invited elsewhere.
The squared prices had kept such a flood to a fraction of the thread. Now, during such a wait, calls of over 0.1 ms get half of the thread between them, and each halves its account's window.
In the model, a voter that is 1.5 times slower stays within 40 ms. The price is that a voter which is slow for its own reasons holds costly calls to that half.

## Passing a burst

| Option | Verdict |
|---|---|
| Take turns among the tables | Every outage would then reorder the timers of an ordinary game, which may rely on their order |
| Treat a table with a backlog as background work | A game with 100,000 timers a second that fell 10 ms behind would get a tenth of the thread, and never catch up |
| **A table with over 1,024 due comes last within the tick** | Chosen, from revision 6. It needs no state, and costs one walk of at most 1,025 index entries for each tick |

As first built, timers that filled every tick starved the burst: a second reader's 256 repeating timers left it none of a tick. So the others pass only for the first half of a tick's allowance, and the second half goes in order.

The simulator's model has the rule, by steps alone, but no simulated game has that many timers due, so only the world's scenario and the benchmark reach it.

Ticks that keep up are now at least 1 ms apart, since each is an entry of the log.
