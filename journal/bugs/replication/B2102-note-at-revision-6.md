# B2102. At revision 6, two nodes that restarted beside a dead process never served

**Found by** the outside test of the fixes to seats.

**How it showed.** With `--max-revision 6`, a was killed, and b and c were stopped and started. It came with the fix to [B201](B201-returned-voter-has-no-seat.md).

**Cause.** a kept its seat, so b left a note, which c may not log before revision 7.

**Fix.** Before that revision a note is left only if a reboot is expected.

**Test.** `reboots::before_revision_7_two_nodes_restart_beside_a_dead_one_without_a_note`.

**Cost.** Until then, a node that is stopped by hand beside a dead one, and rebooted afterwards, waits for it.
