# R18. A world asked for `recover`, which said that no world had stopped

**How it showed.** In four ways: a cluster of one node, a world with one copy left, a directory with only learners left, and `--only` while the directory had stopped too.

**Cause.** A forced election needed two copies that had greeted each other, and a world that could not be forced was left out of the answer.

**Fix.** A cluster of one founder forces one seat. `--only` can name the directory. The command says what each world that it did not revive lacks. It gives a world
that has one copy left a read copy. Once all the directory's voters have been declared lost, its learners greet each other. The rules of a forced election are as they were.

**Test.** `accepted_losses::a_cluster_of_one_node_goes_on_from_an_old_disk`, `recover_says_what_a_world_lacks_and_its_advice_works`,
`a_world_that_has_one_copy_left_is_given_a_second` and `a_directory_that_has_only_learners_left_goes_on_from_them`.

**The model** has `one-seat` and `one-seat-moves`. Two lone seats share nothing, so they hold only because the survey asks every copy and waits while any leads, and
because a copy keeps a seat that the directory has not heard of. `one-seat-moves` fails without either.

**Cost.** The read copy stays until it is removed. Every node has a link to every other while the directory has no voters.

**The original case, run again.** Its `only` story has to take the command's advice, and name `'(directory)'` first. The named world then served, and the other stayed stopped.
