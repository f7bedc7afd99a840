# N90. A rewind deleted someone's world that had the name of its spare

**How it showed.** A world that had been named `rewind-1-5-trial`, and had rows of its own, was gone after world 1 was rewound to position 5. And `backups` did not list an unopened world named `rewind-2027-1` at all.

**Cause.** Both commands went by the name alone, which anyone may take. A live world with the spare's name was also relied on to hold the state.

**Fix.** Before it changes anything, a rewind refuses if a live world has either name and another hash than that of the state to go back to. One with no module has no rows, and is still taken over.
`backups` lists unopened worlds with such names apart from the problems, as `unopened_spares`.

**Tests.** `rewinds::a_rewind_spares_a_world_that_has_the_name_of_its_spare_or_its_trial` and `backups_lists_an_unopened_world_that_is_named_like_a_spare`.

**Cost.** Two more requests, and five seconds before such a refusal.

**Second reading.** The check was made once, and not at all by a run that took up an earlier one. So a spare that had been published to and written to meanwhile was deleted with those writes, and so was a world newly made under the trial's name.
Now each deletion checks that very world just before, as of its last acknowledged write, and otherwise leaves it with a note. That costs four requests each.
The tests are `rewinds::a_rewind_that_is_taken_up_spares_what_has_been_written_under_its_names_since` and the one after it.

**Third reading.** The check and the deletion were still two requests, so a write between them was lost with the world. And a user's world with just the state to go back to was taken for the spare.
Now a live world passes the check only if it is paused, which only a rewind makes it. The deletion names the position that was checked (`?idle_at=`), and the primary logs the world's end only if
it has run its whole log, stands at that position, and is paused or has no module. A write is thus either before the end, and refuses the deletion, or after it, and never runs.
The tests are `rewinds::a_write_between_the_check_of_a_spare_and_its_deletion_is_not_lost` and the two after it.

That adds a peer message, and `paused` to the status. A spare with no primary is now left, with a note, where its copies used to be told to abandon it. One that is written to at the last moment is kept, but goes back to the nodes' quota.
A node of an earlier release knows neither the field nor the condition, so through one only the check of the hash holds.

**Fourth reading.** A refusal was heard by every deletion of that world on the node that asked. With the archive down, one that named the right position was told `superseded` along with one that named an old one, although it had ended the world.
A refusal now says which position it is for. The test is `rewinds::a_deletion_is_not_refused_for_the_position_that_another_named`.
