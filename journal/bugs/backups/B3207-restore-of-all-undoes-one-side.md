# B3207. `restore --all` doubled a message that a live world kept

**Found by** the outside check of the second fixes to restores.

**How it showed.** A market was restored first, and then a hub whose archive was an interval behind. The market had a coin that the hub had not paid. So it had if the coin had come by way of a match that the restore left out.

**Cause.** Only the live worlds were asked, and a restored one does not say what it had heard before.

**Fix.** That is replayed from the life that it left, if that was of the same cluster. A live world that has heard from a peer which is left out counts too.

**Test.** `lone_restores::a_restore_in_two_steps_compares_the_second_with_what_the_first_had_heard`. The way through a match was tried only with the check's script.

**Cost.** A second run of `restore --all` replays the worlds that the first has restored.
