# N1. After a cluster was founded again, a client resumed another's session or a dead world's view

**How it showed.** By reading. A world that is published anew in a cluster that was founded again counts from 0, since nothing
knows of its predecessor. So [C1](C1-old-session-in-a-new-world.md) and C2 came back. The tests then showed it.

**Cause.** A session's id was its position. And a client resumed its view even after its session had expired, or ended with
`malformed` if the new position was lower.

**Fix.** From revision 5, a world that has not leapt draws an offset of up to 2^34 from a batch's seed, once, and adds it to the
position to make an id. A leap, and a restore, go beyond every id given out. Once its session has expired, each client loads its
view again, says so, and takes whatever position the world has. Replies that were waiting for the view are given out after the
reload.

**Test.** `foundings::a_client_from_before_a_cluster_was_founded_again_gets_a_new_session_and_the_new_rows`,
`conformance::races::the_view_of_an_expired_session_is_loaded_again_wherever_the_next_one_stands`, and
`beginnings::worlds_that_count_the_same_positions_give_out_different_sessions` among the world's scenarios.

**Cost.** A session's id takes about five bytes in each logged call, where it took one to four. A snapshot's header has a new
field. A client of an earlier release gets a new session, but still asks to resume its view; it must be built again.
