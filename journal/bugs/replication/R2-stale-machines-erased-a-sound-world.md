# R2. Accepting a loss on three stale machines erased a world whose copies were sound

**How it showed.** Everything had moved from a, b and c to d, e and f while c was off, and a and b had new disks. The old rack booted first and advised
`recover --accept-loss`. The command succeeded, and d, e and f then erased the world. Behind a cut, it was left with two primaries.

**Cause.** Each node judged alone that there was no hope, by its own stale configuration. And a copy was erased by any listing that left it out.

**Fix.** The command surveys every node in the newest listing that any node has (`actor/src/survey.rs`), and changes nothing unless each has answered or been
declared lost. It then names one log on one node. A node that no surviving listing knows cannot be asked, so nothing is erased either: a copy that an era has left
behind is set aside (`disk/src/aside.rs`), and one with a seat that the directory has not heard of stays.

**Test.** `accepted_losses::stale_machines_do_not_go_on_while_the_nodes_that_replaced_them_are_away`. The simulator's operator now goes by the same survey.

**Cost.** Availability: no loss can be accepted while any listed node is silent, until it is declared lost. `POST /v1/accept-loss` must name a log, and its form for
one world is gone. Files that are set aside take room until an operator removes them, and a copy cannot start again while the disk is too full to hold its log twice.

**The original case, run again.** It ends at the refusal. With the three sound voters wrongly declared lost, the world went on from the stale copy, and `verify` found all of its later log still in their folders.
