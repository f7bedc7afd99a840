# N52. A socket's query during a deletion got a nameless `unknown_world`

**How it showed.** In a simulated seed, a player was told to create the world "``".

**Cause.** The node had heard from the directory that the world was gone, and its own copy had yet to end. A socket's query has no name, and was refused as an HTTP request is.

**Fix.** It is `unavailable`, "the world is being deleted", which is also why its socket is then closed.

**Test.** The scenario `queried_during_a_deletion`.

**Cost.** None.

**Last change.** Another reader has read it and found no fault.
