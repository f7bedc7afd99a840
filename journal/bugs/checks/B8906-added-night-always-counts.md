# B8906. `launch-night --add` says that nothing was stolen, and that the night counts, whatever the generators saw

**Open.** Found by the outside test of the launch night at 2f4e801e.

**How it showed.** It says 0% and `counts: true` of files that have no such figure, in every run. One night's generators had reported 1.5 to 51%.

**The promise.** `docs/reference/benchmarks.md`: with over 0.5% stolen, a run's "latency counts neither way". It takes plain use.

**Cause, as read.** `bench/src/main.rs:280` measures the machine that adds the files, for as long as that takes. A generator saves its file before its own figure is known (`launch_night/mod.rs`, `Plan::run`).

**A fix to try.** Save each generator's figure, and report the worst. The nodes' stolen time is in no report, and mattered more: five cores of eight on one node.

**Script.** `tests/known-bugs/full-size/b8906_added_night_always_counts.py`.
