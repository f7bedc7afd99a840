# N95. A few honest calls were refused after every disk had stalled

**How it showed.** In `./x bench rush --seed 7`, on an idle machine of 32 cores, `a8dd1ed` refused 33 calls as `overloaded` after the stall of 2 s, where `dce1050` refused none.
That is one run of each. No answer was wrong.

**Cause.** The stall leaves about 60,000 calls, which commit together. Each then waits longer than the one before, though the queue is shrinking fast, and a gateway began to limit calls
once entries had been late for half a second (`gateway/src/admission.rs`). The rule is as old as `dce1050`, which stayed just inside it. The corrections made an action
[17% dearer](../docs/PERFORMANCE.md#what-the-corrections-cost). In the tests' model of a world, the old rule refuses no call at 10 or 11 µs an action, 966 at 12.3, and 17,640 at 16.3.

**Fix.** A gateway does not begin to limit calls while those that it has in flight are below a straight line from their peak to none, 2 s after entries became late.
So a queue must have shrunk by a quarter after half a second, and by half after one. Once limiting has begun it goes on as before, since a queue may then shrink only because of it.

**Test.** `the_queue_that_a_stall_of_the_disks_leaves_causes_no_refusal`, in `admission.rs`, which fails without the fix. Two more beside it show that a queue that grows or barely shrinks
is limited as soon as it was, that overload which begins during a drain is limited before the queue is back at its peak, and that the wait then settles under 150 ms with the world fully busy.
**The fix is shown in that model only: `rush` needs an idle machine, and has not been run since.** A small `overload`, of a debug build at a load of 140, still refused the excess and answered as many calls as at its peak.
It says nothing of latency: over 1% of its calls went unanswered, it did not recover within the run, and no run without the fix was made beside it.

**Cost.** If a queue shrinks at first and then stops, refusals can begin up to 2 s after entries became late, where it was half a second.
It makes nothing faster: `rush` took 1.25 s to recover, against a target of 1. A machine too slow to clear the queue in 2 s still refuses calls, as does one whose voters are
[256 entries behind](../docs/LIMITS.md#overload). At a load of 80 to 140, `dce1050` refused 10,187 and `a8dd1ed` 20,473.
