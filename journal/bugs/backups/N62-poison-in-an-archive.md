# N62. A poison input in an archive made `backups`, `--at` and `restore` panic

**How it showed.** A world was rewound, stopped again, and was rewound with `--accept-loss`. From then on `reprise backups` panicked, and so did every `--at` for that name without `--life`.

**Cause.** A stopped world's archive gets the input if some copy may have run it. To tell whether a restore had been finished ([D17](D17-restore-cannot-be-run-again.md)), the commands replayed a life to its end.
They did that for every rewound world and every spare, since they took a paused opening for a step from the middle.

**Fix.** A paused opening is an opening, and that replay stops as soon as the world has a module, so it runs none of its calls. A `restore`, `sql --at` or `export --at` that does
come to the input and panics there names the position before it.

**Test.** `namesakes::a_poison_input_in_an_archive_hides_neither_the_state_before_it_nor_any_other_backup`.

**Cost.** None. `backups` no longer loads each rewind's spare.

**Second reading.** The position that was named could panic too: `--at` runs on to the next comparison of hashes, and the copies may have had another binary. It now gives the state all the same, and says how far
that was borne out. `history`, `bisect` and `replay` now name the input as well. The test is
`poisoned_past::every_command_names_an_input_that_only_its_own_binary_cannot_run_and_gives_what_came_before`. The console's history had the same fault ([N72](N72-history-page-takes-a-node-down.md)).

**An input that aborts** cannot be caught, and so took `--at` down even just before it. The command now names the input as it dies (`server/src/last_words.rs`), and advises `--unchecked`, which runs nothing
past the point. What follows the last comparison of hashes before the point is then not borne out. The command does not start itself again, since `sql` may have read its queries from a pipe.
The test is `poisoned_past::the_state_just_before_an_input_that_aborts_this_binary_can_be_had`.
