# R12. A world that waited for a retired node could not be revived

**How it showed.** The world said `run reprise node lost 4`, and that answered that no such node had joined.

**Cause.** The command looked for a row by name, and a retired node has none.

**Fix.** It takes an id too.

**Test.** `accepted_losses::a_name_is_the_node_that_has_it_now_and_a_retired_node_goes_by_its_id`.

**Cost.** None.
