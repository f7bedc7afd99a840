# K6. A revoked token's socket lived for as long as its node could not hear the directory

**How it showed.** On a node that was cut off from the directory but not from its world, the token was sent a row that was written a minute after its revocation.

**The cause.** Such a socket was closed only when a new listing came.

**The fix.** It has a lease (`gateway/src/leases.rs`). A gateway with any such socket brings the directory up to date each second, and closes those that have gone nine seconds
unchecked, counted from when the question was asked. It looks before it handles anything, so a node that was paused serves no one on an old lease. PostgreSQL's
connections were already checked at each query, but an open cursor went on giving rows. It is now checked each second.

**The test.** `its_socket_lasts_only_while_the_node_can_ask_the_directory` and `its_open_cursor_stops_giving_rows` in `security/revoking.rs`.

**What it cost.** Issued tokens' sockets are closed when the directory is down for ten seconds. Players' and the owner's are not. One read of the directory each second, for each gateway that has one.
