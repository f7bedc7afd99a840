# Slow pings

## The problem

Every link was pinged 50 times a second each way, whatever it was for. Placement bounded a node's partners, but not its links.

| A node also links to | For | How many |
|---|---|---|
| The directory's voters | Its log | 3, and each of those to every node |
| A template's voters | A match's rows | 3, and each of those to every node that leads a match |
| The voters of every world that it has sent a message to in 30 s | The outbox | With 250 crossings a second, nearly every node |

So 36 idle nodes took two cores and 33,500 packets a second. On 120 nodes with crossings, pings alone come to 6,000 a second for each node, by count, and TCP's acknowledgements add to that.

## The rule

A node needs a peer's pings promptly if the two vote in a world that is being played, or both vote in the directory. On any other link it sends a *slow* ping, which says that it will wait 200 ms longer for the next.
An end pings slowly only once both have said so. Each end is lenient because of what it has itself said, so a lost ping cannot make it too strict (`node/src/peers/cadence.rs`).

- A played copy renews the need at each review, for 2 s. The node says so at once, and stays lenient until the peer's ping shows that it has heard.
- A new link is prompt for half a second, so that its round trip is known. Only prompt links are measured, and only they count towards a full network.
- To have heard a slow peer lately still shows that a node's own network works. Otherwise a node whose prompt peers all died would suspect itself.
- A ping that is 40 ms late is asked for promptly. With one packet in 200 ms, TCP would repair a loss only by its timer, which is longer than the link's time-out.
- A full or failing disk, a stutter, a stop and a lost disk are told on every link at once.

| What a slow link is for | What changes when its peer dies |
|---|---|
| A sleeper | It elects after 360 ms, and not 160. A client that wakes it meanwhile waits no longer than that |
| A sleeper's seat (LIVE-23) | It is given up as much later, within the three seconds. The knocks decide most of that time |
| The directory | Its voters elect as soon as ever. The other nodes follow up to 200 ms later, and the grace period begins as much later |
| Messages between worlds | Nothing. A sender already tries the next voter after 125 ms |

## Figures

36 real nodes with 432 idle worlds, on 8 cores, old and new in turn. The first run of each was alone, and the other three shared a busy machine. Cells came in the same build.

| | Before | After |
|---|---|---|
| Idle: packets a second, in all | 33,469; 33,416; 33,626; 33,195 | 4,233; 3,975; 4,281; 4,233 |
| Idle: cores | 1.94; 1.94; 2.90; 2.99 | 0.85; 1.18; 1.15; 1.30 |
| With 30 matches a second: packets | 49,500; 47,300; 46,000; 41,100 | 24,600; 23,300; 23,800; 23,500 |
| Cores | 5.7; 6.4; 6.8; 7.1 | 4.6; 5.7; 5.8; 6.0 |

What is left of the idle cost is each node's own tick, which still comes 50 times a second, since it measures stutters and the calendar.

## Other options

| Option | Verdict |
|---|---|
| A link is prompt while it carries messages | It needs no word from the copies. But the directory's batches and each crossing would keep their links prompt, and a world's two replicas, which say nothing to each other, would not be. Not built |
| Drop idle links, and dial again | A sleeper believes in its primary only while the link is up, and a seat is given up by how long it has been down. Not built |
| One ping a second | It saves 4 more of each 50. But a sleeper's failover would take over a second, against LIVE-4 |
| Gossip, as in SWIM | Each pair needs its own answer, since a cut may be between two nodes only. Not built |
| Ask every slow peer when the prompt ones fall silent | A stall of 60 ms would start 119 streams of pings on a node that is already behind. Not built |

## Checks

`bystander_is_pinged_slowly` requires that a node with no world sends under half of the prompt pings, loses no link, and is missed within 400 ms. Storms draw their own intervals, so slow pings are from two to fifteen rounds apart there, or off.

## A second reading

Nothing was found. No safety rests on a ping's time. By reading, a note's receipt comes up to 200 ms later, within its second, and a slow peer's calendar may step back by that much unnoticed until the link is prompt.
A world with no turn for two seconds fails over like a sleeper, even if players are connected.

| Tried, once each | Result |
|---|---|
| The fault test with `--fleet --matches`, at 1,000 calls a second | 16 episodes, and every check that it examined held. It cuts no links, and few of its links are slow |
| The same with three of the six nodes at f116f0ee | 13 episodes, and every check held. Its client's `EVERY` had to be blanked, since those nodes refuse it. Such a cluster stays at revision 7, and pings promptly |
| Nine nodes, four of them at f116f0ee, with 45 sleepers. Three were cut off in turn, before and after all were upgraded | Waking the cut node's sleepers took 0.7 to 1.1 s at most, both times, with a client that moves on after 0.5 s. No write was missing |
| One of those rolled back, and then 2% of packets lost at three nodes for 15 s | No call waited 0.3 s. In the loss, nodes reported a peer out of reach twice |

Three earlier runs of the fault test failed their liveness checks, and no check of safety but for the refused `EVERY`'s missing events. Two had a machine with ten runnable threads for each core, and in the third its disk stalled every node.
