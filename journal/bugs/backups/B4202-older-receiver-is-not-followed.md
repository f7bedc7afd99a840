# B4202. A waiting message was lost if its receiver had been restored first, and lost again

**Found by** the outside check of the fixes for copies and for restores in steps. b27bd50b has it too.

**How it showed.** A hub was restored in a second cluster, and a shop that had paid it was not. That cluster was lost too. After one `restore --all` the hub had no coin, and the shop was told `Unknown`.

**Cause.** The message was bound to the hub's first history. Only those for its latest were bound anew.

**Fix.** A restored world gets the waiting messages for all the worlds whose place it has taken, as a live one does since [B3806](B3806-second-step-loses-a-coin.md).

**Test.** `restore_steps::a_waiting_message_goes_to_a_receiver_that_was_restored_first_and_lost_again`.

**Cost.** None, by reasoning.
