# B9402. The matches of a template in a staging cluster call live services

**Fixed.** **Found by** the outside test of tokens and closed worlds at 2f4e801e.

**How it showed.** After `restore --world vale --closed` into another cluster, a match of it made an HTTP call with nothing released.

**Cause.** A world that keeps its name is a successor, and a successor's matches are not held.

**Fix.** A world that goes `--closed` to a cluster which has had nothing to do with its own is marked as a fork. `--all --closed` into a cluster with another archive may also be a real recovery, so those worlds only *may* be forks: their matches are held, and none expires with messages unsent.

**Test.** `restore_checks::the_matches_of_a_template_that_goes_closed_to_a_staging_cluster_are_held`, for both forms.
