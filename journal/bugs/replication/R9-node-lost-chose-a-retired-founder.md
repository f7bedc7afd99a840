# R9. `node lost` chose a retired founder of the same name

**How it showed.** Founder c was retired, and a new machine joined as c and died. `node lost c` succeeded, and the world went on asking for it.

**Cause.** The founders in the flags were members for ever, the lowest id won, and a name came before an id.

**Fix.** Retired founders are left out, the command finds the id in the newest listing that any node has, and an id comes before a name.

**Test.** `accepted_losses::a_name_is_the_node_that_has_it_now_and_a_retired_node_goes_by_its_id`.

**Cost.** The command asks every node once more.
