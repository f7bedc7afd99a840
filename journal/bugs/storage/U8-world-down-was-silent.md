# U8. `WorldDown` was silent when every copy was down

**How it showed.** The critical alert resolved when a world's last node died. And with a read copy, the loss of a voter did not ring `WorldShortOfCopies`.

**Cause.** Both rules used only the series of living copies, and no metric told a voter from a read copy.

**Fix.** Every node exports `reprise_world_listed` for each world in the directory, and `reprise_world_votes` for each of its copies. `WorldDown` rings for a listed world
that nothing serves, and with no `world` label when no node answers. `WorldShortOfCopies` counts voters.

**Test.** The last two cases of `deploy/alerts.test.yml`, and `monitoring::a_node_names_a_world_that_it_has_no_copy_of_and_says_that_a_read_copy_has_no_vote`.

**Cost.** One series for each world on each node, and one for each copy. A node that is cut off goes on naming a deleted world, which rings until it is back.
