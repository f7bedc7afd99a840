# B304. A match expired before its last `disconnect`

**Found by** the outside test of the fleet.

**How it showed.** With `--expire-after 4`, the loot that `disconnect` sends never arrived.

**Cause.** Only attached sessions counted as players. A player whose link breaks is present for five seconds more.

**Fix.** The count begins once the game has seen every player leave.

**Test.** `matches::a_match_outlasts_the_wait_for_a_player_whose_connection_has_broken`.

**Cost.** Such a match lasts five seconds longer.
