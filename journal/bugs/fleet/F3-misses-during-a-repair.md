# F3. The fleet misses calls while a lost node's copies are made again

**Open.** New copies now replay in slices, which helped in one scaled run. [At full size](../../runs/what-the-main-jobs-first-changes-gain.md#fleet) three runs then missed no call, but the gap was 0.7 to 1.2 s, and none of them was quiet.

**How it showed.** PERFORMANCE.md had one run of `fleet`, with no miss. On another idle machine of 32 cores, `dce1050` missed 17,141 and 20,799 calls after the loss of a node.
[It now has more runs](../../runs/figures-before-revision-6.md#the-full-sizes-again): 0 and 3,672 misses at `dce1050`, and 639 to 12,504 at `a8dd1ed`. That spread is too wide to say which is worse. No answer was wrong.

**Cause.** Twelve nodes and their players take about 26 of the 32 cores, and the reply p99 is over 120 ms before any loss. When the 30 s of grace end, about 100 copies are made again, up to four at a time on each node,
and they replay on the threads that serve the players. In the four runs whose logs we timed, the executors then took about two cores more, and every report of an overloaded gateway or a lagging copy came in the next 12 s.
None came at the failover itself. We did not time the misses themselves. With half the worlds and under half the players, neither commit missed a call.

**Tried.** Slower repair, with `--moves-per-node 1`. It missed 36 calls, where the usual 4 missed 12,504 on the same machine, and repair took 48 s against 44. That is one run of each, and there were still misses.
It would also leave large worlds with two copies for up to four times as long, by calculation, so the default is unchanged.

**Not built.** Letting a copy that has no clients yet replay only when its thread has nothing else to do. Each of the twelve nodes has 32 threads for executors, and about 100 copies, so a node mostly has
threads to spare. It is the machine's cores that run out, which a node's own queue does not show. To give way there takes threads of a lower priority. But a new copy must replay faster than its world runs,
or it never catches up, so on a machine that stays busy the world would be left with two copies for as long as that lasts. That is worse than the misses. This is from reading the code, and was not measured.

**A try at a smaller size showed nothing.** `fleet` was held to four cores, twice on twelve nodes and twice on six. Other work kept the machine at a load of over 200, and in none of the four could the players enter.
So it is not known whether [more patient clients](../clients/KN-2-overload-feeds-itself.md) and links help here. No new fix was built.

**It shows at a small size on quiet cores,** and [new copies now give way](../../decisions/quick-repair.md#why-fleet-misses-calls). That page has the profile and the figures.

**Test.** `tests/known-bugs/full-size/f3_misses_during_repair.py`, which is expected to fail. It showed the bug in both of those runs. It needs the whole machine, so `./x test` skips it.
