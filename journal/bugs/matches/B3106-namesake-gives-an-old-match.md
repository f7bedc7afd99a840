# B3106. A new template handed out the match of an earlier one with its name

**Found by** the outside test of keys, messages and matches. It came from the first fix to [B2804](B2804-restored-template-disowns-matches.md).

**How it showed.** A template was deleted and published afresh. One of its keys gave a match with the old module and none of the new rows.

**Cause.** The directory cannot tell a restore from a namesake.

**Fix.** That rule is gone. The restore itself adopts the matches.

**Test.** `restored_settings::a_restored_template_has_the_old_ones_living_matches_and_a_namesake_does_not`.

**Cost.** None.
