# Memory for indexes of visible rows is reserved as if no row were hidden

**The problem.** A write that makes a row visible leaves the world no larger, so no cap refuses it, and yet it adds to the indexes of visible rows. On nodes with 24 MiB for
their worlds, 17 MB of hidden rows became 30 ([N94](../bugs/queries/N94-visible-indexes-pass-the-room.md)). **The rule.** Memory is counted at the last write that can be refused.

## Options

| | Why not, or why |
|---|---|
| Have a cap refuse a write that makes the copies heavier | The planner's reading of a rule would decide outcomes, in every replay and every later release. And a full node would refuse to uncloak a ship |
| Count the indexes of every table with a rule twice, in the world | It needs no planner, but most rules are like `owner = :caller` and have no copies at all |
| **Each node reserves what the copies would take with every row visible** | Chosen. The figure follows exactly from the trees' weights, so a write pays nothing. Only the caps that a primary logs change, so no revision is needed |

An upgrade's room counts the reserve too. A restore is now given its predicates with its first step: its copies used to be made all at once when it opened, uncounted.

## The first attempt failed its test

With only the reserve, every row still became visible. A cap follows the writes by about 120 ms: a node measures, pings, and the primary looks. The test's last four imports took less than that.
For ordinary rows such an overshoot ends there, but hidden rows that have got in can be made visible at any later time. So a world with such indexes is capped *ahead of need* once its nodes have under
512 MiB left: at its size plus half of what is left. That is worked out twice a second, from the size of the time before, since adding a fresh size to a stale figure counts the same memory twice.

A capped world can still delete some rows and add others that need more of the reserve, so its cap falls by as much as the reserve grows.

## What it costs

A node is full sooner, by the keys and indexes of its hidden rows in tables whose rule shows some rows to everyone. An upgrade to such a rule needs room for every row. One test said the opposite, for
`id < 2000` on 17 MB of rows. It now has a world of half that size, and a second test requires the refusal. In a node's last 512 MiB, such a world may be refused a burst that takes over half of what is left.

## What was left

One transaction that freed as much as it took always stood. So a module could trade plain rows for rows that need the reserve, within one call. From revision 7 [a cap refuses that](../bugs/queries/N94-visible-indexes-pass-the-room.md).
