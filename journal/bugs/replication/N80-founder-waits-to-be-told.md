# N80. A founder that was put back led alone although the voters had reached it

**How it showed.** In an attack on the fix for [N56](N56-learner-keeps-twin-entries.md), in the replication crate. A founder was put back to its time alone. The voters' primary reached it,
and its answer was lost. Half a second later it led alone, and committed entries that the world never had.

**Cause.** The primary's message named the growth, but the founder started again only when told to. That took its own answer and a further message.

**Fix.** A lone voter that has logged no change starts again as soon as any message names a growth of its era or a later one (`Group::has_forgotten`). The sender would have told it the same.
A confined reader's word for a growth is not taken. No quorum rule changes.

**Test.** `lone::a_founder_that_is_put_back_starts_again_on_first_hearing_of_the_growth`, in the replication crate.
On real nodes: `time_alone::a_founder_that_is_put_back_starts_again_though_its_answers_are_lost`. Without the fix that founder never starts again.

**What a second reading found.** The fix could make a *sound* founder give up its state. It sends a growth ahead of its flush, loses it in a reboot, and goes on alone. One message then replaces that change on the
joiner and commits its place. Until its next turn the joiner read Raft's new commit index against its old log, and so named a growth that never was. The same misreading, which is older than this fix, stopped a sound world for
two histories if the founder had seated another node. A change now counts as committed only below the entries that Raft has yet to hand over (`Group::committed_change`).
The tests are `growth::a_change_that_is_being_replaced_does_not_have_a_sound_founder_start_again` and `growth::nor_is_it_taken_for_a_second_history`.

**What a third reading found.** Nothing, in random histories of a founder that restarts with its change unflushed, while copies miss turns and say hello between a message and their next turn.
Without that mend 168 of 500 failed, and none with it. An earlier history with such added hellos had never ended. That was the test's doing: a primary answers a hello with a heartbeat to every voter, and the added hellos fed on that.
It ends once they are no longer added.

**Cost.** None.
