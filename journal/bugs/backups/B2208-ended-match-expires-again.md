# B2208. An ended match that was restored by name was deleted again

**Found by** the outside check of the fixes to restores.

**How it showed.** It was gone after its template's time.

**Cause.** The fix of B619 gave any match its terms back.

**Fix.** One that had ended by the point comes back as an ordinary world.

**Test.** `restored_settings::a_match_that_has_ended_comes_back_by_name_as_a_lasting_world`.

**Cost.** None.
