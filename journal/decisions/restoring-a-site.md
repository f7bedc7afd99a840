# Restoring a whole site

The target is 400 worlds and 20 GB in five minutes.

## Time

Six nodes and the command shared a busy machine. The disks and the archive were folders in memory, and each world was Lanternfall, filled with players who are away.

| Worlds | GB | Cores | Seconds | The command's processor time | The nodes' |
|---|---|---|---|---|---|
| 32 | 1.71 | 16 | 15.6 | 50 s | 108 s |
| 400 | 1.28 | 16 | 50.6 | 270 s | 307 s |
| 400, with one compilation | 1.28 | 32 | 28.3 | 40 s | 201 s |

The first two rows come to 0.10 s for a world and 7.2 s for a GB, or 185 s for the target. That is an estimate, since 20 GB did not fit, and a real store's latency is not in it.
The command compiled the module again for every world. It now does that once.

## Resuming worlds that trade

Such worlds go back to states that agree, and their outboxes are bound to each other's new nonces. A second run took those that had opened for finished, and restored the rest without them.
That could lose or double messages unless the operator deleted them first.

| Option | Verdict |
|---|---|
| Send all the rows, and then all the openings | It only shortens the window |
| A plan in a local file, or in the bucket | The next run may be on another machine, and the keys may be read-only |
| Delete those that have opened | They may have had players by then |
| Each opens with a setting that names its life, the time asked for, and a digest of the whole plan | Built. It needs no new format, and is true exactly when the world has opened |

The second run works the plan out again, and goes on only if the digest agrees. It needs the life because the opened world may already be the latest of its name in the same archive.
A world that has no room for one more setting is not marked.

## Stores

The first request had only a node's three quick retries, so that a wrong address fails at once. A store that throttled from the start therefore ended the restore. A 503 or a 429 now counts as an answer.

A primary sent no log during its survey, which lists every piece twice: 16 to 25 s with 60,000 pieces. The routine survey is now a job of its own, and lists them once if the snapshot is the same.
Only bad news makes the sending wait for a second look. A copy that has just started must still look before it sends, and so must one whose world wakes during its last survey.

One test then missed its alarm, most likely because an upload mended a broken snapshot before any survey saw it. The upload now raises the alarm itself.
