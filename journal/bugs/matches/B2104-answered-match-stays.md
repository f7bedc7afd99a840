# B2104. An empty match never expired if a hub answered its reports

**Found by** the outside test of the fixes. It came from the fix to [B303](B303-expires-while-written.md).

**How it showed.** A match's timer sent a hub a message each second, and the hub sent one back. With `--expire-after 5` the match was there after 40 s.

**Cause.** Every message counted as use, though a match's own timers never have.

**Fix.** A message that a timer sends is marked with that timer's world, and so is whatever its reducer or its outcome's sends. From revision 7 a parcel carries the mark, and is no use of a match whose own mark it has. That covers chains through a third world too.

The mark is neither stored nor hashed, so no format changed. A message that comes out of a snapshot has lost it and counts as use, which only puts an expiry off. Two worlds that answer each other without end, after one client's call, still keep a match. So do a hub's heartbeat, and matches whose timers send to each other.

**Other ways.** The first version excused every world's timers, which was [B3103](B3103-match-expires-under-shipments.md). Letting each of a timer's messages excuse one answer was considered. It would delete a match in use whenever a hub writes less often than the match reports.

**Test.** `matches::a_match_expires_although_a_hub_answers_all_that_its_timer_sends`, and the world's `messages::an_answer_has_the_first_cause_that_its_message_had`.

**Cost.** None known.
