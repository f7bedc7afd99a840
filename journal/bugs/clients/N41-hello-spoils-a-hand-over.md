# N41. A primary's hello spoilt its own hand-over

**How it showed.** The simulator's `primary_never_hears` failed on 2 seeds of 40, once another change had moved its timing. A voter asked twice to take over, and each time the old primary was elected again,
so a repair waited for one grace period after another.

**Cause.** The primary handed over ahead of its own flush, then flushed, committed its last entry and stepped down. Its hello named that entry. A copy that learned of a commit from a hello gave up
its campaign, in case the entry was a configuration.

**Fix.** It gives up only if there is a configuration among those entries. That is the rule that the model has always had.

**Test.** `elections::a_primary_that_commits_as_it_hands_over_does_not_spoil_the_election`, in the replication crate. The scenario passes on 100 seeds.

**Cost.** None.
