# B8901. After a reboot beside a lost zone, some players waited 13 to 17 s longer than their world

**Found by** the outside test of the launch night at 2f4e801e, in which a lost machine was silent to players too.

**How it showed.** A zone was lost, and another node rebooted and was busy as it started. The worlds served after 5 s, and a player waited 17 to 22.

**Cause.** A spare socket that was wordless for 120 ms passed for an older node's, so the player left a node that was holding their place. That node then counted as unreachable, only strangers were dialled, and each dead one held up the next try for 4 s.

**Fix.** In [the search](../../decisions/silent-nodes.md) of all three clients. A node that answers is left only for one that says it serves, and it still counts as in reach. A silent node holds up another for a head start at most.

**Tests.** `a_player_keeps_their_held_place_beside_a_node_that_has_yet_to_speak` and `a_player_is_back_within_a_second_of_their_world_however_long_a_reboot_takes`, in the client's `silent_nodes.rs`. Both were seen to fail, and are replayed in TypeScript and C#.

**Cost.** A held player does not move to a node older than minor version 3 until the hold ends. The decision has the extra dials.
