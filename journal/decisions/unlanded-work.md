# What was kept of a411dcb7

a411dcb7 followed 495c5681, called itself 0.2.0, and never landed: two of its 2,323 tests failed. It mixed fixes with new features and tuning, and changed revision 6 after 495c5681 had released it.

**The choice.** Landing it whole would have added SQL functions, `\copy`, kept sets, history from a running cluster and congestion control to a product whose bugs are mostly where features meet. Its changes to revision 6 would also have replayed 495c5681's logs differently.
So its fixes were taken one by one, under revision 7 where they change what an input does, and the old data was recorded again with 495c5681's own binary. [The patch](unlanded-work.patch) has all of its code, and applies to 495c5681.

| Left out | Its entry |
|---|---|
| `CASE`, casts, intervals, functions and `\copy` | [SQL's functions](sql-functions.md) |
| Long `IN` subqueries and ordered limits over several ranges | [Kept sets and lists](kept-sets-and-lists.md) |
| Slower writes to watchers on a full network | [Congestion](congestion.md) |
| Cheaper plans, scrapes and trimming for thousands of worlds | [Many worlds](many-worlds.md) |
| Comments on the switches that are off | [Switches](switches.md) |
| Its figures | [For the release](../runs/figures-for-the-release.md), [on separate machines](../runs/launch-night-on-separate-machines.md), [other games](../runs/other-games-at-426de64a.md), [the onset of loops](onset-of-loops.md) |

Its checks still say something about today's code: [93,200 seeds](../runs/two-hundred-thousand-seeds.md), [nightly](../runs/nightly-before-the-release.md) and [the promises](../runs/promise-check-for-the-release.md).
