# A client dialled the node that had just gone silent

**Found by** a trace of `failover`, before it was released. It came with [the new search](../../decisions/silent-nodes.md), so 2f4e801e does not have it.

**How it showed.** A paused node with about 2,400 players caused up to 4,500 dials, and the median dial came 80 ms later than in a first fault. Those players waited 200 ms more.

**Cause.** Each failure sets the time until which a node rests, and nothing cleared it. The node that is due first is dialled, and one that had never rested was due before one whose rest had ended minutes ago.
So a client whose own node had failed least lately dialled that one, and then waited out its head start. Clients with the same past also all chose the same survivor.

**Fix.** A search begins by forgetting the rests that are over, in all three clients.

**The fix uncovered a race,** which the old order of dials had hidden from [B8902](B8902-stranger-costs-a-held-place.md)'s test. A survivor closes a spare socket after five seconds, which is also when the client gives up its own link and when a stranger is due.
If the spare went first, the client asked strangers before the survivor had had its hello. Strangers now wait again from the end of the doubt, if one of the world's nodes has answered.
So a client whose world has moved, while one of its old nodes still refuses and its own is silent, learns of that five seconds later.
That in turn moved a silent stranger's dial to just before a survivor's, which then waited out its head start. A stranger now holds up none of the world's own nodes.

**Tests.** `a_silent_node_is_not_dialled_before_others_that_failed_long_ago`. `a_player_keeps_their_held_place_instead_of_asking_a_stranger` and `a_player_is_back_within_a_second_of_their_world_however_long_a_reboot_takes` were each seen to fail without its rule. All are replayed in TypeScript and C#.
