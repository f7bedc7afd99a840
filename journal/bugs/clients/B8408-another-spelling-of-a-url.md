# B8408. If a node's URL was given with a final slash or by another name, its silence stopped the player for 7 to 12 s

**Found by** the outside test of clients at 2f4e801e.

**How it showed.** A player had one URL, such as `http://localhost:PORT`, and that node was paused.

**Cause.** A URL that is no node's own is taken for a load balancer's. The nodes' own were not tried until it had failed four times, and a silent one fails slowly.

**Fix.** While a socket to that URL is unanswered, it takes turns with the nodes' own, in all three clients. The same calls then took 0.5 and 0.7 s.
URLs are still compared as text. A normal form would have mended the slash, but not another name.

**Tests.** `a_lone_url_that_is_silent_does_not_keep_a_player_from_the_nodes_own`, which was seen to fail, and `a_proxy_that_answers_is_stayed_with`.

**Cost.** A player whose proxy is silent for a head start may go to a node directly, if they can reach one.
