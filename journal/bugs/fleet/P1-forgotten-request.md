# P1. A request to a node that had just started was forgotten

**How it showed.** A restore hung for 60 s in the fault test, and a query for 5 s, on a node that was answering others. Also found as K15.

**Cause.** A gateway asks its node's copy to catch up, and asked only once. A copy that had yet to be made, or had no state, dropped the question.

**Fix.** The gateway asks again, as it does with inputs. Once a repeated question is answered the request takes a new ticket, so that a second answer
cannot pass for that of a later question, about another world.

**Test.** `rejoining::a_request_that_reaches_a_node_before_its_copy_is_made_is_not_forgotten`.

**Cost.** A request that waits for a slow copy asks a few more times.
