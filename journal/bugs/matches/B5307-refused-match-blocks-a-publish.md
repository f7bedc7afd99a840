# B5307. Each attempt to publish kept alive the unfilled match that stopped it

**Found by** the outside check of fixes. The fix of [B4701](B4701-publish-empties-a-match.md) made it worse, since the publish now stops before it touches any world.

**How it showed.** A match was refused as too large for its token's quota, and stayed listed. Publishes to `vale*` failed for as long as the operator retried, though the match was to expire after five seconds.

**Cause.** The gateway counted a request as use of the match, even one that it refused because the match was unfilled.

**Fix.** A publish, its plan, a step of a restore and an order are no use of a match while it is unfilled. So it expires on time, and the command passes over a match that has ended.

**What is left.** Until it expires or is deleted, the match still stops a publish to its pattern. Passing over it at once would be wrong: a match that is only slow would be filled with the old module, and miss the publish.
Other requests, such as an import, still count as use.

**Tests.** The three in `node/tests/greetings/unfilled_matches.rs` now check this too, and fail without the fix.

**Cost,** reasoned. None. A copy that merely lags counts the request once it has synced.

**Script.** `tests/known-bugs/connectors-6/b5307_refused_match_blocks_a_publish.py` shows what is left.
