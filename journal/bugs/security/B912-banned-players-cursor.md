# B912. A banned player went on fetching from an open cursor

**Found by.** The outside test of access.

**How it showed.** Ten seconds after the ban they fetched the other rows.

**The cause.** Only issued tokens were checked again.

**The fix.** A player is too, by asking the world for its schema, which runs `connect`.

**The test.** `a_banned_players_open_cursor_stops_giving_rows`, in `cluster/psql.rs`.

**What it cost.** A player's `SELECT 1` now reaches the world.
