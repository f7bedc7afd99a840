# S6. Unread views on many connections killed every node

**How it showed.** 100 sockets from one address each asked for a table of 48 kB a thousand times, and read nothing. All three nodes passed 2.5 GB within five seconds (also K5).

**The cause.** Every bound was a connection's, and connections and guests are free.

**The fix.** A node has one `Room` for all that waits to be sent (`actor/src/room.rs`), in which a party may hold a sixth of what is free. A party is a token, a player, or the guests of an address.
A read's result is counted as soon as it exists, and refused if it does not fit. A gateway then counts each connection's outbox, the frame that its socket still holds and its waiting changes
of view (`gateway/src/unsent.rs`). Updates cannot be refused, so a party that holds more than is free has those connections closed. Time plays no part, so a slow reader is safe while there is room.

**The test.** `the_guests_of_an_address_have_one_share_for_views_that_they_do_not_read` and `guests_behind_a_trusted_proxy_have_a_share_each` in `tenants/crowding.rs`, and those in `room.rs`.

**On a second reading.** A closed connection's bytes are counted for another second. So once updates had tipped a full room over, closing one made no room, and every player who was loading a view was closed.
Now those bytes put no one else in the way, up to an eighth of the room: `a_crowd_that_overfills_the_room_loses_only_as_many_as_it_must`. The text of queries that wait for a slow reader is counted too: the simulator's `long_queries_wait_for_their_reader`.
`an_address_that_hoards_updates_has_connections_closed_and_another_has_not` shows the closing on real nodes.

**What it cost.** A crowd whose unread views come to more than the room, 512 MiB to 2 GiB, is told `overloaded` and loads in turns. One who is slowly loading a very large view may be closed by such a rush.
The copies that a view goes through on its way to a socket are not counted, and the allocator keeps them for a while: with 70 addresses filling a room of 512 MiB, a node peaked at 1.6 GB.
