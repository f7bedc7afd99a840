# U5. A staged publish missed its canary's panics

**How it showed.** Twenty calls panicked in the soak, 5,000 others each logged a line, and the module went on to the next stage.

**Cause.** The command looked once, at the end, among a copy's last 4,096 lines.

**Fix.** A copy keeps its latest error however many lines follow. The command reads the log every second. A copy that has restarted from a
snapshot lacks the lines before it, so the answer says `since` when it has them. If that leaves a gap the command asks the other nodes, and if none
can fill it the stage fails.

**Test.** `the_panic_that_a_soak_looks_for_outlasts_any_number_of_ordinary_log_lines` and `a_soak_does_not_pass_over_a_panic_…`, in the cluster tests.

**Cost.** Two requests a second for each world in a soak. A sound stage can fail, and must be run again, if all the nodes that the command knows restart during it.
