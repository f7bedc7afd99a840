# C16. One node with a wrong calendar ended its clients for good

**How it showed.** Players lost their node, and the next that they tried was a day ahead. All three clients closed with "this pass has expired", although a third node would have served them.

**Cause.** A node judges a pass by its own calendar, and a client believed the first node that turned it down.

**Fix.** A client asks every node before it believes `unauthenticated`, as it does for `unknown_world`. One that has been welcomed also wants to hear it from two nodes, since the sound ones may be out of reach
for a while. It settles for one if it knows of no other, or after ten minutes.

**Test.** `a_token_is_given_up_only_when_a_second_node_turns_it_down` in `conformance/waiting.rs`, and `a_ban_stops_the_client_but…` in the Rust client's `failover.rs`, which used to expect that only one node is asked.

**Cost.** A bad token costs a hello on each node, and a game sees a disconnection just before the client closes.
