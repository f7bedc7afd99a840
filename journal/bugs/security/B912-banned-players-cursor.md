# B912. A banned player went on fetching from an open cursor

**Found by.** The outside test of access.

**How it showed.** Ten seconds after the ban they fetched the other rows.

**The cause.** Only issued tokens were checked again.

**The fix.** A player is too, by asking the world for its schema, which runs `connect`.

**The test.** `a_banned_players_open_cursor_stops_giving_rows`, in `cluster/psql.rs`.

**What it cost.** A player's `SELECT 1` now reaches the world.

**What that left.** The table of doors and guards found that a check was trusted for a second, in which a banned player could fetch every row. Each of a player's fetches after the first is now checked, at the cost of a request to the world.
The first still counts as part of its query, for a second. The test is `security::guards::every_door_turns_away_a_token_that_was_good_when_it_last_came`.
