# B2103. A node that had restarted took a stopped peer for a failed one

**Found by** the outside test of the fixes to seats.

**How it showed.** a was stopped, and b was restarted. Then b and c were stopped, and a and b never served.

**Cause.** The word that a had been asked to stop was only in memory, so b left a note with c.

**Fix.** A note is left only for a voter that this very process saw go without that word.

**Test.** `reboots::a_node_that_has_not_seen_the_third_go_leaves_no_note_on_its_account`.

**Cost.** A node that has restarted since a voter died leaves a note only if it expects a reboot.
