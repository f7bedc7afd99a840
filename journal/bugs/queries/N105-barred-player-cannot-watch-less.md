# N105. A player whose view was closed for its cost cannot watch less

**This is open. It is diagnosed, and no fix has been tried.**

**How it showed.** At `b3cc7303`, seed 1200016603 broke `liveness`. A player's view was closed eight times after the storm, and seven changes of view in a row were refused with "reading too much".

**Cause.** A node that closes a view as too costly bars that player's reads for 5 s. It wants a permit to read even for a change of view that adds nothing (`serve` in `views/src/following.rs`).
A connection's first view is exempt, so the client restores the old one, which is closed again and renews the bar. That the refused changes were the empty ones is inferred.

**Fix to try.** Grant a change that adds no query its permit whatever the debt, without using up the exemption. Check that a flood of such changes is still paid for.

**Test.** `a_player_who_is_barred_from_reading_may_still_drop_a_query`, on a real node, is expected to fail. It shows the refusal, and not the bar being renewed.
