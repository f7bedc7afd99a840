# S15. Guests stopped a world with live queries that did lead to updates

**How it showed.** With 200 sockets on each node, each with 1,000 queries that matched all ten rows, a player went 16 s without a call. Many guests could also keep a view actor behind by changing their views.

**The cause.** Only work that led to nothing was rationed. And changes of view were taken in the order of the mail, so the world's changes waited behind all of them.

**The fix.** Updates are counted for each watcher. If changes have waited over `peer_timeout`, and there have been 8 million updates in that second, the costliest watchers are closed, as in
[Q10](../queries/Q10-innocent-watchers-were-blamed.md). Both must hold, so neither a slow machine nor a crowd that is being served closes anyone. Changes of view are taken in laps (`views/src/laps.rs`): the lightest and the
oldest, and then the rest of the mail. A round of resumes counts large views for more.

**The test.** `updates_are_rationed_only_while_changes_are_waiting` in `blame.rs`, and `a_flood_of_changes_of_view_does_not_keep_the_worlds_changes_waiting` in `node/tests/views.rs`.

**What it cost.** In a rush, a change of view may wait behind changes that came after it. An honest crowd that is too much for its view actor is closed for five seconds, where it was sent to other nodes.
Guests who come straight back can still slow a world: the player's longest wait was 2.5 s, and 4.2 s on a machine that was overloaded fourfold.

**On a second reading.** A move within a range counted twice, for the row before and after. So a crowd with 4 million updates a second was closed whole by one late batch. It now counts once:
`a_move_within_a_players_range_counts_as_one_update`.

**On a slow machine.** The original case, run again, had no guest closed for its updates. A view actor that is behind holds up the executor, so a second never has more updates than the
actor can make, and on that machine this was under 8 million. So a late batch now also asks how many of a party's queries each change of this second has reached, which is the same on any machine (`blame_the_greedy`).
Over 1,024, or 16 for each connection, and its costliest are closed. No one else's query is, nor one that another shares. This never closes a party that has no more queries than that, or an administrator.

The tests are `guests_who_keep_a_slow_view_actor_behind_are_given_up_on`, and those in `stories/greed.rs`. There, seven honest crowds lose no one though no batch is on time, among them 5,000 players behind one proxy.

The bound was at first four for each connection, and one late batch then closed half of a school of 256 guests. They needed only five busy queries each, or six joins each and to move all at once, since a join's rows count as changes that reached it.
The tests are `one_late_batch_closes_no_school_…` and `nor_one_whose_players_all_move_at_once_…`. The cost is that 256 hostile guests may have 4,096 between them, and not 1,024.

One late batch still closed a school with 17 each. So 16 now holds only in the third second in a row that has a late batch, and until then the bound is 256 (`a_school_with_scores_of_busy_queries_each_…`).
An honest crowd at one address with over 16 busy queries each is therefore still closed if its view actor stays behind, or stalls for over a second. The cost is that guests with up to 256 each can keep it behind for two seconds in every three.

In the original case, on a busy machine, where each view actor had between a third and two thirds of a processor:

| | The player's calls in a minute | Its longest wait |
|---|---|---|
| Before, in three runs | 62 to 78 | 3.6, 5.7 and 11.1 s |
| With a bound of four, in two | 277 and 291 | 0.9 and 0.7 s |
| With the bounds of 16 and 256, in one | 197, and 5 that were refused | 2.2 s |

The machine's other load differed between runs, so how much of that last difference is the bounds' cost is not known.

A first try waited for a whole second in which no batch was on time. By then the copy had mostly stopped serving as lagging: 155 calls, and a wait of 5.6 s.

It costs a pass over the feeds, in a late batch, each time that the second's updates have doubled. That was not measured. Guests who come straight back still keep the view actor busy, and a copy still lags now and then.

**Still open.** Guests who are spread over many addresses, or are behind a trusted proxy, can each stay within that bound. So can those of one address, with a few joins each whose rows one change replaces by the thousand.
An honest crowd can send just the same messages, so whatever closed those on a slow machine would close it too. Only guests behind a proxy with hundreds of queries each could be told from one, and no lower bound for them was tried.
The expected failure is `guests_who_keep_a_slow_view_actor_behind_with_a_join_each_are_given_up_on`.

And the bound is on an average over all changes to watched tables, so those that pass a guest's queries by hide those that do not (`the_greedy_are_closed_though_most_changes_do_not_reach_them`, also expected to fail).
From 8,192 changes a second it allows more than the ration of 8 million does, and so adds nothing. No fix for that was tried.

**Closed by [dividing and pacing](../../decisions/dividing-views.md).** The rules about updates above have gone, and their tests with them. Nothing need tell a hostile crowd from an honest one, since neither is closed for its updates:
both move to other threads, where only their own replies wait. Those who share a lane with them wait too until it has divided.
