# N95. A few honest calls are refused after every disk has stalled

**This is open, and no fix has been tried.**

**How it showed.** In `./x bench rush --seed 7`, on an idle machine of 32 cores, `a8dd1ed` refused 33 calls as `overloaded` after the stall of 2 s, and took 1.25 s to recover. The targets are none, and 1 s.
`dce1050` refused none, and took 0.75 s. That is one run of each. On a shared machine at a load of 80 to 140, they refused 20,473 and 10,187. No answer was wrong.

**Cause.** Not proved. The stall leaves about 60,000 calls, which commit together, and a gateway begins to refuse calls once entries have been late for half a second (`gateway/src/admission.rs`).
At the 10 µs an action of `dce1050` they take 0.6 s, which is already at that edge. The corrections made an action [17% dearer](../docs/PERFORMANCE.md#what-the-corrections-cost).

**Fix.** None yet. To try: begin to limit calls only if the queue is not shrinking. `overload` would have to be measured again.

**Test.** `tests/known-bugs/full-size/refusals_after_a_stall.py`, which is expected to fail. It needs the whole machine, so `./x test` skips it.
