# An outside check of sleep and restores at dae2a5ad

It tried to break the fixes since b08c5a47 on real nodes, with a folder for an archive. No fix was found to have made anything worse. It found one bug, which b08c5a47 has too. Each case below ran once.

## What held

The first five rows had eight worlds of 14 MB on nodes with `--memory-mb 100`. They took 360 writes while the archive was away. The archive then had to get each, with no gap and no further call.

| Tried | Result |
|---|---|
| No other fault | It got all. On b08c5a47 the sixth world took no call |
| Each node restarted in turn | It got all, and each node was ready within 9 s |
| Each of four nodes down for longer than the grace period | It got all |
| All nodes killed, one world made a template, and one deleted by force | It got all but that world's, which a forced deletion allows |
| A deletion as the archive returned, and then all nodes killed | It got all |
| A node returns after its copies were replaced and half of those worlds deleted, with and without an outage | It was ready, drained, and dropped every stale copy |
| A time that had passed a drill, after play that missed the archive, a restart of all, each node up alone, and a cut heartbeat file | It passed each time, and a time that the archive lacked never did. b08c5a47 refused the good time after the restart |
| Seven variants of B4201 to B4204: two losses, two tries, two names, and data folders | No coin was lost or doubled |
| Trading worlds, lost three times over, with restores cut short | Two runs, with 2,107 coins and 5 cuts, lost and doubled none. A third, in steps, ended when a later step was refused |
| Twelve ids and twelve texts through LibreOffice, in en-US and de-AT | None changed |
| Twelve remainders through asyncpg | Each was right or refused. b08c5a47 stored four wrongly |
| The scripts of B3901, B4108, B4110, B4201 to B4205, B4301, B4403, B4405 and B4407 | All pass. Those of B4203 and B4204 end in a refusal. B4101 and B4402 had the cases above instead |

## The find

**B4601. B4101 remains once copies move.** In an outage of the archive, on nodes with more sleepers than fit, worlds still wait for memory after a drain or repairs.

- After a drain, a rolling restart stalled, in two runs of two. In the one that went on, the node was ready 12 s after the archive returned.
- After five nodes had each been down for longer than the grace period, a node refused a world for 45 s, in two runs of two. In one of them all five did, and the world took no write for 60 s after the archive had returned. In the other, three nodes served it.

The second case passes when the archive works. b08c5a47 shows it too, in a run with no writes at first.
The cause, by reading, is that a removed copy which stays for the archive cannot sleep, and may keep its primary awake. Either makes way only for a world with a lower id.

## Not tried, and leads

- Why that world stayed down after the archive had returned. It was seen once.
- One `failover` of three timed out after a drain in the outage.
- An archive on S3, or one that hangs. Full disks. Matches, timers and outboxes in worlds that sleep while they owe the archive.
- A heartbeat from a clock that was ahead and has been put back. By reading, its word is repeated if the clock has passed that time before the next heartbeat.
- An upgrade from 495c5681 with these fixes.
