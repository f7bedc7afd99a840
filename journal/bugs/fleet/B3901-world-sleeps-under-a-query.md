# B3901. A world fell asleep under a long query, which was then never answered

**Found by** the outside check of the core at b27bd50b.

**How it showed.** With `--sleep-after-ms 1000`, a report of 4 to 8 s on an idle world got 503 after 5 s, three times of three. The copy slept, woke and began the query again once a second.

**Cause.** A long query runs as a job, of which the replicator knew nothing. When the copy slept, the job's answer was dropped and the request repeated. A node that is short of memory sleeps after two idle seconds, whatever the flag says.

**Fix.** Each such job holds a frozen view, and the executor's progress lets the replicator see whether any is left. A copy is in use while one is, so it neither sleeps nor drops its state to make room.

**Other ways.** The gateway could have asked for a sync at each sweep. That costs a quorum's read each time, and does nothing for an idle time that is shorter than a sweep.

**Test.** The scenario `query_outlasts_the_idle_time`, which failed in every seed without the fix. Its first form passed without the fix, since it made reads fast again before it looked for the answer. The finder's script now gets 200 three times of three.

**Cost.** A world that waits for memory waits for another's query too. The query's frozen view held those rows anyway. That is reasoned.
