# S8. One guest stalled a gateway, or a view actor, with queries that were only planned

**How it showed.** Changes of view with 300 ordinary queries and then a bad one kept a player of another world from a call for 28 s. Changes whose queries each had 1,000 values and
190 comparisons kept an empty world from serving (Q5).

**The cause.** A gateway planned a whole frame at once, and for nothing. A view actor charged 20 rows for a query whose indexes took 10 ms to find.

**The fix.** A gateway plans only so much in a turn (`gateway/src/planning.rs`), and whoever has least left goes first. That refuses no one, so it cannot hurt a crowd behind one
address. Finding indexes is charged to the reader beforehand, by comparisons times values, and a view has a bound on that. The charge is an identity's, so many guests could
still keep a view actor behind (S15).

**The test.** `a_long_change_of_view_is_planned_in_turns_that_leave_time_for_others` and `a_view_is_bounded_by_the_size_of_its_plans_and_a_full_ordinary_one_fits` in `tenants/guests.rs`.

**What it cost.** A change of view of over 32 KiB takes several turns. A view whose comparisons times values pass two million is refused.

**On a second reading.** Serving the least first let 100 guests with short bad queries starve a view of three queries, in another world, until its socket closed. Every other turn now goes to whoever
came first, and that view loads. The test is `no_flood_starves_a_request_of_another_size` in `planning.rs`.
