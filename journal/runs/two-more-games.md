# Two more games, from the manual alone

Every new game has found a cliff in live queries. So a reader who had seen the manual, and none of the engine, wrote two more, of kinds that no benchmark has.
Both modules compiled and were published at the first attempt, with their rules' indexes.

| Game | Is | Rows at the small size |
|---|---|---|
| [Gavel](two-more-games/gavel.rs), in Rust | An auction house, with guild ledgers and a ladder for each season | 10,000 players, 20,000 auctions, 50,000 entries |
| [Marches](two-more-games/marches.ts), in TypeScript | Cards and units for two, in turns, with hidden hands and fog | 4,000 games, 80,000 cards, 32,000 units |

## The method

[`play.js`](two-more-games/play.js) starts three nodes of 94ea0e5d, and connects every watcher with the TypeScript client. For one query at a time, all subscribe, and play 1,000 actions on skewed rows, 20 at once.
Then 25 watchers' rows are compared with a plain model ([one](two-more-games/gavel.js), [the other](two-more-games/marches.js)), which has the queries' text. To run it, put each module in a project from `reprise new`,
build `gavel.wasm` and `marches.wasm` beside the script, generate TypeScript bindings in `bindings`, and install `ws`.

The machine had 150 to 290 runnable threads for 32 cores, so there are no latencies here. Figures are microseconds of processor time over all three nodes, **from one run** unless three are given.
*An action* is by `reprise_world_views_busy_seconds_total`, which includes samples. *A load* is all that the nodes used for each subscription, and anything under about 1,000 is noise.

**No check that was reported found a wrong row.** Views are compared only at rest, so this says nothing of the states in between, or of faults.

## What each query costs

| Gavel: an action | 100 watchers | 3,000, at ten times the rows | Rows sent for an action there |
|---|---|---|---|
| My purse | 10 | 17 | 0.7 |
| A category's cheapest, for my levels | 14 | 41 | 1.1 |
| Ending soon, and not mine | 18 | 215 | 10.1 |
| What I can afford | 82 | 344 | 5.8 |
| A search by name | 17 | 33 | 0.6 |
| What I have bid on | 51 | 80 | 0.8 |
| How often I am outbid | 65 | 84 | 0.1 |
| My wishes' cheapest | 22 | 76 | 0.5 |
| My guild's latest entries; its balance | 12; 10 | 25; 20 | 0.5; 0.2 |
| The season's top | 12 | 17 | 0 |
| My rank this season; the five above me | 15; 16 | 58; 32 | 7.6; 0.4 |
| My guild's donors, each second | 51 | Not run | |
| The guilds' ladder, every 2 s | **644** | Not run | |

| Marches: an action | 100 watchers | 3,000, at ten times the rows | Rows sent for an action there |
|---|---|---|---|
| My games; the same by a join | 32; 58 | 32; 58 | 1.8 |
| My opponents | 15 | 19 | 0 |
| My hands; one game's cards; my games' cards | 41; 46; 79 | 47; 47; 60 | 1.8; 2.3; 4.6 |
| The units that I see; one game's; the enemies' count | 216; 374; 361 | 217; 360; 316 | 1.5; 0.8; 0.5 |
| One game's last moves | 47 | 27 | 1.8 |
| The oldest challenges near my rating; how many | 21; 36 | 52; 123 | 4.9; 41 |
| Others' games to watch | 152 | Did not end. At the small size, **2,872 of 3,000 were refused** | |
| The most played cards, every 5 s | 21 | Not run | |

Most queries cost what they send, whatever the watchers and the rows.

## Gavel's cliff: one ladder, run for every player

    SELECT guild, SUM(points) AS total FROM standing WHERE season = (SELECT season FROM calendar WHERE id = 0)
    GROUP BY guild ORDER BY total DESC, guild DESC LIMIT 20 EVERY 2 S

It is the same for everyone, and the manual says that equal queries are evaluated once. But a sample counted as personal if it had any subquery while *any* table had a rule, or a colon anywhere in its text.
That was caution: a rule can take a subquery out of one player's plan, so the plan's tables do not say whether players may share it.

**The rule now:** a sample is shared if its *text* names only public tables, and never `:caller`. The parser notes both, at any depth.

