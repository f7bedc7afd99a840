# Where features meet

Each feature against each operation, on real nodes at 495c5681. A cell has the bugs that showed there, or "held" if it was tried and none did. No cell is empty.
A star marks one that no earlier report had tried. Most of those rest on one or two runs of a small world with no load.
[The check of the operator's tools](outside-check-of-the-operators-tools-at-495c5681.md) has those runs, and the bugs from B2001 on.

| | Restart | Failover | Move | Fork | Restore | Rewind | Rotation | Deletion | Publish | Accepted loss |
|---|---|---|---|---|---|---|---|---|---|---|
| Sleep | B1001, B308, B1101 | held | held | held | B1302 | held\* | B313 | held | held | held |
| Matches | held | held | held | held\* | B619 | B1308 | held\* | B302, B303, B304, B309, B320, B411 | held\* | held\* |
| Messages | B402, B404 | B407 | held | B412 | B401, B605, B606, KN-13, B2005, B2021 | B1303, B1306, KN-8 | held\* | B403, B404, KN-8 | held | KN-13 |
| HTTP calls | B2001, B2002 | held | held\* | held\* | B1310, B2003, B2005 | held\* | B2003, B2004\* | held\* | held\* | held\* |
| Secrets and webhooks | B2002 | held | held\* | held | B2003, B2004, B2005 | held\* | B313, B913, B2003, B2004 | held\* | held\* | held\* |
| Accounts and tokens | B1101 | held\* | held\* | B1312 | B1312, B2007 | B1312 | B2007, B2012 | held\* | held\* | held\* |
| Timers | held | held | held | held\* | held\* | held\* | held\* | held\* | B812 | held |
| Upgrades | B101 | held | held | B2006\* | B2006, B2008\* | B1305, B2006 | held\* | held\* | B101, B102 | held\* |
| Imports | KN-20 | held\* | held\* | held\* | B2022 | held\* | held\* | held\* | held\* | held\* |

Restart includes pauses and rolling restarts. Restore includes `restore --all`. The deletion of a match includes its expiry.

## What "held" covers in the starred cells

| Feature | Set up before the operation | Checked after it |
|---|---|---|
| Sleep | A world that has slept, with `--sleep-after-ms 2000` | The paused world sleeps, and stays paused through a restart. Its timer and a message run once after the publish |
| Matches | A template, and a match with a row | The key gives the same match, which has its row. After a fork of the template, only the row |
| Messages | One delivered and one held each way, and one to the world itself | Each runs once, and so does a new one. A fork sends none while it is held |
| HTTP calls | One held call with a secret | It is made once, with that secret. A fork makes none while it is held |
| Secrets and webhooks | One signed delivery | Its repeat runs nothing, and a new one runs |
| Accounts and tokens | A JWT's call with a UUIDv7 key | Its retry gets the first position. For a failover, a move and a publish, a session's `disconnect` also reads its account |
| Timers | One that has failed, and one that waits | The first can be put back, and each fires once |
| Upgrades | A keyed publish. For a rotation and a deletion, a conversion of 60,000 rows under way | The retry gets the first answer. Each row is converted once |
| Imports | A keyed import, a stale export and a part that waits | The retry writes nothing, the export is refused, and the part is written or refused whole |

After a deletion, the check is that a new world of the name has nothing of the old one's.
