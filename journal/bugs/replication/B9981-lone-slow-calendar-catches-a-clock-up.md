# B9981. After `accept-clocks`, a world went on days in the past if one clock had missed the outage

**Found by** the outside test of the fix to [B8202](B8202-wrong-clock-stops-idle-worlds.md), which caused it. No release had it.

**How it showed.** Three machines were off for three days. Two came back with the right time, which waited to be confirmed, and one with a dead battery. After a minute all three logged calls three days in the past, and none advised `accept-clocks` any more.
Even after that command, the world kept the old time for another minute, and a timer for an hour fired within 70 s.

**Cause.** The fix let a lone settled calendar count as settled once the minute was over. That ended the other nodes' refusal, and marked the world's clock as having caught up. Only a stale clock steps past a slow calendar at once.

**Fix.** Such a calendar now does only what B8202 needs: it ends the primary's wait, and may step a stale clock. The clock stays stale, and nodes whose outage is unconfirmed go on refusing their clients.

**Test.** The scenario `only_settled_calendar_has_missed_the_outage`.

**Cost.** A node whose clock is days ahead serves no clients beside a single right one, until it is set. That was so before B8202's fix.
