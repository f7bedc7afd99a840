# B8312. A world with no module is restored without its settings, secrets and senders

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** `restore --all` listed the world as restored, and all three had gone.

**Cause.** Such a state counts as position 0, and its successor is only created.

**Fix.** The command reads the life's last state with no module, and sends those orders again. A secret goes sealed, by a route of its own. To record the true position would have made the new world wait for a module's steps, and refuse its first publish.

**Cost.** The orders follow the creation. A command that is killed between the two leaves the world without them, and a second run takes it for restored. That is still open.

**Test.** `restore_checks::a_world_with_no_module_keeps_what_it_has_been_told_through_two_losses`.
