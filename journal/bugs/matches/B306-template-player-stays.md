# B306. A player who was in the template stayed in the match for good

**Found by** the outside test of the fleet.

**How it showed.** The row that `connect` had written was in the match, and nothing removed it.

**Cause.** A match got the rows, and none of the sessions.

**Fix.** From revision 7 it gets them as ended sessions, with their accounts, so `disconnect` runs in its first tick. What that sends is dropped. Otherwise a game that banks a player's loot as they leave would bank it again in each match.

**Test.** `accounts::a_match_sees_its_templates_players_leave`, and `accounts::only_the_template_sends_what_its_player_sends_on_leaving`.

**Cost.** A player who enters within that first tick can see those rows go.