| An action, with 1,000 watchers, in alternate runs | Before | After |
|---|---|---|
| The guilds' ladder | 5,646; 4,684; 5,112 | 24; 34; 30 |

With 3,000 watchers it took 2,597 before and 51 after, in one run each. The window is about one period, so it holds one run of each series or two. The new binary had no LTO or profile.

| Option | Why not |
|---|---|
| Compare the players' plans | Each sample is planned afresh from its text, and one-off plans have no equality |
| Share between players whose rules find the same values | It would serve a guild's donors too. But a series would have to split whenever someone left a guild, and a mistake shows hidden rows |

## Marches' cliff: a list without me

    SELECT * FROM game WHERE NOT is_over AND north <> :caller AND south <> :caller ORDER BY turn LIMIT 10

None of its tests is an `=` or a range, so it counted against the 128 comparisons that a node tries on every change of a table. The guide gave only the limit for one player, which it was far below. It works in any small test, and fails at launch.

But a list is not tried on every change. Once it is full, only rows up to its last find it, and most rows pass a `<>`, so it fills.
**The rule now:** under a limit, a test that only excludes some listed values is left out of the allowance, as `NOT IN (SELECT …)` already was. The budget for idle work bounds a list that stays short.
Patterns and comparisons of two columns still count, since few rows may pass them.

| With 1,000 watchers | Refused | An action | Rows sent for it | A load |
|---|---|---|---|---|
| Before | 874; 874; 873 | 261; 262; 241 | 5 | 510; 540; 600 |
| After | None | 2,566; 2,293; 2,326 | 40 | 2,490; 2,320; 2,900 |
| Before, with `is_over = FALSE` (one run) | None | 188 | 40 | 520 |

**A wrong guess.** The refusal was taken for the whole cliff, and it hid a second. `NOT is_over` is planned as `is_over <> TRUE`, which the index on `(is_over, turn)` does not serve. So each load and refill reads all 4,000 games.
This workload refills often, since the busiest games are at the head of the list. Spelling it `= FALSE` would have avoided both cliffs. The guide now says so, and the planner is not mended.
With 3,000 watchers none was refused, but the scans made that run take 19 s in place of 3, and the nodes moved many players between them. A repeat did not finish. At ten times the rows, 100 watchers cost 6,542 an action, against 77 with `= FALSE`.

## What is left

- **`NOT flag`, and `<>` on an enum, should be planned as the list of the other values,** as an enum is in a rule. That changes which index a query takes, so it needs the tests of secrecy.
- **Each subscription to a shared sample runs it once.** That is 7 ms for the guilds' ladder, and 170 ms at ten times the rows, so 3,000 arrivals would take 500 s of processor time. The most played cards take 17 ms, and 115.
  It is now the worst cost in both games. The cure is to give a newcomer the series' last rows, which means keeping those, and a position for each query of a load.
- **A sample under a rule is run for each player.** A guild's donors took the nodes from 2,400 to 17,900 µs an action with 3,000 watchers, in a window of 31 s and by an earlier form of the script.
- **Fog costs 220 to 370 µs a turn,** for about one row sent. It does not grow with the watchers or the rows, and was not profiled.
- Loading a rank took 5 to 10 ms at ten times the rows, against 0.7, though an index has all that it tests. It was not profiled.

## Where the manual misled

| It said, or left out | Now |
|---|---|
| Equal queries are evaluated once | Which samples are shared, and that each subscription runs one |
| One player may have 32 comparisons that no index serves | That all of a node's players have 128 between them |
| A boolean column by itself is a condition | That `NOT flag` uses no index |
| A limit puts its rows in the table's cache | That two lists on one table mix there |

## Mistakes in the method

- The nodes' whole processor time was the first measure. Pings to 3,000 idle sockets hid every query but the samples.
- One thread ran the model and all the clients. Whenever it was starved for 15 s, the nodes closed them all, and they never all got back. Nine large runs were lost so, or to connections that timed out.
- The script at first printed only three kinds of trouble, and moves between nodes could fill those. That would have hidden a wrong row in Gavel's rank and five above at the large size, in the third run of Marches after the fix, and in its run with 3,000. The first two were run again, and were right.
