# B1117. A node that had just started told a fence that its world did not exist

**Found by** seeds 940008501 and 940016251 of b27bd50b. It was not shown on real nodes.

**How it showed.** Three milliseconds after a node's start, a rewind's request to fence a world got `unknown_world`. `reprise rewind` ignores such an answer and asks again, so only a direct caller was misled.

**Cause.** A fence goes by the node's own listing, so that it works while the directory is down. It also denied a world by that listing, however old or empty.

**Fix.** A node that does not list the world first brings its listing up to date, as other requests do. One that lists it still does not wait.

**Test.** `a_node_that_has_yet_to_list_a_world_does_not_deny_it_to_a_fence` in `node/tests/greetings.rs`, which failed without the fix.

**Cost.** While the directory is down, a fence of an unknown world gets 503 where it got 404. That is reasoned.
