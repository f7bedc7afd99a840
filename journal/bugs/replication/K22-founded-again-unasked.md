# K22. Empty founders founded a second cluster unasked

**How it showed.** Everything had moved off the three founders. They were started on empty folders while the other nodes were out of reach, said that
no world existed, and took writes. Three volumes that are not yet mounted have the same effect.

**Cause.** All that told of a founding was in the data folders.

**Fix.** Each founder keeps a note of its founding beside its secrets, and another beside its mark (`server/src/disk/founding.rs`). One that has a note
objects to a founding, in its pings, and no id is drawn while any does. The operator overrules that by naming the founding to give up, so a flag that is left
in place does not work twice. `--found never` objects without a note, and `deploy/node.toml` has it.

**What cannot be fixed.** Take founders none of which has a note or `--found never`, as when all three are new machines that were given the first start's
secrets and flags, and let no other node reach them. Every file, flag and message that they have is then as at the first start. That start must found the cluster,
since existing deployments and programs give no other word. So they found one here too. It takes one difference in what they are given to prevent it, and
`--found never` is that. The second cluster still cannot mix with the first ([R4](R4-disk-of-another-founding.md)).

**Test.** In `foundings`: `founders_that_are_all_empty_wait_for_the_nodes_that_have_the_cluster`, `the_word_to_found_a_cluster_again_is_used_up` and
`a_lone_founder_does_not_start_on_an_empty_folder`. The three tests that found a cluster again on purpose now give the word.

**Cost.** Founding again on the same machines takes a flag. Two small files for each founder, and a byte in each ping.
