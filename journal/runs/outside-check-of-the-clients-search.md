# An outside check of the clients' search

It covers the fixes of B8901 to B8904, B8407, B8408 and K8-22, at a53d97cf0, and was made by someone who wrote none of them.
The nodes were those of 2f4e801e and f116f0ee, as separate processes on four cores of a busy machine. "Before" is the client of 2f4e801e.

No call was lost or ran twice. Four bugs were found, and three of them come from the probe that precedes a match.

## The finds

Each was seen at least twice, with the TypeScript client, and passes with its trigger left out.

| Id | What happens | Before | Cause |
|---|---|---|---|
| B9941 | On a page with `Cross-Origin-Embedder-Policy: require-corp`, as games with threads have, `createMatch` with several URLs always fails, on healthy nodes | Passes | The probe is `no-cors`, so Chromium blocks its answer. A node whose probe fails is never asked |
| B9942 | A matchmaker at an untrusted address asks three nodes 200 times a second, with a good token. Of 5,000 requests, 1,878 to 2,845 fail, the first as `throttled` | None fails | Each probe counts among the address's 50 arrivals a second. A request with a token on a kept connection does not |
| B9943 | A matchmaker with a third of a core meets one stall of 3 s. It opens 3,200 to 3,400 connections, and its typical request takes 1.7 to 3 s | 640, and about 10 ms | Each call searches alone. After 400 ms it probes further nodes, and aborting those probes closes their connections |
| B9944 | A player has a proxy's URL, and the nodes' own are silent to them. After 8 s of silence at the proxy, they are back 15 to 16 s later | 11 to 12 s | A silent node's wait runs from the newest dial at any node. So the proxy takes turns of 4 s with three URLs that have never answered |

B9943 needs no fault in a burst: 1,500 requests at once opened 5,368 connections in place of 1,500. In Node 20 a request also does not use its probe's connection, though [the decision](../decisions/silent-nodes.md) says so.
B9944 takes 3 s with `discover: false`. Some outages of 4 to 6 s are mended sooner than before, and those of 8 to 16 s about 4 s later.

The changelog still tells games with sockets of their own to allow three. The clients now open five.

## What held

- **Seven storms of 50 to 70 s**, each with 30 TypeScript and 8 C# players, made 42,000 calls. Nodes were killed, paused in ones and twos, and drained, while proxies stalled sockets for up to 6 s, delivered their bytes late, and closed them. Two storms had one public name, and one had nodes of both releases.
  Every acknowledged call had run exactly once, no position went back, and no identity had two sessions at once. No client closed, and all were answered in the end.
- **The bank**, with 24 Rust clients in one of those storms, had no wrong answer and no miss.
- **Outages of a player's own link**, of 0.5 to 16 s, with the three nodes' own URLs. The wait beyond the outage was at most 3.4 s, or 5.1 s if a socket takes 1.5 s to open. The dials were as many as before.

## Leads

- Each storm had 2 to 6 more guests than clients, as did one with the earlier clients. It seems that a new guest whose first hello is given up becomes a second guest, so `connect` runs for one who never plays.
- Under Mono, 16 matches asked for at once took 10 s, and 7 s before. More threads in the pool helped the new client.
- By reading, a round of `createMatch` ends with one node's `throttled` or `overloaded` if the other nodes' probes take over 400 ms. They are then never asked.
- By reading, Firefox's probe before a socket has the fault of B9941, and the Rust client now spends two arrivals on a match.
- Not tried: full nodes, TLS, a lost zone of a large fleet, a crowd of thousands, and matches made by the Rust client.

## The tests that were changed

None was changed because it was wrong. The first three rows follow a change of design, which the decision records.

| Test | Verdict |
|---|---|
| `a_node_that_would_do_no_better_is_not_moved_to_and_the_next_is_asked` and `a_node_that_is_cut_off_is_left_for_the_first_that_serves` | As strict. They check the same move at the same moment, and that the other sockets close at the welcome in place of the hello |
| `a_first_connection_is_never_given_up_for_being_slow` | As exact, but it allows seven dials in 6.4 s where it allowed five in 8 s. Its first socket now opens after 6.4 s in place of 8, which a neighbouring test of 9 s partly covers |
| The stage's bound on sockets | Looser, from three to five, for every test. Five is the new design's exact bound, but three is what the changelog tells games |
| `tests/matches` | Stricter. The comparison of options misses a future one unless the test gives it a value other than its default |
