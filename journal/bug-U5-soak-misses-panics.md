# U5. A staged publish missed its canary's panics

**How it showed.** Twenty calls panicked in the soak, 5,000 others each logged a line, and the module went on to the next stage.

**Cause.** The command looked once, at the end, among a copy's last 4,096 lines.

**Fix.** A copy keeps its latest error however many lines follow. The command reads the log every second, so a copy that restarts can hide only what came in the second before.

**Test.** `the_panic_that_a_soak_looks_for_outlasts_any_number_of_ordinary_log_lines`, in the cluster tests.

**Cost.** Two requests a second for each world in a soak.
