# S15. Guests stopped a world with live queries that did lead to updates

**How it showed.** With 200 sockets on each node, each with 1,000 queries that matched all ten rows, a player went 16 s without a call. Many guests could also keep a view actor behind by changing their views.

**The cause.** Only work that led to nothing was rationed. And changes of view were taken in the order of the mail, so the world's changes waited behind all of them.

**The fix.** Updates are counted for each watcher. If changes have waited over `peer_timeout`, and there have been 8 million updates in that second, the costliest watchers are closed, as in
[Q10](bug-Q10-innocent-watchers-were-blamed.md). Both must hold, so neither a slow machine nor a crowd that is being served closes anyone. Changes of view are taken in laps (`views/src/laps.rs`): the lightest and the
oldest, and then the rest of the mail. A round of resumes counts large views for more.

**The test.** `updates_are_rationed_only_while_changes_are_waiting` in `blame.rs`, and `a_flood_of_changes_of_view_does_not_keep_the_worlds_changes_waiting` in `node/tests/views.rs`.

**What it cost.** In a rush, a change of view may wait behind changes that came after it. An honest crowd that is too much for its view actor is closed for five seconds, where it was sent to other nodes.
Guests who come straight back can still slow a world: the player's longest wait was 2.5 s, and 4.2 s on a machine that was overloaded fourfold.

**On a second reading.** A move within a range counted twice, for the row before and after. So a crowd with 4 million updates a second was closed whole by one late batch. It now counts once:
`a_move_within_a_players_range_counts_as_one_update`.

**Still open.** The original case, run again, had no guest closed for its updates in any of the three runs that looked. A view actor that is behind holds up the executor, so a second never has more updates than the
actor can make, and on that machine this was under 8 million. Most likely the ration was last reached while a move counted twice. With most of a processor for each view actor, the player's longest wait was 1.1 to 1.9 s,
but it made only 70 to 183 calls in the minute. With a quarter of one, copies stopped serving as lagging, and it waited 7.5 s; dce1050 beside it, 50 s. The expected failure is
`guests_who_keep_a_slow_view_actor_behind_are_given_up_on`.

**A fix to try.** Do not forgive updates after a second in which the actor was never on time, if one player, or the guests of one address, had most of them. Without that last condition a slow machine would close
an honest crowd. It needs a new bound in SQL.md, and guests who come straight back cost the actor their views again, so it must be measured with the original case. It has not been tried.
