# B2101. One failed start lost the claim to a note

**Found by** the outside test of the fixes to seats.

**How it showed.** a was killed, and b was stopped. b failed to start once, and then b and c never served. The fix to [B201](B201-returned-voter-has-no-seat.md) had widened this from three seconds to ten minutes.

**Cause.** Only the process that first found the note claimed it.

**Fix.** The log carries its last note for as long as its disk id lasts, and every later process claims it. The keeper still spends it on one life.

**Test.** `reboots::a_claim_to_a_note_outlasts_a_restart_too`.

**Cost.** About ten more bytes in the pings of a node that has ever left a note.
