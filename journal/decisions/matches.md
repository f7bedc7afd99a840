# Matches, and what a creation costs

## The problem

200 forks of a 3 MB template took 166 s. A creation took 130 ms, mostly in retry intervals, and at 20,000 worlds each change cost every node a 14 ms audit.
The floor is six flushes in a row (the row, a round, its attestations, two votes and a first entry), or 12 to 24 ms with flushes of 2 ms.

## Who copies the template

| Option | Verdict |
|---|---|
| The node that takes the request | It must hold both worlds, so every match would crowd onto the template's nodes. Not built |
| Spare worlds, made ahead | They go stale with each write to the template. Not built |
| The match's primary asks a voter of the template, and logs a restore | Chosen. It needs no new input, and the next primary starts again by itself |

## Cost at any size

Nodes act on the difference between two views of the directory, which skips the tree nodes that they share. Each change audits 128 KiB, which is all of a small directory.
In a large one, a flipped bit can now be read before the audit comes round to it. A round starts as soon as the last is agreed, and voters announce a start when it happens.

On three nodes and an overloaded machine, a match cost 43 ms of processor time with up to 400 worlds and 41 ms with up to 800. A creation took 35 to 87 ms there, which was mostly that load.
In a small `launch-night`, all eight players of a match were in after 162 ms (p99 184), against a target of 100. The changes were not measured one by one, nor at 20,000 worlds.

## What still grew

| What | Now |
|---|---|
| Each gateway looked up every world's access at each change of the directory, and read every route at each sweep | Only the worlds that changed, or have a parting |
| Waking, saving and deleting a world listed the whole data folder | An index of names in memory |
| A node's report, and its measure of memory, read every copy | The copies that have had a turn, and 128 sleeping ones a round |
| The plan weighed every world against every node each second | Once for each 1,000 worlds while nothing moves. It still reads every placement, on one node |
| A scrape has three series for each sleeping copy, and `/v1/ready` reads every copy | Unchanged. The alarms need those series |

With 6,000 worlds on six nodes, a creation then took 24 ms (p99 29), against 38 at 4,000 on half the cores. The target is 20 at 20,000, which was not run. These changes were not measured one by one.

A match took 75 ms, and its log showed 35 ms in which nothing happened: Raft drops a read until the primary's first commit, and the copy waited for its retry. Without that wait, and with the template asked for at the election, a match takes 40 ms.
[Putting the directory's round in the entry of its inputs](matches-eager-round.patch) should have saved a commit, but a creation took 26 ms with it, so it was taken back. Under [a launch night's load](launch-night.md), entering a match still takes over 200 ms.

The memory that a module declares now counts in its node's overhead. It guides placement and caps no world, since the module may never touch it.

## What a second reading found

- A match is filled by a restore, which holds the outbox, so no match could have sent its result. Its last step now releases that, and brings the template's settings and senders, since no operator is there to set them.
- Expiry trusted whatever the copy knew. One that had started asleep knew of no player, and one that was behind its log knew of no new message. It now wakes, and logs the end only straight after the last entry that it has run.
- A sleeping match never said that it was filled, so asking for it again timed out. The question now wakes it, and restarts its count.
- In one seed the simulator's operator deleted a template, made another of its name, and asked for a key whose old match still lived. The refusal is right, so the simulator now accepts it, but only after such a deletion.

## A match that was announced too soon

In the promise check, all five nodes were killed while a match was being made. Just after they restarted, the repeated request got 200, and calls then got 404 for half a second.
A restarted copy runs before its node has replayed the directory, and took "not told that I am a match" for "not a match". It now announces nothing until it has been told either way, or has a module and serves.
A plain blackout never showed this in 40 seeds, since the simulator replays a directory at once. With one voter's directory held up, 30 seeds of 30 failed, and none does now. A socket or a request that reaches an unfilled match by its name is told `unavailable`.

## Auditing what changed

A slice of 128 KiB for each change let a node act on a flipped bit in a larger directory.

| Option | Verdict |
|---|---|
| Audit it all for each change | 14 ms at 20,000 worlds. Hashing raw leaves would take about 1 ms by estimate, which still grows |
| Audit the leaves that two views do not share | It misses a real flip, which is in place, and so in a shared leaf |
| A checksum in each row | It changes the directory's schema and hashes |
| Keep each world's part of the tables' hashes, and read afresh those of the worlds that changed | Chosen. A node acts only on those worlds, so it checks what it acts on, for 12 bytes a world |

A look-up between two changes can still read a flipped bit, as it can in a small directory and in any world. Secondary indexes are left to the slices.
