# N90. A rewind deleted someone's world that had the name of its spare

**How it showed.** A world that had been named `rewind-1-5-trial`, and had rows of its own, was gone after world 1 was rewound to position 5. And `backups` did not list an unopened world named `rewind-2027-1` at all.

**Cause.** Both commands went by the name alone, which anyone may take. A live world with the spare's name was also relied on to hold the state.

**Fix.** Before it changes anything, a rewind refuses if a live world has either name and another hash than that of the state to go back to. One with no module has no rows, and is still taken over.
`backups` lists unopened worlds with such names apart from the problems, as `unopened_spares`.

**Tests.** `rewinds::a_rewind_spares_a_world_that_has_the_name_of_its_spare_or_its_trial` and `backups_lists_an_unopened_world_that_is_named_like_a_spare`.

**Cost.** Two more requests, and five seconds before such a refusal.
