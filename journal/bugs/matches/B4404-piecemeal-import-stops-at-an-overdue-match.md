# B4404. `import --piecemeal` of an export still stops at an overdue match

**Open.** **Found by** the outside check of [B4105's fix](B4105-overdue-match-stops-an-import.md).

**How it showed.** With the archive away and the limit reached, the import wrote the template, was told `throttled` by the overdue match, and exited with 1 before the match in play.

**Cause.** For a file with stamps it first counts the table's rows, and SQL still needs room.

**No fix was tried.** An administrator's query could be let in without counting as a visit.

**Test.** `operator-1/b4404_upkeep_and_an_overdue_match.py piecemeal` is expected to show it.
