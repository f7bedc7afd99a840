# A reboot beside a lost zone

## The problem

With a zone gone, a world has two voters, and stands still while either reboots. In [the first night of 30,000](../runs/night-of-30000.md) the machine was back at once, and yet some players of nearly every generator waited 18 to 24 s.

| Seconds from the power cut | What had happened |
|---|---|
| 1.3 | The process was started |
| 3.4 | It had read its log, and listened |
| 6.6 | Nine in ten of its 840 copies were seated |
| 11 | It had loaded and replayed them, on six cores |
| 18 to 24 | The last players had their answers |

## What was changed

**Clients ask a node that answers again.** A client knows three nodes: one dead, and two that refuse for now. A socket to the dead one hangs, and held up the next try for as long as the search had lasted, up to 4 s.
That wait is meant for a far node, which needs time. It is now at most 1 s while the player is present and the next node has answered in this search. On the fake clock, the longest time between two answers fell from 4.8 s to under 2.
Giving no head start at all was considered. A near node that refuses would then keep a far one that serves from ever opening.

**The log is opened on every core.** Each thread decodes every item and keeps its share of the worlds, and appends and recaps no longer settle a world's tree. This is the design that [won before](launch-night.md#a-shorter-reboot-tried-and-not-adopted), and had been left out with the rest of its patch.
From the start to listening took 2.1 s before, and 1.3 and 1.0 s in the next two nights. Machine code is also kept on disk from 256 KiB, so that Lanternfall is not compiled again. That was not measured by itself.

The patch applied cleanly, and then divided by zero: a later caller made a replay with no share. The log's model and 3 of 150 seeds caught it.

## Tried again, and taken out again

Two more parts of that patch ran in the second and third nights: a rebooted copy gets its seat before it loads, and leaves the lead to its partner. The guess was that the clients' waits had hidden their gain the first time.

| Seconds from listening until copies were seated | Half | Nine in ten |
|---|---|---|
| Without them | 2.6 | 3.2 |
| With them, two nights | 4.7; 2.4 | 8.1; 5.4 |

These are single runs on different hosts, but none shows a gain. A primary seats its voters, so giving way puts all of that work, and every lead, on the one survivor. In the third night that survivor's host then stole half its time, and a quarter of the worlds stalled for over a minute.

## What stands in the way

The longest waits at the reboot were still 15 to 22 s. A survivor must take 4,000 more players over TLS, and ten seconds of their calls, while it already serves 3,500. Clients that are refused dial again each second, which cost the survivor a whole core.
A refused client [now keeps its socket](waiting-out-a-reboot.md) until the copy serves.

No design meets 2 s here. The world has one voter of three until the machine is back, and no real machine reboots so quickly. That would take five voters.

## A second reading

Nothing was broken, by reading. Every share applies the records that concern all worlds, so deletions, lost disks, notes and the founding are the same in each, and the first share's are kept.
A recap is skipped only while the world has had nothing but appends and commits since it was last settled, and only if it names the same entry, epoch and commit.
Segments off the chain are now read ahead, and their errors are dropped unseen. A client's shorter head start can cost a far socket its place only in the first 20 s of a search.
