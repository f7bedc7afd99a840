# B613. The change feed resumed across an accepted loss with no reset

**Found by** the outside test of the operator's tools.

**How it showed.** A warehouse kept five rows that the world lacked.

**Cause.** That of [B406](B406-feed-skips-to-restored-world.md).

**Fix.** The same.

**Test.** Those of B406.

**Cost.** None.
