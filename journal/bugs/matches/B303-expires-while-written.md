# B303. A match was deleted while messages wrote to it

**Found by** the outside test of the fleet.

**How it showed.** A hub sent two messages a second. The match expired half a second after its last write.

**Cause.** Mail did not count as use.

**Fix.** New messages from another world that it accepts now do. A stranger's do not, nor do its own, so neither can keep it alive.

**Test.** The scenario `match_only_gets_messages`.

**Cost.** At first [answers to a match's own timers kept it too](B2104-answered-match-stays.md).
