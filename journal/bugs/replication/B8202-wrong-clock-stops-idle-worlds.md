# B8202. Idle worlds stopped for good beside a clock that had rebooted days ahead

**Found by** the outside test of the core at 2f4e801e.

**How it showed.** One node ran throughout with the right time. Another rebooted two days ahead, and the third was dead or did the same. Most idle worlds took no call again, and `accept-clocks` failed.

**Cause.** A calendar that has settled beside new ones that are far ahead is [left alone](../../decisions/time-in-doubt.md): it may not step a world's time, since the others will soon have their say.
But a calendar whose outage is unconfirmed never has its say. A primary whose clock was over a minute behind waited for that without end, and kept its lead.

**Fix.** There are two rules.

- A copy that waits for its node's clock to be confirmed would rather not lead, if another voter's calendar has settled. So the world goes on at once. It is the copy's willingness and not the node's, which peers read as "can vote".
- That is not enough if the right node's process has restarted too, since its own clocks are then stale. So after the node's minute, a lone settled calendar may step a stale clock, unless another has been in reach for too short a time to have settled.
  Had the others been only 23 hours ahead, they would have settled in four seconds, and the world would have stepped to the same time.

**Other ways.** Every copy that may log nothing could be unwilling. Then, while all three wait for an operator, each primary would try to hand over three times a second. For the same reason the lead cannot ask `takes_calls`, which is false on every copy while there is no primary.
Ending the wait without letting the calendar step would have run the world on a stale clock, and fired its new timers early once the others were set.

The first version let that calendar count as settled in every way, which caused [B9981](B9981-lone-slow-calendar-catches-a-clock-up.md).

**Tests.** The scenarios `idle_world_beside_calendars_that_never_settle` and `only_settled_calendar_restarts`. Both check the time of the next input too.

**Cost.** None.
