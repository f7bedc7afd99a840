# A silent node never delays a try at another

## The problem

The launch night's longest wait was 20 s, at half load as at full. On one machine, worlds served 5 s after a reboot beside a lost zone, while players waited up to 22 ([B8901](../bugs/clients/B8901-held-place-is-given-up.md), [B8902](../bugs/clients/B8902-stranger-costs-a-held-place.md)).
Newcomers, matches and players with an unusual URL had like waits. Our own tests had hidden this, since a killed process answers with a reset and a lost machine does not.

The search chose one node, and then worked out how long to wait before dialling it. That wait grew to 4 s behind any socket that was still opening. Three flags and two exceptions had been added to get round that.
But the growing wait is also what keeps a crowd from [feeding an overload](asking-another-node.md), and a client cannot tell a dead node from a busy one.

## The options

| Option | Verdict |
|---|---|
| Two more exceptions: keep a held place, and cap the wait at 1 s for a present player | Tried by the tester. It removed the tail, but failed two scenarios that bound a client's dials, and did nothing for newcomers |
| One constant head start, with two sockets as before | Not built. By arithmetic, a newcomer makes 23 handshakes in place of 5 if nodes take 9 s. And a node that is farther away than the head start is never reached, since its socket makes way |
| Tell a dead node from a busy one by whether TCP connects | Not built. A browser does not say |
| A stranger names the world's nodes without a hello | Not built. It is a new message, and tells anyone where a world is |
| **Each node is due at a time of its own, and the first that is due is dialled** | Built |

Only a silent node's wait grows, and its repeats hold up no one. Other nodes wait for one head start, until five in a row have not answered: a client that misses all its peers suspects itself.
A stranger's turn and a hold are two more terms of the same time. That replaced `asks_stranger`, `passed_over`, and the rule for a world's only node. [The clients' page](../../sdk/client/README.md) has the rules.

**Sockets are now kept until the welcome.** They used to be closed at each hello, and only the growing wait let a far node open before a near one refused again. So a hello may go on an older socket than the last did, and its attachment is now a count of hellos.

**The first head start is 400 ms.** With a third of the nodes lost, about one newcomer in a hundred meets four dead ones first, and must be in within 2 s. It covers TLS up to a round trip of 130 ms.

**A match is not asked for twice.** It takes 330 to 550 ms on a busy fleet, so a second request after a head start would double the directory's work just when it is full. A probe is sent ahead instead, which all the matches of one process share.

## What it gains

On a scripted fleet of twelve with a fake clock, from `sdk/client/tests/core/silent_nodes.rs`:

| | 2f4e801e | Now |
|---|---|---|
| A player's wait beyond their world's, in 36 reboots of 1 to 17.5 s | 6.5 s in one of 7 s, where the test stopped | At most 1 s |
| A newcomer whose first four nodes are dead | 10.3 s | At most 2 s |
| A newcomer's dials, if every node takes 0.3; 1; 3; 9 s to open | 1; 2; 3; 5 | 1; 3; 5; 7 |

The old client's dials are worked out from its rule.

On twelve real nodes with TLS, each in a network namespace. **The machine's load was 120 to 150 on 32 cores, and each figure is one run.** A zone is lost, and another node reboots 5 s later.
In the first three rows, 240 old and 240 new TypeScript players shared one cluster, and 60 of each were in worlds that stopped. A wait counts from the first answer that any player of that world had. The head start had no cap yet.

| | 2f4e801e | New |
|---|---|---|
| The node is silent for 7 s: the worst wait; players over 1 s; dials | 6.6 s; 14; 350 | 2.2 s; 5; 257 |
| For 12 s | 6.1 s; 28; 485 | 1.7 s; 6; 527 |
| It starts slowly | 0.7 s; 0; 347 | 0.8 s; 0; 363 |
| 3,000 newcomers: those over 4 s; those who fail | About 80; 1 or 2, on a quiet machine | 1; 0 |
| The slowest match, with one node of three dead | 7 s, on a quiet machine | 0.6 s |

The simulator ran seeds 977,000,000 to 977,000,399 before and after. None failed before. After, in 977000390, a world's time stood still although it was committing, once calendars had been hours off. No player was owed anything, and it was not diagnosed.

## Wrong guesses

- **A head start that follows the network seemed harmless.** But one slow opening made it 3 s, and a dead stranger then kept a player from the survivor for that long, which was the 1.7 s above. For a node that has not been silent it is now at most a second.
- **A probe seemed free.** [A browser could block it](../bugs/clients/B9941-match-on-an-isolated-page.md), [a node counted it](../bugs/clients/B9942-probes-use-up-arrivals.md), and [each match sent its own](../bugs/clients/B9943-probes-feed-an-overload.md).
- **Silent nodes seemed equal,** and share one wait. But [a proxy is the only way in](../bugs/clients/B9944-private-urls-starve-the-proxy.md), so it has its own.

## What stands in the way

- After false alarms a client takes up to 4 s to doubt its link, which was the 2.2 s above.
- If all of a world's nodes are silent, as when the player's own network is down, one is dialled only every 4 s.
- `squeeze` was not run again, so the cost on a full network is known only from the counts of dials.

## Losing a machine in our own tests

`launch-night` now drops the packets between the lost zone and its players, or without nftables holds its ports silent. The fault test holds a lost machine's port for clients silent too, though sockets that were open are still reset.
`failover` already had `cut` and `pause`, which are silent. Its `kill` stands for a crash, after which a machine does answer.
