# N42. A client whose token was revoked never closed while two nodes were silent

**How it showed.** In seed 5873, once issued tokens opened WebSockets in the simulator. Four nodes said `unauthenticated` every four seconds, and the client went on asking, with its calls unsettled.

**Cause.** A client believes that, or `unknown_world`, once every node has failed it in the last three seconds. But an outage had taught it to wait four for a silent node,
so the other silent one had always failed too long ago. The TypeScript and C# clients remember a failure for six seconds, so there it takes a longer wait.

**Fix.** A failure counts if it has come since just before the refusal that the client was first ready to believe. That is so in all three clients.

**Test.** `a_revoked_token_stops_the_client_however_many_other_nodes_are_silent`, and for all three the story `a_revoked_token_is_given_up_though_two_other_nodes_are_slow_to_fail`.

**On a second reading.** At first it counted from the very first refusal. A client that then slept for ten minutes believed one mistaken node as it woke, on the strength of the others' old
failures: `a_client_that_has_slept_asks_every_node_again_before_it_believes_one`, and for all three `a_client_that_has_been_held_up_asks_every_node_again_before_it_gives_up_its_token`.

**Cost.** None.

**Last change.** Another reader has read it and found no fault.
