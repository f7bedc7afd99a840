# An outside check of the node's fixes at b08c5a47

Real nodes ran for about 17 minutes, on a machine whose load was 170 to 890 on 32 cores. So no timing here is a measurement. b27bd50b served as the control: it showed B3702, B3809, KN-6, KN-17, KN-20 and B3102 in the same kinds of scene.

## The find

**B4301, grade 3.** A request is refused under a key, and a corrected one then runs under it. That receipt overwrites the refusal. Once the module is published and the token is issued again, the first request runs too. It showed in 3 runs of 3, and on b27bd50b. With no corrected request, the refusal stands.

## What held

| Fix | What was tried |
|---|---|
| B3702, B3708 | Ten outages of the archive with all three voters drained. They mixed stops, kills, lost marks, sleep, spools, a drain that was called off and an upgrade from 495c5681. Six ended with a deletion, three of those while the drained nodes were down. Every sampled point passed a restore's dry run. So did the finder's scene for B3708 |
| The same, after a forced deletion | The spools were gone in 8 s, and in 3 s with a kill of every node |
| B3809 | Five scenes: two or three founders move and get new disks, move again, move back, or move before revision 7. Each pair then took writes |
| KN-6 | Six restarts without marks, with clocks two days ahead, right or three days behind. That was run on one node, and on three after an upgrade from 495c5681. No timer fired early |
| KN-20 | Three refusals under each of a plain key and a UUIDv7. None ran after a publish, a restart, a new token or a restore, also into another cluster |
| B3102, WEAK-14 | Four spellings of key in three worlds, sent with a token of 495c5681. None ran twice under its heirs, also in another cluster. Three keys in braces each ran once when sent to every node during the upgrade |
| KN-17 | 1,300 failed timers of 50 kB, twice, once across an upgrade from 495c5681. All were kept through a new disk, a kill of every node, a publish, a restore and a fork, and all rang when retried. A match got 670 of them, and none of 1,300, as the guide says |
| KN-8, B1111 | 5,395 messages to 616 matches that expired or were deleted, while nodes were killed. None ended as `Unknown`. For 30 matches, the outcomes were compared with the archive, and agreed. At revision 6 some did end so, as expected |
| B3902 | The finder's scene passed, and so did 150 overlapping local reads of sleeping worlds. Three runs of reads around pauses and reboots gave no wrong answer |
| B1117 | Nodes that had just started never denied a world that was made in their absence. With the directory down, an unknown world got 503 and a known one 200 |

## Not tried

B1112, since nothing outside a node can hang only the directory's executor. Nor were the bounds on final receipts, a refusal's whole day, refused imports and publishes, or a store that hangs. The one attempt to retire drained nodes that were in debt came before their drain had ended.

## Leads

- Local reads get 503, "this copy knows of no primary", for a moment as a paused voter returns to a waiting world. That was 4 of 150, and 3 of 150 with the worlds awake. When reads were aimed at that moment it was about a third. No promise was found to forbid it.
- In one run at a load of about 500, a node of 495c5681 still said that its copy was lagging 45 s after a founder had moved. A second run passed.
- A match took 7.8 s to fill from a template with 32 MiB of failed timers, and 0.9 s under less load. One without them took 0.1 to 0.2 s.
