# B5103. An administrator's prepared query was still throttled at an overdue match

**Found by** the outside check of the fix for [B4404](B4404-piecemeal-import-stops-at-an-overdue-match.md).

**How it showed.** With the archive away and `--max-matches` reached, `reprise sql` read the match, and asyncpg got `throttled`.

**Cause.** A driver first asks for the query's outline, which still counted as entering the match.

**Fix.** An administrator's request for an outline is a look too.

**Test.** `overdue_matches::an_administrator_may_read_it_and_that_is_no_use_of_it`.
