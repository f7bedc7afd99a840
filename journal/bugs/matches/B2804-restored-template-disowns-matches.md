# B2804. A restored template refused the keys of its living matches

**Found by** an outside test of restores.

**How it showed.** A template was deleted and restored while a match was played. Asking for that match got `forbidden`.

**Cause.** A match names its template by id, and a restore or a rewind gives the template another.

**Fix.** When a restore or a rewind makes a world a template again, it gives it the matches of that name whose template has gone.

**Other ways.** The first version had the directory give them to any later template, which was [B3106](B3106-namesake-gives-an-old-match.md).

**Test.** `restored_settings::a_restored_template_has_the_old_ones_living_matches_and_a_namesake_does_not`.

**Cost.** One request for each such match.
