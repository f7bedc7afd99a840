# B4105. One overdue match stopped an import to a pattern

**Found by** the outside check of [B3706's fix](B3706-overdue-match-stops-a-publish.md).

**How it showed.** With the archive away and the limit reached, `import … --world 'vale*'` wrote the template, was told `throttled` by the overdue match, and never reached the match in play. `failover` and `timers list` were refused there too.

**Cause.** That fix had let in only what a publish needs.

**Fix.** An import, a quota and the commands for failed timers need no room either. Calls, SQL and sessions still do, but for [an administrator's query](B4404-piecemeal-import-stops-at-an-overdue-match.md). So does a failover: it was let in at first, and the outside check of this fix found that it brought the match back past the limit ([B4405](B4405-failover-brings-a-match-back.md)). An import is an input, so it can bring such a match back, which is part of [B3107](B3107-overdue-matches-pass-the-limit.md).

**Test.** `matches::nor_does_it_stop_an_import`. It fails without the fix.

**Cost.** One import to a pattern brings back every overdue match that it names.
