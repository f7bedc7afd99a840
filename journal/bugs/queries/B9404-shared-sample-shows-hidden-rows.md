# B9404. After a publish, a shared query with `EVERY` showed one player what only another could see

**Found by** the outside test of access at 2f4e801e.

**How it showed.** Two players watched a query with a join to `offer` that could match nothing. A publish widened its column, and gave `offer` a personal rule. Each player's samples then told of the other's offers.

**Cause.** The plan had lost `offer`, so the view was kept ([B8501](B8501-join-outlasts-a-publish.md)). Its series stayed shared, while each run was planned for whichever watcher paid.

**Fix.** The view ends, since its text names a table whose readers have changed. Besides, a run is refused unless its text still means the same to all who share it.

**Cost.** Each run looks up the visibility of the tables that it names.

**Tests.** `a_shared_series_is_never_run_under_a_rule_or_as_an_administrator`, in `query/tests/stories/origins.rs`. `query/tests/generated/publishes.rs` runs each kept series as each of its watchers.
