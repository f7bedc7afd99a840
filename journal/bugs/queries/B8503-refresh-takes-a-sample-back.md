# B8503. A result with `EVERY` went back in time when its client replaced the view's rows

**Found by** the outside tests of queries and of histories (B8103) at 2f4e801e.

**How it showed.** A view had a sampled query beside a large one. The client removed both and added them again, as the protocol asks after a resume. The result showed position 753, and then 751.

**Cause.** A job read the new rows at one position, while the old subscription was still sent samples of later ones. The swap then installed the older rows.

**Fix.** While a change that adds a sampled query is with the view actor, the queries that it removes are sent no samples. Any round that began before that is no later than the load.
A client could not simply keep the later of the two, since the next sample is a difference from the one that it would have dropped.

**Cost.** Such a result stands still while it is being replaced.

**K8-7 was no bug.** [The design's page](../../decisions/queries-at-a-rate.md) said that a result could go back after a move to a node that is behind, but that had never been seen. A session is claimed through the log, and its welcome passes through the view actor.
So every load and sample on the new connection is at or after any position that the client had seen, and a resumed result keeps its own position until then. The simulator now checks that across connections.
An outside test agreed: none of 36,526 samples went back, over 1,312 connections to three voters and a read copy, with 17 kills and 48 pauses.

**Tests.** `no_sample_is_sent_while_its_query_is_being_replaced`, in `gateway/src/samples/delivery.rs`. The simulator requires each result's position only to rise. 700 seeds without the fix never came to this bug, and none went back across connections.
