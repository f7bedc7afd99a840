# Twenty thousand worlds on 36 nodes

## The question

Do the targets for a large fleet's faults hold at full size? They had been run on six or twelve nodes, with no archive.

## Method

[`large_fleet.py`](../decisions/cells/large_fleet.py) ran two fleets side by side, each of 36 nodes in three zones on 16 cores, with 20,000 worlds and an archive. So **a node had under half a core.** The build was 6a2f0328 without LTO.
Data was in memory, and flushes took 2 ms. 200 worlds had one HTTP player each, who leaves a node after 0.5 s, and the rest slept after 5 s. Each figure is of one run.

    large_fleet.py 36 20000 zones
    large_fleet.py 36 20000 matches empty restart grow

## Figures

No acknowledged write of the 190,000 was missing, and every world that had one could be read.

| | Target | Result | Cores of 16 |
|---|---|---|---|
| A burst of 19,800 worlds | No wait over 0.5 s | **Missed:** 1.0 and 1.3 s, with a p99 of 0.2. It took 112 s. The busiest node sent 2,100 packets a second, and the median 950 | 14.4 |
| Calm | | A p99 of 14 and 29 ms | 6.7 |
| 30 matches a second | 60 ms each; entering in 150 | **87 ms;** a p99 of 134 ms | 9.4 |
| A node returns empty, while 20 of its sleepers wake each second | No wait over 2 s | Calls 0.2 s, and wakings 0.5. It was ready in 16 s | 9.1 |
| A zone with a voter of the directory loses power, beside 10 matches a second | No wait over 2 s | Calls 1.4 s. **Matches 2.3 s** | 9.2 |
| Its repair | No played world is left | Those took 4 s after the grace. Calls waited 1.6 s at most. 8,438 sleepers were left after 80 s | 11.5 |
| It returns after 80 s | | **Calls waited 24 s, and matches 57.** Played worlds were spread in 58 s, and 12,137 sleepers were not | 15.5 |
| Another zone is lost a minute later | No played world stops | None did, and the longest call took 3 s. **28 of 100 sleepers had stopped** | 13.2 |
| All nodes restart, by zones | 5 minutes | 70 s, but **a call waited 14.6 s** | |
| A new node | Its played worlds in 2 minutes | 11 of a share of 15, within 30 s, and no more by 60. It got no sleeper, since the restart had made every world young for two minutes | 7.6 |

After the zone's return, 15 requests got an answer that the script does not expect. It did not keep them. Matches here expire after 3 s, and many waited far longer to be entered, so they are probably 404s.

`fleet` ran once at its full size, on 32 cores, of which 3% were stolen. It missed no call. Its longest wait was **671 ms**, against a target of 500. That came in the repair, and the longest at the failover itself was 475.

## What stands in the way

**Nodes that start with 1,667 copies fill these cores.** Both long waits came when twelve nodes had just started. That was not profiled. By reading, each wakes 50 sleepers a second for upkeep, and each waking starts a round that wakes the other two copies.
On twelve nodes with 3,000 worlds and cores to spare, the same return and restart cost 0.3 and 0.7 s. Upkeep should give way when a node is short of time, as moves do.

**A sleeper's move loads all three copies,** and took about 50 ms on those twelve nodes, at 29 a second for each node that received them. In a profile, a seventh of it was a listing of every world's files, which is now gone. The rest was flat.

| Tried | Result |
|---|---|
| A sleeping primary vouches for the removed copy without waking, by a blank entry | Built, and taken out. The joiner's round has woken it long before |
| The joiner takes its seat on the strength of a proven snapshot, with no round | Not built. The round is what shows that the joiner's own hashes match, and what makes the fetched snapshot its anchor. It would need sleepers that can attest from their snapshots |
| More moves at once | Not tried, since the cores were full |

So a second zone's loss within minutes of a first one's return still stops some sleepers until it is over.

## A mistake in the method

A first run was lost, since its machine had no `nft`.

## A second reading

**The long waits show on a small fleet,** if its cores are as full. Nine nodes with 3,000 worlds were held to three cores when a zone returned after 38 s, and calls waited 25 s.
The replicators took 58% of the time, with no function above a tenth of that. Jobs took 14%, the archive 6%, and executors 6%.

So a brake was tried (c8c3d89b): a node whose pings leave late wakes 5 sleepers a second for upkeep, and not 50. The rest book a later turn.
**It was taken out again.** With it, `machine_dies_beside_many_sleepers` failed 8 seeds of 8: after a reboot, the sleepers did not all commit within 20 s. A brake must spare the wakings that a world needs for that.
Six nodes with 2,000 worlds, 50 of them played, and four matches a second, ran with and without that, side by side. It was a debug build, which takes 1.8 cores when calm. Each figure is of one run.

| After the zone's return | Without | With |
|---|---|---|
| On three cores: the longest call; match | 15.4 s; 27 s | 6.5 s; 9.1 s |
| Until no one had waited 2 s | 35 s | 25 s |
| On two cores: calls answered in 75 s, of about 7,300 | 656 | 1,349 |

**That halves the wait, and is no cure.** On two cores neither recovered. A returning node must still be seated in each of its worlds, and the repair's moves go on.

**The 15 unexpected answers did not come again,** in five such runs, with matches that expire after 3 s and others after 600. A call that comes 5 s after such a match was made does get a 404.
By reading, a node says that only once it has brought its directory up to date. So 404s for expired matches remain the likely cause, unproven. The script now prints such answers.
