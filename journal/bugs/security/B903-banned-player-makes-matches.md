# B903. A banned player made matches, and used up the template's limit

**Found by** the outside test of access. The template's `connect` refused a player, who then made two matches, and an honest player got 429.

**Cause.** A request for a match went straight to the directory.

**Fix.** Before a player makes a match, a copy of the template is brought up to date and runs `connect`, as it does for a read. A node with no copy passes the request on. Administrators' requests go to the directory as before.

**Tests.** `matches::a_player_whom_the_template_turns_away_makes_no_match_on_any_node`, and `security::guards`, which tries every door against every guard on four nodes.

**Cost.** A round trip and a run of `connect` for each new match. A player's request at a node without the template needs one of the template's voters, even for a match that exists.
