# B4404. `import --piecemeal` of an export still stops at an overdue match

**Found by** the outside check of [B4105's fix](B4105-overdue-match-stops-an-import.md).

**How it showed.** With the archive away and the limit reached, the import wrote the template, was told `throttled` by the overdue match, and exited with 1 before the match in play.

**Cause.** For a file with stamps it first counts the table's rows, and SQL still needs room.

**Fix.** An administrator's query needs no room, and is no use of the match while there is none. So an export works there too. Writes in SQL, and players' queries, still need room.

**Other ways,** not built. The import could take a refused count to mean that the table has rows. Another world's export would then be refused at its second piece, with the first written.

**Tests.** In `node/tests/greetings/overdue_matches.rs`, `an_administrator_may_read_it_and_that_is_no_use_of_it` fails without the fix, and `a_player_may_not` keeps the rest. The script that first showed it now reaches the match in play. A test on real nodes had asserted that an administrator's query is throttled, and now asserts that of a write.

**Cost.** The import brings the match back, as a whole one does ([B3107](B3107-overdue-matches-pass-the-limit.md)).
