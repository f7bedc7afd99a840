# C7. No client could load a view that took over 20 s to arrive

**How it showed.** A view of 6 MB at 2 Mbit/s was not loaded after two minutes, in any client.

**Cause.** The gateway had three clocks that ignored progress. It closed a socket that had been full for 20 s, a client that had sent nothing for 15 s, and one whose pong was 20 s late, although that ping waited behind the view.

**Fix.** A full socket that takes more bytes starts all three again (`crates/gateway/src/progress.rs`). What is in the buffers on the way, such as a proxy's, the node cannot see move. So each client sends `Ping` every three seconds
however much it hears, and that starts the last two again. A full socket that takes nothing for 20 s is closed as before, whatever its client says.

**Test.** `a_node_keeps_a_client_whose_view_takes_half_a_minute_to_arrive` in `conformance/slow_links.rs`, at 500 kbit/s while the world changes, on a link with small buffers and on one that takes everything at once.

**Cost.** A ping and a pong for each client every three seconds. A client that reads very slowly keeps its bytes in the node's memory for as long as it reads.
