# B2804. A restored template refused the keys of its living matches

**Found by** an outside test of restores.

**How it showed.** A template was deleted and restored while a match was played. Asking for that match got `forbidden`.

**Cause.** A match names its template by id, and a restore or a rewind gives the template another.

**Fix.** From revision 7, a match whose template has gone is given to whoever asks a later template of that name for its key. It does not count towards that template's limits.

**Test.** `matches::a_key_gives_the_same_match_after_its_template_has_been_replaced`.

**Cost.** None.
