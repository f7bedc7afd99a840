# N98. A newcomer waited for another's debt, and could be throttled for it

**How it showed.** On a loaded machine, `a_flood_of_slow_arithmetic_that_stays_within_its_budget_is_throttled_and_no_one_else_is` failed once: a newcomer's cheap call was `throttled`.
It then passed 45 times, so the cause was found by reading the scheduler and shown in its model, and not in that run.

**Cause.** An account's place in a queue goes by what it has used and owes. Its second call can take a place while its first is still running, and it kept that place when the first turned out to be costly.
It then stood at the front with a price of seconds, and all behind it waited while it saved up. That price also counted as work ahead of them, so they could be refused as late.
`dce1050` has the same code. A slower machine makes it likelier, since a call's cost grows with the square of its time.

**Fix.** An account gives up its place, and takes a new one, when its price rises to more than 5 ms above what the place allowed for (`Scheduler::vacate_if_dearer`).
That can happen when a call ends, and when an arrival is billed for departures that looped while an earlier arrival of the same account was waiting. The first fix missed the second case.

**Test.** `a_newcomer_does_not_wait_for_loops_that_ran_after_their_caller_took_its_place`, in `node/src/scheduler/tests/turns.rs`, with calls of 5 to 40 ms.
Without the fix the newcomer waits up to 4 s, and is refused in 2 of the 36 cases. With it they wait for one call.
`a_newcomer_does_not_wait_for_departures_that_were_billed_after_an_address_took_its_place`, in `returns.rs`, is for arrivals. Without the fix the newcomer waits up to 1.8 s.

**Cost.** A caller who has just run up a debt of over a second is throttled one call sooner. In the model, with 1 to 30 callers who send bursts of calls of 1 to 25 ms,
at most one call fewer ran in any of 54 cases, and at most four more.
