# Two games that were written from the manual alone

Both ran on three local nodes and 16 shared cores at 99bae1f1, once at each size and for 10 s, so latencies are noisy. Their totals always matched. Each found a cliff in live queries. [Cheap lists and counts](../decisions/cheap-lists-and-counts.md) has what was done about them.

## An auction house

Each player starts with 50 listings, trades every 2 s and changes page every 10 s. A page watches `category = c AND level BETWEEN a AND a + 5 ORDER BY price LIMIT 20`, and the `COUNT(*)` of the same.

| Players | Refused as `overloaded` | Reply p99 | The view thread |
|---|---|---|---|
| 1,000 | 0 | 106 ms | 46% |
| 3,000 | 76% | 5 s | Full, with 8 cores idle |
| 3,000 without those two queries | | 23 ms | |

78% of that thread is in `live::derived::rebind`, which reads and sorts about 1,500 rows for a top 20. Four view actors still refused 78%.
The obvious index, `(category, level)`, makes it worse: the planner then prefers it to `(category, price)` and sorts. With the search alone, that took refusals from 4% to 78%.

## A quiz

Everyone answers every 5 s, and watches their rank: `COUNT(*) … WHERE points > (SELECT points … WHERE owner = :caller)`.

| Players | Closed as too costly to follow | Reply p99 | The view thread |
|---|---|---|---|
| 2,000 | 0 | 50 ms | 15% |
| 3,000 | 2,604 | 2.8 s | 35% |
| 5,000 | 4,959 | 3.1 s | 21% |

77% of that thread's time is in `live::derived::passing::pass_on`, which seems to visit each player who is overtaken. The bound on work then closes honest players on a thread that is mostly idle. Without the rank, 5,000 play with no refusal.
