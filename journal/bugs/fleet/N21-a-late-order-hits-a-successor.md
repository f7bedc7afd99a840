# N21. An order about a node that was held up reached its successor

**How it showed.** A `node drain d` or `node retire d` arrived after d had been retired and had joined again, and drained or retired the new d. A late `node lost c` fenced the disk of c's
replacement, if that was down at the time.

**Cause.** The first two went by name. The third went by id, which passes to a replacement.

**Fix.** The commands look up what they mean first. A drain, its end and a retirement name the id. A loss names the disks that the survey found, and a node that knows of another refuses it.
A request without those goes by name as before.

**Test.** `identities::an_order_that_was_held_up_does_not_reach_a_later_node_of_the_name` and `a_word_of_loss_that_was_held_up_does_not_fence_the_replacement`.

**Cost.** One more request for each command, and a new field in a survey.
