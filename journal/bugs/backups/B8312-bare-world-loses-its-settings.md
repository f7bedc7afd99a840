# B8312. A world with no module is restored without its settings, secrets and senders

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** `restore --all` listed the world as restored, and all three had gone.

**Cause.** Such a state counts as position 0, and its successor is only created.

**Fix.** The command reads the life's last state with no module, and sends those orders again. A secret goes sealed, by a route of its own. To record the true position would have made the new world wait for a module's steps, and refuse its first publish.

**The rest.** The orders follow the creation, so a command that was killed between the two left the world without them, and a second run took it for restored.
From revision 9 the world is told its ancestor after the last order (`cli/src/backup/orders.rs`). `restore --all` gives a world that has no module and no ancestor whatever it lacks, and leaves what it has been told meanwhile. A later restore reads such a life's orders as additions to those of the life before.

**Not chosen.** Sending what is missing with no mark would bring back a secret that the operator has since removed. Idempotency keys would tell the two apart for only a day. Making the world anew, as is done for one with half of its rows, would erase orders that it has acknowledged.

**What is left.** A world that is given a module before the command is run again keeps only the orders that it had. One that was restored before revision 9 has no mark, so if it still has no module, the next `restore --all` gives it what it lacks, once.

**Cost.** The row `bare_worlds_know_ancestors`, and a few requests for each world that was restored with no module.

**Tests.** `a_world_with_no_module_keeps_what_it_has_been_told_through_two_losses` and `a_world_with_no_module_gets_the_rest_of_its_orders_once_after_its_restore_was_cut_short`, in `cluster/restore_checks.rs`.
