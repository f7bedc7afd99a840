# B4405. A failover of an overdue match let players past `--max-matches`

**Found by** the outside check of [B4105's fix](B4105-overdue-match-stops-an-import.md), which caused it. No release had it.

**How it showed.** With the archive away and a limit of one, `reprise failover` of the overdue match left two in play.

**Cause.** That fix let the command in without room. A new primary starts a match's time again, so it was no longer overdue.

**Fix.** The command needs room again. A failover that nobody ordered still starts the time again, which is part of [B3107](B3107-overdue-matches-pass-the-limit.md).

**Test.** `it_cannot_be_failed_over` in `node/tests/greetings/overdue_matches.rs`. It fails without the fix.

**Cost.** Such a match cannot be failed over by hand until there is room.
