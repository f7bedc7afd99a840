# N98. A newcomer waited for another's debt, and could be throttled for it

**How it showed.** On a loaded machine, `a_flood_of_slow_arithmetic_that_stays_within_its_budget_is_throttled_and_no_one_else_is` failed once: a newcomer's cheap call was `throttled`.
It then passed 45 times, so the cause was found by reading the scheduler and shown in its model, and not in that run.

**Cause.** An account's place in a queue goes by what it has used and owes. Its second call can take a place while its first is still running, and it kept that place when the first turned out to be costly.
It then stood at the front with a price of seconds, and all behind it waited while it saved up. That price also counted as work ahead of them, so they could be refused as late.
`dce1050` has the same code. A slower machine makes it likelier, since a call's cost grows with the square of its time.

**Fix.** An account gives up its place, and takes a new one, when a call that ends leaves its price more than 5 ms above what the place allowed for (`Scheduler::settle`).

**Test.** `a_newcomer_does_not_wait_for_a_debt_that_was_run_up_after_the_debtor_took_its_place`, in `node/src/scheduler/tests/turns.rs`, with calls of 5 to 40 ms.
Without the fix the newcomer waits up to 4 s, and is refused in 2 of the 36 cases. With it they wait for one call.

**Cost.** A caller who has just run up a debt of over a second is throttled one call sooner.
