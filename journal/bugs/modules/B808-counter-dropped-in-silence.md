# B808. A release that lacked `auto` destroyed the counter, with an empty plan

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** The release before could then never be published again. A release that lacked `every` likewise ended each repeating timer.

**Cause.** The plan compared a list of a table's fields, and the counter and the kind were not on it.

**Fix.** The plan takes `Table` and `Reducer` apart with no `..`, so a new field does not compile until it is considered. It now tells of counters, due and period columns, timers' reducers, renamed indexes and budgets. From revision 7, dropping a counter or a period needs `--destroy`.

**Test.** `a_counter_or_a_period_is_dropped_only_with_consent` and `a_plan_has_a_step_for_each_way_in_which_schemas_differ` in `crates/types/src/upgrade/review/tests.rs`.

**Cost.** None.
