# B2807. A `restore --all` that was cut short while it removed its marks failed at every later run

**Found by** the third outside test of the operator's tools.

**How it showed.** A hub had messages waiting for ten worlds, and had lost its mark. Each later run said that those were live, and never overwritten.

**Cause.** Only the hub tied them to others, and it was no longer in the plan. So they were restored alone, from the start.

**Fix.** A world that has the mark is always among those that are finished together.

A world that kept its mark, and was played and then deleted, was also passed over for its older life. That now takes `--life`
(`a_world_that_was_played_is_not_passed_over_because_its_restore_was_never_finished`).

**Test.** `restore_sequels::a_restore_that_is_cut_short_once_a_sender_is_finished_finishes_its_receiver`.

**Cost.** None.
