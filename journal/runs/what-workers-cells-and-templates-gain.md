# What workers, cells and templates gain

This compares 34c6607e (*old*) with 4fd06a02 (*new*), which adds [workers](../decisions/replicator-for-each-shard.md), [cheaper work](../decisions/cheaper-work.md), [cells](../decisions/cells.md) and [templates](../decisions/templates.md), among others.
The first aim was to find what got slower. It cannot say which change caused what, and three nodes cannot show what cells gain.

- **Worse: on nodes of six cores, watchers' p99 rose from 81 ms to 223.**
- A slice of a fleet takes a quarter less memory and about 5% less processor time. A core still holds 800 players, and not 1,000.
- The costliest queries take 1.3 to 1.5 times less of the views' time, and ranks under a job 4 times less.
- `transfer` and the busy world show no change.

## The method

It is [the last comparison's](what-the-main-jobs-first-changes-gain.md#the-method), with shorter runs, and each build had its own harness and modules, since Lanternfall changed. Neither had LTO or the profile.
[The script](what-workers-cells-and-templates-gain.sh) is one round. Old and new alternated for three, with fresh seeds. The new build had workers on, which are now off by default, and lacked later changes to when watchers' writes are spaced.

Each cell has the rounds in order. Brackets mark a latency of a run in which the host stole over 0.5%. **None of the 32 runs had a wrong answer, or a miss while it was measured.**

## `fleet-capacity`

The two-core slices ran side by side with `queries`, for 10 s each. The six-core slice ran alone, and there was time for only one pair. The host stole under 0.06%.

| Cores a node; players a core | | µs an action | Reply p50, ms | Reply p99 | Watchers' p50 | Watchers' p99 | GB |
|---|---|---|---|---|---|---|---|
| 2; 800 | Old | 472; 517; 489 | 24; 28; 25 | 47; 57; 47 | 40; 44; 41 | 79; 95; 75 | 8.3; 8.4; 8.3 |
| | New | 464; 484; 458 | 20; 22; 20 | 37; 46; 36 | 42; 43; 39 | 89; 74; 65 | 6.3; 6.3; 6.3 |
| 2; 1,000 | Old | 429; 450; 424 | 28; 30; 26 | 61; 55; 54 | 46; 48; 44 | 118; 97; 97 | 10.2; 10.3; 10.3 |
| | New | 406; 420; 391 | 27; 29; 23 | 52; 54; 51 | 52; 54; 48 | 91; 95; 91 | 7.7; 7.7; 7.6 |
| 6; 800 | Old | 391 | 31 | 57 | 50 | 81 | 25.5 |
| | New | 328 | 33 | 57 | **78** | **223** | 21.1 |

The limits are 50 ms for replies and 100 for watchers. The new build holds 800 in all three rounds, and the old in two. At 1,000 the new one misses by 1 to 4 ms. In its first round at 1,000, the old one refused 20 calls outside the measuring.

Neither holds 800 on six cores, but the new one's watchers wait nearly three times as long, while it uses 9.5 of 18 cores where the old used 11.3.
An earlier run gave 230 ms, so it is unlikely to be chance. Our guess is that writes are spaced although there is room. That was not traced.

## `queries`

Six of the costliest shapes, at the plain scale, for 3 s on ten cores. The host stole 0.15% at most. No view or call was refused, and no watcher closed.

| µs an action | The views, old | New | The whole node, old | New |
|---|---|---|---|---|
| `following-box` | 124; 127; 109 | 84; 81; 86 | 1,133; 1,187; 1,043 | 1,090; 1,083; 1,123 |
| `following-crowd` | 239; 269; 248 | 182; 191; 192 | 1,793; 1,967; 1,840 | 1,690; 1,810; 1,910 |
| `join-following` | 225; 239; 234 | 173; 175; 170 | 683; 740; 706 | 653; 680; 676 |
| `rank-reset` | 749; 825; 764 | 189; 195; 191 | 2,557; 2,713; 2,547 | 1,773; 1,867; 1,867 |
| `rivals` | 138; 148; 131 | 105; 119; 93 | 593; 643; 583 | 613; 650; 553 |
| `my-chats` | 241; 268; 250 | 177; 167; 164 | 1,583; 1,763; 1,550 | 1,530; 1,567; 1,500 |

All six are under 200 µs, but all are over 33, which only four may be. The views are a small part of a node's time, so its total hardly falls, except under the job.

## One world

`busy-world` had 10,000 players and 0.2 GB, for 10 s. `transfer` had 2,560 in flight, for 7 s, with 0.02% stolen at most.

| | Old | New |
|---|---|---|
| **`busy-world`:** stolen, % | 1.9; 2.8; 0.12 | 0.17; 0.74; 8.2 |
| Cores | 16.7; 16.7; 16.6 | 16.6; 16.9; 16.4 |
| The world's thread, µs an action | 10.3; 10.1; 9.1 | 9.2; 10.4; 10.3 |
| Reply p99, ms | (12.1); (131); 9.1 | 9.3; (10.9); (18.5) |
| Watchers' p99 | (48); (149); 47 | 47; (47); (54) |
| **`transfer`:** a second | 401,000; 434,000; 435,000 | 445,000; 430,000; 408,000 |
| p99, ms | 13.9; 10.4; 10.3 | 9.2; 9.1; 14.8 |
| Cores | 8.3; 8.2; 8.3 | 8.0; 8.1; 8.0 |

We suspected that `transfer` had lost 4 to 8%. Its medians differ by 1%, but each build's own runs differ by 8 or 9%, so a small loss is neither shown nor ruled out. The busy world has one quiet run of each build, and those agree.

`fleet`, the other shapes, and ten times the rows were not run.

## The six-core slice again, at 09fadf3a

That has [the later rules for spacing](../decisions/slow-nodes.md), and no workers. **Its watchers still wait twice as long,** for a fifth less processor time. The cause was not traced. These are three alternating pairs, with under 0.1% stolen, and no miss or wrong answer.

| 800 players a core | 34c6607e | 09fadf3a |
|---|---|---|
| Reply p99, ms | 64; 66; 61 | 55; 60; 70 |
| Watchers' p99, ms | 93; 95; 87 | 189; 192; 219 |
| µs an action | 432; 435; 410 | 351; 342; 348 |

It was later traced to one full gateway, and [mended](../decisions/idle-cores.md).
