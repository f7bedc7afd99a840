# Dividing live queries among threads, in place of closing their watchers

It follows [paced lanes](paced-lanes.md). [Cheap lists and counts](cheap-lists-and-counts.md) were made on the same day.

## The problem

[Two fresh games](../runs/two-fresh-games.md) fell over at 3,000 players on a machine that was half idle. Three mechanisms answered for load, and each failed in its own way.

- **Lanes went by nominal costs,** which priced a row that was read at 3 ns. It takes 200 to 500. So the market's view thread was full, and no one moved.
- **The bound on idle work closed watchers** at 2 million comparisons a second, which is about 2% of a thread. It closed 2,604 of the quiz's players.
- **A lane always waited 40 ms between rounds.** So moving a watcher cost them their reply time, and lanes could not serve a game in which everyone is about equally costly.

## The design

There is one remedy, which is to move watchers to another lane. A lane that has less time merges more.

| Question | Answer |
|---|---|
| When is a lane full? | When matching and changes of view take half of a thread, by the thread's own clock. Nominal costs only share that time out, and stand in for it in the simulator |
| What if one batch is too much? | The bound stops it as before. The watchers who were picked leave as of the batch's start, and another lane does the batch for them, with 64 times the bound |
| What if that lane stands somewhere else? | The joiners get feeds of their own for the changes that they lack, and join at the round's end |
| What if their view was changing? | The change is taken back, and begun again there. That lane borrows the history, so a restoration still gets its events |
| How soon is the next round? | As soon as the gateways have taken the last. The 40 ms apply only for 5 s after a gateway's turns have taken 50 ms, or to a lane that sends very much |
| Can a move fail? | Not for memory or for a table's allowance. A feed's lease is shared between its two lanes |

Closing is left for a round that would take seconds, a query that the rows have made impossible, and a gateway that is half a second behind. Some last resort is needed:
if every change is to a different row, merging saves nothing, and a lane's backlog would grow until the world had to wait for it.

| Not chosen | Why |
|---|---|
| Better nominal prices alone | The next game would find the next thing that has no price |
| The wall clock | A thread that waits for a core would divide its work among more threads that wait. The thread's clock costs two system calls for each batch |
| Letting a costly batch run to its end, and moving watchers afterwards | One hostile batch can take minutes |
| Rounds that compare two frozen views, whose cost does not grow with the changes | Not built. It would end the last resort for rows, but not for events |

## The view actor's own work

- **History** is sorted into segments by a job, a megabyte at a time, in a world that changes by over 2 MB a second. Forgetting sorted all segments for each one that went, which was 4% of the thread.
- **The shared plans** were all dropped whenever there were 16,384, which a large map passes every second. Those in use now stay, so equal queries are mostly one pointer.
- **A batch's rows are looked up in a loop of their own first,** so that their cache misses overlap.
- **Not built: private tables' mirror on another thread.** A first view needs those tables at the same position as the rest, and players arrive all the time. So the thread would have to be caught up for each.

## A slow reader

We first guessed that replies let writes past the window. They do not. Pings did: for 3 s after a pong was late, each `Ping` was answered with all the changes that had waited,
and a client pings whenever a frame is slow to arrive. In the test, a reader who is behind and pings 12 times was sent 14 updates. The pong now goes alone.

## Figures

One run each, of 8 s, on an otherwise idle machine with 32 EPYC cores, without LTO. The earlier figures are from [another such machine](../runs/figures-at-68209f9b.md), with LTO.
A figure in brackets counts neither way, since the host stole over 0.5%. No run had a wrong answer. They came before a join's changed row was spared its lookup, and before the prompt lane's reading was bounded at 64,000 rows.

| | Earlier | Now | Target |
|---|---|---|---|
| `rankings`: players who missed events | 488 of 1,719 | 0 of 1,667 | Met |
| Its reply p99 outside the kill, ms | 20.3 | 25.2 | **Missed:** 15 |
| `boxes`: calls missed | (8,781) | (0), with 7% stolen | |
| Its reply p50; p99; watcher p99, ms | (43.9; missed; 104) | (18.4; 111; 126) | **Not shown:** 10; 50 |
| `crowd --boxes`: their watcher p99; the others' reply p99, ms | Could not enter | (84.8; 23.3), with no miss and 4% stolen | 150; **not shown:** 10 |
| `busy-world`: the view actor's µs an action; reply p99, ms | 9.7; 7.1 | 10.6; 7.2 | **Missed:** 5.9 |
| `capacity --players 15000`: calls missed | (9,907) | (5,571) | |

In `boxes` one view in 16 was checked, where earlier all were, so its generator was lighter.

The fault test now starts most nodes with a tiny budget, so its own players are divided and paced. It catches `paced-reply-overtakes` within 10 s, where it never had.
The simulator evicted a watcher in 1 seed of 300 until a batch's bound was scaled by that budget, and then in 95 of 400. Only 2 of those joined a lane in the middle of a round.
With that bound the fault test found a panic that no seed had: a watcher who had been chosen to leave, and was then evicted, was moved twice.

- **The view actor is no cheaper at 5,000 players.** The functions that we aimed at have shrunk in its profile, and its total has not. None of these changes was timed by itself, and we have no figure at 15,000 players or more, where they should count most.
  At 8,000 on a busy machine, and before the last of them, finding feeds was 18% of it, the mirror 14%, loads 6% and forgetting history 4%. The rest is flat.
- **Dividing `boxes` doubled its work:** 0.82 cores on the view actor and 1.11 in lanes, where one full thread had nearly done. Every lane looks at every change, and its rounds are short.
  On a busy machine, searching the trees was a sixth of the work, testing what they found an eighth, and looking rows up a tenth. A move now makes 8 searches, where it made 12.
  Watchers leave by cost, so each lane's boxes cover the whole map. Dividing them by place would let a lane pass most changes by, and is the next thing to try.
- **We do not know why 488 players missed events.** We never reproduced it. Missed events used to be read on the actor's thread, within 50,000 rows, and were dropped beyond that or in a paced lane.
  They are now part of the load, which moves to a job. Since then none has been missed in 7,954 restorations, and a probe found none whose history was gone.

## What a second reading found

- **A lane could stop its world.** A round cannot be interrupted, and may take seconds. The world waited once 64 MiB had queued for a lane, and an upgrade waited for up to two rounds.
  Such a lane is now given up on, and its watchers are closed. The world never waits, and an upgrade waits half a second.
  Lowering the running round's bounds would have closed only the costliest, but a join's reading does not look at them. The price is that whoever shares the lane must reconnect too.
- **A live `SUM` or `COUNT` of a table's 65th column, or a later one, panicked the view actor,** by a shift that overflowed. Any player could ask for one.
- **A top list could have the wrong rows among ties.** With an index that gives only the start of the order, reading stopped at the first row whose keys differed. That row might fail the filter,
  and differ in a key that the filter fixes and the index lacks. The generated tests have too few rows to meet this. It was found by a story that follows eight lists and a rank over 900 rows, under five sets of indexes and three rules.
- **`hostile` hung at its first attack, and no node was at fault.** The benchmarks' URL asks for minor version 2, so `TakesHashes` comes before `Welcome`. The bare guest took that for a refusal,
  and tried again in silence for two minutes. `overload`'s deaf clients had the same mistake. Both now share one greeting.

Two tests on real nodes still expected a costly join to be closed, and to come back. It is now followed in a lane, and one test expects that on every copy. We could not make one player's joins costly enough to be closed there, so only the rig tests the closing of a lane.
