# KN-39. Honest watchers were closed with the costly one in their lane

**Found by** the second reading of [dividing views](../../decisions/dividing-views.md), which accepted it as a price. No test on real nodes closed a lane (KN-71).

**How it showed.** Twelve players each watched a few notes, and one had 400 queries that searched every note's text. An upgrade came just after a thousand notes were written, and honest ones were closed with "watch less".

**Cause.** A round may take seconds, and could not be stopped. So a lane that held up an upgrade for half a second, or had 64 MiB waiting, was given up whole.

**Fix.** At those bounds the round is now *hurried*: a flag lowers its limits on work to the prompt lane's, and the usual blaming closes those who cost most. A join charges most of its reading as it goes, and looks at the flag for the rest.
The whole lane is given up only if it is still behind 4 s later, or at 128 MiB. Some last resort is needed, or the world would wait.

**What was weighed, and not built.** Moving the cheap watchers out. Their queries are inside the round, so each round would have to begin by copying them all.

**Tests.** `tenants::lanes::a_lane_that_holds_up_an_upgrade_closes_its_costly_watcher_and_no_other`, on a real node. Two tests in `node/tests/views/lanes.rs` hold a round for ever, and now expect the later bounds.

**Cost.** Two limits are looser. In the worst case an upgrade's switch holds replies for 4.5 s in place of 0.5, and a lane holds 128 MiB in place of 64. Those who are closed are penalised, as for any query that is too costly to follow. If a join's reading cannot be put down to anyone, all of that join's watchers are closed.
