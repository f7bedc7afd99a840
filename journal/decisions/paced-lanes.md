# Paced lanes for costly watchers

[Dividing live queries](dividing-views.md) has since replaced the nominal budget, the fixed gap between rounds and most closing.

## The problem

One view actor matched every change for every watcher on its node, and every reply passed through it. At d9a939e4, on a quiet 32-core machine, the players of
`boxes` and of `crowd --boxes` could not even enter: that actor's thread was full, and the machine was not. Its only remedies added load. It closed watchers, who came back
and loaded their views, and it said that it was slow, so that players went to a peer that was just as full.

## The roofline

A crowd of 2,500 makes 15,000 actions a second, and each of a node's 833 members sees nearly all of them: 12 million updates, or about 200 MB, a second for each node.
With chunks that is a few feeds and much copying. With boxes it is 833 feeds for each of two queries. Even at 20 ns an update (*estimate*), that is a quarter of a core,
and it grows with the square of the crowd. So no constant factor is enough: the work must leave the path of other players' replies, and must be able to shrink.

## The designs

| Design | Verdict |
|---|---|
| More view actors, each for some gateways | Already there, as `--view-actors`. Each repeats the mirror and the history ([view actors](view-actors.md)), and each has its share of the crowd, so bystanders wait as before |
| Dividing feeds among threads by a hash of the query | Not built. A view stands at one position, so every reply would wait for the slowest part |
| Moving a connection by resuming it in another actor | Not built. A resume is dearest exactly when the actor is behind |
| **Lanes that run as jobs** | Chosen |

The view actor is the *prompt lane*. When its watchers cost more than a budget for two windows of 100 ms, the costliest move to a *paced lane*. Feeds keep no rows, so that needs no load.
A lane is only feeds. Each *round* is a job over a frozen view of the one mirror, which merges all changes since the last round. The gateways ask for the next round when they have written this one,
rested for as long again, and 40 ms have passed. So a full stage gets fewer rounds, and nothing queues. A lane with too much matching divides, up to six.
A paced player's replies wait in the gateway until their view shows the call. Admission sees the answer at once, so a crowd gets no one refused.

Watchers are still closed for their updates, but only once changes have waited 3.2 s, where it was 160 ms. The bound on work that leads to no update is as it was.

Costs are counted in nominal nanoseconds, and not timed, so the simulator paces too. A slow machine is caught by a second rule: late for a whole window, with changes that are costly.

## Figures

Each is one run of 6 s, built without LTO, and none had a wrong answer. The first table is of a quiet 32-core EPYC, where the host stole under 0.5%.
Its "first try" is 6f014f85, before the corrections below.

| | d9a939e4 | First try |
|---|---|---|
| `crowd`: their watcher p99; the others' reply p99, ms | 27.6; 7.4 | 61.7; 9.4 |
| `crowd --boxes`, `boxes` | Could not enter | Could not enter |
| `groups`: reply p99; watcher p99, ms | Not run | 7.3; 25.7 |
| `rankings`: refused; players who missed events | Not run | 264,816; 4 |
| `busy-world --players 10000`: view actor's cores; gateways' cores; reply p99, ms | 0.65; 2.43; 16.5 | 0.64; 2.32; 11.5 |

The corrections were measured only on 16 cores of a machine whose load average was over 100, so these latencies are upper bounds, and differ much between runs.

| | Before | After |
|---|---|---|
| `crowd --boxes --players 3000`: their watcher p99; the others' reply p99, ms | 1,138; 239 | 138; 35 |
| The same: calls refused; players moved | 6,152; 3,361 | 0; 15 |
| `boxes --players 6000`: calls refused; players moved, before and after the last two corrections | 64,753; 23,925 | 5,064; 1,819 |

## Wrong guesses

- **That sending is dear.** We priced a byte at half a nanosecond. So a crowd that watched chunks was paced though the gateways had time for it, and its watchers waited twice as long as before.
  A byte now counts for a sixth of that, and a run on the busy machine then gave the lanes no work.
- **That matching is cheap.** At 12 ns an update, a full view actor was not far enough over its budget, and stayed just late enough for calls to be refused. It is now 30.
- **That wider nodes would make the R-tree quick.** They did nothing we could see. The time was in the library's calls for each box, so we walk its nodes ourselves.
- **That reading a row's point once for all boxes is free.** The first version copied the cached point for each box, and half of that loop's time was one stalled load.
- **That pacing would end the moves between copies.** Copies that are all nearly full take turns at being slow. One that has been slow within 5 s now relieves no peer.
- **That a lane knows what its newest members cost.** They had cost nothing there yet, so they were the first to be sent back. A test found this after the last measurement. They now stay for a whole window.
- **That the mirror's single search, and merging queued batches, would show.** `Tree::get` fell from 1.5% of a node's samples to 0.3%, and the actor's total did not move.
  Prefetching outboxes may have taken 4% off the gateways, which is within the noise of single runs.
- **That held answers are few.** A second reading found that they counted against nothing, and that each write gave a connection fresh room for its queries' rows while the last were still held.
  They now wait in the outbox, encoded, and count against the pool for unsent bytes and that room. A held notice that did not close its connection also stranded the replies behind it.

Also unmeasured by themselves: a crowd's lists of feeds are sorted by a bitmap and compared in one pass, and a join tries only the feeds that a partner has entered or left.

## What is left

- **Only the simulator shows that lanes and hashes can be caught out.** Its seeds 2, 12 and 2 caught `paced-reply-overtakes`, `lane-change-misses-changes` and `trust-any-view-hash`.
  Thirty seconds of the fault test caught none of them. Its load is probably too light to pace anyone or to outrun a history.
- **`boxes` misses its target.** No watcher there is costly, so pacing does not apply. A move searches an R-tree twelve times: before and after, in both twins, once for the table and twice for the join.
  Sharing one search between those would leave four, or two if one search took both points.
- **`rankings` refuses calls** while its job fills the view actor with index writes to the mirror. Background work must be paced by this stage.
- **The view actor still takes about 10 µs an action,** against a target of 2.5. History, private tables and prompt watchers' changes of view are all still on the path of a reply.
- Each round's frozen view makes the mirror copy the leaves that it writes next. Copying and allocating were about a quarter of the view actor's samples beside a crowd.
