# An outside check of the fixes to matches, webhooks and clients, at d514e858

It read the fixes of B4701, B4703 to B4706, B4803, B4806 and B4809, and tried them on real nodes for about 25 minutes. Each find was also run on dae2a5ad, which is the product before those fixes.

## Finds

| | Grade | What | In dae2a5ad |
|---|---|---|---|
| B5306 | 2 | Since B4703's fix, the ids of webhooks that are weeks old can fill a quota. With 1 MiB and 1,500 webhooks a week, some were refused in the third week, and all from the seventh. The fix's way out begins an eighth over the quota, which a world whose reducers fail at the quota never reaches | No |
| B5307 | 3 | A match that was refused as too large stops a publish to its template's pattern before any world is touched. Each attempt restarts its expiry | In part: the command fails, but after it has published to the template |
| B5303 | 2 | An old TypeScript client's `filter` misses the rows in which a variant or a struct has a new optional field that is set | Yes |
| B5304 | 3 | Since B4803's fix, `COUNT(*)` closes an old client once a column named `count` has been converted. That is within the cost that the fix records | No |
| B5305 | 3 | A match that was refused as too large fails `restore --all` and its drill, and the template fails with it. `--except` gets round it | Yes |

## What held

- The cases that first showed all eight bugs now pass. B4806's was replaced by the queries below.
- 28 publishes, plans and imports to a pattern while its matches expired, on three nodes and on five. One failed, as the first lead says. The run on five nodes left no stray world.
- 48 publishes to a pattern on five nodes that were killed and paused, while 190 matches were made. No live match was passed over, and each had its template's row.
- 216 settings, secrets, plans and publishes to matches, after a lull, after a restart of every node, and beside a wiped one. All were taken.
- A larger quota lets a refused match be filled. A restored match takes a publish and a setting.
- A rolling upgrade from 495c5681 under 874 webhooks and as many retries, and 114 matches that were each used at once. Each webhook ran once. The only refusal was B4706, on the old release. Both releases' commands published to a pattern.
- A recorded run with a rolling upgrade, faults and leaping clocks (1,142 calls, 67 matches, 93 webhooks), and one with messages to expiring matches. Their checkers found nothing, and caught all 29 spoilt records.
- A sleeping copy keeps the series of a failed timer and a held outbox through a restart. It loses them once those are seen to, even if it was down meanwhile.
- Old clients with ten live queries in TypeScript, six in C# and five in Rust, through a conversion. The first two were also away during it. None read a converted value.
- 14 typed queries of variants in C#, and 8 in Rust, with optional and plain ones among them.

## Not tried

A world with 200,000 ids of webhooks, the series of failed outcomes, read copies, TLS, and programs built with the last release's clients.

## Leads

- With `--sleep-after-ms 700`, a world slept during its soak and forgot its log, so the rollout stopped with "an error may have been missed". A node that is short of memory may put a world to sleep after two seconds, so it could do the same. It was seen once.
- A publish still takes the world's revision from the status alone, as in B4706. Of 144 publishes and plans straight after a world or a match was made, none was refused.
- A request to a match that is just expiring takes about a second. A command that goes through matches from the oldest can so trail their expiry, and reach none of them.
