# RP7. A view that was accepted could not be loaded again

**How it showed.** A view of 80 MiB, built a MiB at a time, was resumed. Half a minute later its client changed node three times, stood still for 10 s and lost 17 queries for a while.

**Cause.** The refresh asked for the whole view as one change, which has a limit of 64 MiB.

**Fix,** in all three clients. When a node refuses a refresh and names a query, each half is asked for by itself, and so on down. The view stays live, and misses no event. That covers the limit on rows too.

**Test.** `views::a_view_that_is_too_large_for_one_swap_is_refreshed_in_parts_and_stays_live`, which is replayed in all three. The study's 80 MiB case was not run again.

**What is left.** Such a view that cannot be *resumed* is still loaded without its largest queries, which are reported lost and come back one by one. Loading it in parts would show the game a view that is not whole, so it needs a state of its own.
