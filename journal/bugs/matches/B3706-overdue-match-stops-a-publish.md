# B3706. One overdue match stopped a publish to its template and all its matches

**Found by** the outside check of [B3107's fix](B3107-overdue-matches-pass-the-limit.md), which caused it.

**How it showed.** With the archive down and the limit reached, `publish --world 'vale*'` was told `throttled` by one match, and no world got the module.

**Cause.** Every request but two counted as entering the match.

**Fix.** A publish needs no room, and nor do the schema and the log that its command reads. They do not count as a visit while there is none.

**Test.** `matches::a_match_can_be_made_in_place_…` now publishes, and is refused a query where it was refused the schema. It was not run without the fix.
