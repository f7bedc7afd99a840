# B2104. An empty match never expired if a hub answered its reports

**Found by** the outside test of the fixes. It came from the fix to [B303](B303-expires-while-written.md).

**How it showed.** A match's timer sent a hub a message each second, and the hub sent one back. With `--expire-after 5` the match was there after 40 s.

**Cause.** Every message counted as use, though a match's own timers never have.

**Fix.** A message is *routine* if a timer sent it, or the reducer of a routine message or outcome did. From revision 7 a parcel of such messages says so, and is no use of a match. That also covers a hub's heartbeat, and chains through a third world.

The mark is neither stored nor hashed, so no format changed. A message that comes out of a snapshot has lost it and counts as use, which only puts an expiry off. Two worlds that answer each other without end, after one client's call, still keep a match.

**Other ways.** Letting each of a timer's messages excuse one answer was considered. It would delete a match in use whenever a hub writes less often than the match reports.

**Test.** The scenario `match_only_gets_routine_messages`, and the world's `messages::an_answer_is_routine_just_if_its_message_was`.

**Cost.** None known.
