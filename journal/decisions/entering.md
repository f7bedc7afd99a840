# Why 15,000 players could not enter

## The problem

In two runs of three, `capacity` gave up after 45 s of waiting for 15,000 players to enter. `dce1050` had let them in each time. We looked for a new limit on sessions, views or addresses.

## The cause was in the benchmark

It waited for every seat to have a player with a view *at one moment*. But 0.2% of players leave each second, which is 30 of 15,000, and a replacement needs a
connection, two commits and a view. At 5 ms a commit, half a seat is empty on average. At 150 ms, 15 are, and all are full in about one look of e^15.
So the report said that players could not enter whenever the world was slow, and `efa92482` was slower.

The old nodes, with 15,000 players on 32 cores. Once each seat had had a view, the seats were counted 800 times, 10 ms apart.

| Stolen | Each seat had had a view after | Empty seats: median, most | Counts with none empty |
|---|---|---|---|
| 8% | 6.4 s | 5, 20 | 26 |
| 23% | 7.4 s | 15, 31 | 5 |

Neither of those runs would have failed outright, so the failures themselves are inferred. The arrivals alone take 6.0 s, and 8.0 s for 20,000.

## What was done

The wait ends when each seat has had a view, and is reported as `entry_s`. The arrivals are as they were. A failure now says how many
entered, and counts the reasons that players were given.

| Players | `entry_s` | Stolen |
|---|---|---|
| 15,000 | 6.3, 6.6; with the old nodes, 7.2 | 12 to 18% |
| 20,000 | 10.04; with 8 cores for each node and for the players, 14.4 | 10 to 11% |

So 20,000 missed their 10 s in both runs, on a machine that could not hold them.

A second reading found the new wait looser in two ways. A world with too few places could pass, since players took turns in them, and `capacity` forgives 2% of the actions.
So no more seats may be empty than are left in a second: 30 of 15,000, and none of under 500. And the clock began once the generators had started, when players were already arriving.
It now begins when the first is due, so the figures above are a little too low.

## What is left

Nodes that are starved of cores do fail. With builds taking most of 16 cores, 173 of 15,000 players were still out after 45 s, beside 858,000 refusals and 101,000 moves from a
node that had gone silent. Each such move costs a session and a view, so it adds to the load that caused it. That is a matter of overload, and was not changed.
