# N95. A few honest calls are refused after every disk has stalled

**Fixed, at the second attempt.**

**How it showed.** In `./x bench rush --seed 7`, on an idle machine of 32 cores, `a8dd1ed` refused 33 calls as `overloaded` after the stall of 2 s, and took 1.25 s to recover. The targets are none, and 1 s.
`dce1050` refused none, and took 0.75 s. That is one run of each. On a shared machine at a load of 80 to 140, they refused 20,473 and 10,187. No answer was wrong.

**Cause.** Shown in the tests' model of a world, and not in that run. The stall leaves about 60,000 calls, which commit together. Each then waits longer than the one before, though the queue is shrinking fast,
and a gateway begins to limit calls once entries have been late for half a second (`gateway/src/admission.rs`). The rule is as old as `dce1050`, which stayed just inside it. The corrections made an action
[17% dearer](../../runs/figures-before-revision-6.md#what-the-corrections-cost). In the model no call is refused at 10 or 11 µs an action, 966 are at 12.3, and 17,640 at 16.3.

**Tried.** Not beginning to limit calls while those in flight are below a straight line from their peak to none, 2 s after entries became late. In the model, none of those calls was then refused. But:

- **A flood in bursts was never limited.** A burst drains just as what a stall leaves does. With 98,000 calls sent whenever the queue was gone, the model's entries waited 491 ms at the median and 968 ms at the p99,
  for as long as the flood lasted. Under the present rule they wait 48 and 50 ms. That is worse than the bug.
- **It loosened the [bound on overload](../../../docs/reference/limits.md#overload)** from half a second to as much as 2 s. When nine tenths of the calls in flight were dropped while the wait went on growing, limiting began after 1.8 s.
- **`rush` did not show that it helped.** At a load of 71 to 186 it refused 76,721 calls after the stall, and `a8dd1ed` 27,343. Both also refused calls before it, so the machine was too busy to compare them.

Steady overload seemed no worse. With `overload --seed 7 --players 500 --gb 0.02`, at a load of 80 to 220, the attempt answered 1.04 times as many calls as at its peak, and `a8dd1ed` 0.75.
Both recovered in 4 s, and both left over 1% of the calls that they did not refuse unanswered. That is one run of each. With 5,000 players, neither could let them all in on that machine.

**The fix.** The queue is excused only when nothing was committed while its calls were on their way, which no caller can bring about in a busy world. It then has three times the length of that stall to drain, and at most 5 s.
A stall in a world that was already late earns nothing.

**Test.** `the_queue_that_a_stall_of_the_disks_leaves_causes_no_refusal`, in `admission.rs`, was an expected failure. `a_flood_that_comes_in_bursts_does_not_keep_the_world_late`, which the first attempt failed, still passes.
