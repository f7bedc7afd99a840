# B3706. One overdue match stopped a publish to its template and all its matches

**Found by** the outside check of [B3107's fix](B3107-overdue-matches-pass-the-limit.md), which caused it.

**How it showed.** With the archive down and the limit reached, `publish --world 'vale*'` was told `throttled` by one match, and no world got the module.

**Cause.** Every request but two counted as entering the match.

**Fix.** A publish needs no room, and nor do the schema and the log that its command reads. They do not count as a visit while there is none.

**Test.** `matches::an_overdue_match_does_not_stop_a_publish_to_all_matches`, which was not run without the fix.
