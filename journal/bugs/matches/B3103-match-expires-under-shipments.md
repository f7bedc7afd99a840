# B3103. A match expired while a hub's timers sent it coins

**Found by** the outside test of keys, messages and matches. It came from the first fix to [B2104](B2104-answered-match-stays.md).

**How it showed.** Each call in a hub set a timer, which sent a coin to a match. The match was deleted after 16 delivered coins, half a second after the last.

**Cause.** No timer's message counted as use. But a hub's timer may pass on what its players did, and nothing tells that from a heartbeat.

**Fix.** Only what the match's own timers have caused is excused.

**Test.** The scenario `match_is_fed_by_another_worlds_timer`.

**Cost.** A hub's heartbeat keeps a match.
