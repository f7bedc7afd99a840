# B4707. A match of a template whose time is ahead begins before its own rows

**Found by** the outside check of the core and of matches at dae2a5ad. 495c5681 has it too.

**How it shows.** The clocks were an hour ahead after a power cut, and were put right. The template's time stays ahead, for twenty hours ([KN-6](../replication/KN-6-clocks-ahead-at-the-start.md)). A call set a timer for 6 s in it, and a match was made.
The match's first call had a time 3,599.6 s before those in its own rows, against TIME-1. The timer fired in the template, and was due in an hour in the match. By reading, so is a repeating timer, such as a game's tick.

**Cause, as read.** `World::template` in `world/src/inputs/restore.rs` has no `Restoration::Carry`, by which a restore or a fork takes the old world's time. A match starts from the clocks.

**Fix.** A template's steps end with a `Carry` of its time, with no position and no receipts. It was thought to need a revision, but every release that has matches already runs that input.

**Test.** `accounts::a_match_begins_no_earlier_than_its_templates_time` in the world's scenarios, which was seen to fail without the step. The finder's script passed.

**Cost.** One more small entry in each match's log.
