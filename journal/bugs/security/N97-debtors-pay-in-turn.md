# N97. Callers who owe one reducer pay in turn, so the last can be throttled for over 20 s

**Fixed: [the scheduler has no debts now](../../decisions/fair-queueing.md), and a suspicion lasts ten seconds. The rest of this page is of the scheduler before it.**

**How it showed.** Seed 1100003098 broke `liveness`: 20 s after the storm, one player had yet to get a call through. All five players had used up a budget of one reducer, on a machine that the simulator had made slow.
Each owed about 7 s. Four got through after 8, 12, 15 and 19 s, and the fifth had 0.6 s left to wait. Seeds 1236779 and 1300560 in [the list of the simulator's findings](../../runs/simulator-bugs.md) read the same.

**Cause.** A reducer's queue earns one second of credit each second, and pays for one debtor at a time. A debt can be 10 s, and halves every 10 s. So two debtors are through within 20 s, and six may not be.
The scheduler does as [LIMITS.md](../../../docs/reference/limits.md#taking-turns) says. But the simulator demands that every client gets through within 20 s, and the two do not agree.
The `retry_after_ms` that such a caller is given counts only its own debt, so it can be refused again after waiting that long.

**Fix.** The first call in 100 s that uses up its budget costs its account at most 4 s (`MAX_FIRST_LOOP_PATIENCES`). In the scheduler's model six such debtors are now through after 14.5 s, and not 21.8 s, and eight after 18.6 s.
The seed passes with this change alone, on the code where it failed. The simulator's check is the same.

A cap of 2 s was built first. An idle queue's savings paid such a debt almost at once, so one call of 60 ms was not refused afterwards, and `a_publish_ends_a_quarantine` failed.

**What is left.** Later calls cost what they did, so six callers who each use up two budgets can still wait for over 20 s, and a fresh seed can still fail in this way.
The scheduler cannot tell whether a debtor's next call is cheap until it has run. So a cap on every debt would let all who loop on purpose run that much more often. That was not built.

And any cheap call resets a queue's savings (`Queue::pay_for_first`), so beside such calls even one capped debt must fade before it is paid, which takes about 20 s by calculation.
At `0eb7221f`, seed 1300001633 fails so. We infer that the cheap calls there are the simulator's own repeats, by the callers of a deleted world.

**Test.** `six_callers_who_each_used_up_one_budget_get_through_within_twenty_seconds` failed before. `six_callers_who_each_used_up_two_budgets_get_through_within_twenty_seconds` is expected to fail, and needs no seed.
`they_all_get_through_in_the_end` shows that they do within 35 s, and `callers_who_go_on_looping_gain_at_most_a_call_each_by_a_clean_record` bounds the cost.

**Cost.** A caller who loops on purpose has its second call sooner. That matters only where a call takes over 19 ms. These are the looping calls of 28 ms that ran in 120 s in the model, before and after.
No more honest calls were refused.

| Accounts that loop | In a reducer that no one else calls | Between honest calls |
|---|---|---|
| 1 | 20, 21 | 4, 5 |
| 6 | 47, 49 | 24, 30 |
| 100 | 68, 68 | 337, 362 |

An account that is used only once gains nothing. The most that was found is for 36 accounts that take turns, and each rest for over 100 s: 90 looping calls in 220 s, and not 68.
