# A test of tokens failed by chance when it greeted a socket that the client had dropped

**Found by** the gate at a60878ba, after `a_token_is_given_up_only_when_a_second_node_turns_it_down` had passed in two runs.

**How it showed.** The scripted node panicked with "the player has hung up", just after the Rust client had been welcomed at the other node.

**Cause.** Read from the backtrace and the code. If the test is slow to answer one node, the client dials the other as well, and drops that spare once it is welcomed, as [the search](../../decisions/silent-nodes.md) says it should. The dead connection stayed in the scripted node's queue, and the story took every caller for a live one.

**Fix.** A story that polls several nodes passes over a caller that leaves before its hello (`is_greeted`). Only hellos count as denials, as before, and no limit or assertion of the three stories has changed. The change has had no second reading.

**Cost.** None.
