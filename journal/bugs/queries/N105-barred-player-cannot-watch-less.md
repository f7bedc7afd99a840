# N105. A player whose view was closed for its cost cannot watch less

**This is fixed.**

**How it showed.** At `b3cc7303`, seed 1200016603 broke `liveness`. A player's view was closed eight times after the storm, and seven changes of view in a row were refused with "reading too much".

**Cause.** A node that closes a view as too costly bars that player's reads for 5 s. It wants a permit to read even for a change of view that adds nothing (`serve` in `views/src/following.rs`).
A connection's first view is exempt, so the client restores the old one, which is closed again and renews the bar. That the refused changes were the empty ones is inferred.

**The fix.** A change that adds no query has a purpose of its own, `Unsubscribe`, which is permitted whatever the debt and does not use up the first view's exemption. One that also asks to resume
is not exempt, since a resume searches the history even with no query. A flood of such changes costs the view actor no more than a flood of refusals did: a connection has one at a time, and each takes its share of a lap.

**Tests.** `a_player_who_is_barred_from_reading_may_still_drop_a_query`, on a real node, and one in `read_limiter.rs` for the bar and the exemption.
