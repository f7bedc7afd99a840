# N107: a full node turns a returning player away

Fixed from revision 6. Its test is `quota::a_player_can_return_to_a_full_world_and_is_never_forbidden_for_its_lack_of_room`.

**How it showed.** `archive_loans::a_primary_that_is_killed_once_it_has_let_go_of_its_state_begins_again` failed once in a whole run of the tests, whose output was lost, and then in 2 of 129 runs beside a build.
In both of those a player's client ended with `forbidden`, "a node that holds this world is nearly full", and so did not know the outcome of its last call. The test stopped there, before it compared the tallies.

**The likely cause,** from the code alone. The test's world is larger than its small node allows, so it is capped, and it is out of service for over ten seconds.
A player whose presence lapses meanwhile must run the connect reducer again. That adds rows, the cap refuses them, and a failed connect reducer is `forbidden`, which no client retries.
Timers and disconnects may go a little beyond a cap, and connects may not.

**The fix** has two parts. A connect that fails for lack of room is `overloaded`, which clients retry. That alone would keep players out of a full world for as long as it is full, though they may only want to read or to delete.
So `connect` also gets half of the leeway of timers. With all of it, a crowd of new guests could leave the timers none. The test that showed it is unchanged.
