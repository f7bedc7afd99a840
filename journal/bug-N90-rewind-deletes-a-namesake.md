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

The check and the deletion are still two requests, so a write between them would be lost with the world. And a world of that name with just the state to go back to is taken for the spare; its rows live on in the rewound world.
