# K33. After a change of node, a game heard of position 8 and then of 7

**How it showed.** A first call ran and its reply was lost. A second waited in a paused node, and reached the primary just before the repeats of both. Its reply came first, and so the game heard of it first.

**Cause.** An attempt that is still on its way is answered on the session's new connection, and the clients gave out replies as they came.

**Fix.** In all three clients, a call that has run is reported only once every earlier call is settled. A session's calls run in their order, so that is the order of their positions.
The same queue waits for the view, which had one of its own. A refusal has no position, and waits for nothing.

A retry over HTTP still names the position where its call did run, and `freshness=local` still reads a copy as it is: both are what the caller asks for.

**Test.** `a_game_hears_of_its_calls_in_their_order_however_they_are_answered` in `conformance/waiting.rs`, and the one after it. The simulator checks the order for each session.

**Cost.** Just after a change of node, a reply may wait for the answers to the repeats before it.
