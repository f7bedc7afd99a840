# B8902. When a reboot took over five seconds, players left their place for a node with no copy

**Found by** the outside test of the launch night at 2f4e801e.

**How it showed.** A zone was lost, and another node was silent for 7 s. The worlds served after 8 s, and a player waited 12 to 13.

**Cause.** After five seconds the client asked a stranger where the world was. That takes a hello, so it left the survivor, took it for unreachable, and went on as in [B8901](B8901-held-place-is-given-up.md).

**Fix.** In [the search](../../decisions/silent-nodes.md), a stranger is not due until a hold has lasted ten seconds, which is when the node ends it. A stranger's answer earns no back-off.

**Tests.** `a_player_keeps_their_held_place_instead_of_asking_a_stranger`, which was seen to fail. `a_player_who_is_held_again_and_again_asks_a_stranger_each_time` shows that a world which has moved is still looked for. Both are replayed in TypeScript and C#.

**Cost.** If a world has moved away from a node that holds the player, they learn of it after ten seconds in place of five.
