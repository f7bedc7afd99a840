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
The controller's plan and each node's report still read all their worlds once a second.

## What a second reading found

- A match is filled by a restore, which holds the outbox, so no match could have sent its result. Its last step now releases that, and brings the template's settings and senders, since no operator is there to set them.
- Expiry trusted whatever the copy knew. One that had started asleep knew of no player, and one that was behind its log knew of no new message. It now wakes, and logs the end only straight after the last entry that it has run.
- A sleeping match never said that it was filled, so asking for it again timed out. The question now wakes it, and restarts its count.
- In one seed the simulator's operator deleted a template, made another of its name, and asked for a key whose old match still lived. The refusal is right, so the simulator now accepts it, but only after such a deletion.

## A match that was announced too soon

In the promise check, all five nodes were killed while a match was being made. Just after they restarted, the repeated request got 200, and calls then got 404 for half a second. By reading, a restarted copy does not yet know that it is a match, and so does not wait to be filled.
A request to a match that has no module yet now gets 503. The early 200 remains, so a WebSocket may still be told `unknown_world` in that half second. Neither has a test.
