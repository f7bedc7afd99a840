# B9975. A near node that was cut off took the turns of far ones that served

**Found by** the outside check of the fixes to the clients, before they were released. The fix of [B9102](B9102-command-loses-its-nonce.md) caused the delay.

**How it showed.** A write still failed with `nonce_required`, and a query took 11 s in place of 2.

**Cause.** After a refusal the command's probes raced again, and the node that had refused won.

**Fix.** Only a request's first attempt is raced for. Later ones go to each node in turn, as they did before.

**Test.** `a_write_gets_its_nonce_from_a_node_that_is_in_touch`, whose serving node is far.

**Cost.** After a refusal, a silent node still holds the command up for 2 s in each round.
