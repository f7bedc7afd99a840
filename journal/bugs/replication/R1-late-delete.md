# R1. A late delete destroyed the next world of the name

**How it showed.** `world delete` went to a paused node and timed out. It was repeated elsewhere, and a new world took the name.
When the node woke, it deleted that one. The delete of a rewind that was cut short could destroy the rewound world in the same
way. Also known as P2 and D4.

**Cause.** A request had only a name, which was looked up when it came to be run.

**Fix.** A request may carry the nonce of the world that it means, and any other world refuses it (`errand/naming.rs`). The
commands that delete, rewind, restore, fork, publish, import or set a quota look the nonce up first. For callers that send none, a
node notices that it has been paused (`Pulse`), and answers 503 if the world is one that it has heard of only since. No node can
tell that a request without a nonce was held up before it arrived.

**Test.** `names::commands_that_arrive_late_do_nothing_to_a_later_world_of_the_name`,
`names::a_bare_delete_that_waited_in_a_paused_node_spares_a_later_world` and
`rewinds::the_delete_of_a_rewind_that_was_cut_short_spares_the_rewound_world`. The simulator repeats old deletions, and checks
that only a world that was meant is deleted.

**Cost.** One more request for each of those commands. For three seconds after a pause of half a second, a node may answer 503 to
such a request without a nonce. Setting a quota first brings the node up to date with the directory.

**Found on review.** A publish without a nonce looks its name up only after its module is compiled, so one that was read just before
a pause still upgraded the next world. It is now refused if the name has changed hands since it came. The check of an issued token
that comes before a large body could outlast a node's memory of a pause, and now applies the same rule (by reading; it has no test). Test:
`names::a_bare_publish_that_was_being_compiled_in_a_paused_node_spares_a_later_world`.

**The original case, run again.** The command now passes over a paused node, so the script sent it two deletes itself, with the nonce and without. Both got 503 when it woke, and the new world stayed.
