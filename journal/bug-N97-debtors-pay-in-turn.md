# N97. Callers who owe one reducer pay in turn, so the last can be throttled for over 20 s

**This is open. It is diagnosed, and no fix has been tried.**

**How it showed.** Seed 1100003098 broke `liveness`: 20 s after the storm, one player had yet to get a call through. All five players had used up a budget of one reducer, on a machine that the simulator had made slow.
Each owed about 7 s. Four got through after 8, 12, 15 and 19 s, and the fifth had 0.6 s left to wait. Seeds 1236779 and 1300560 in [the list of the simulator's findings](simulator-bugs.md) read the same.

**Cause.** A reducer's queue earns one second of credit each second, and pays for one debtor at a time. A debt can be 10 s, and halves every 10 s. So two debtors are through within 20 s, and six may not be.
The scheduler does as [LIMITS.md](../docs/LIMITS.md#taking-turns) says. But the simulator demands that every client gets through within 20 s, and the two do not agree.
The `retry_after_ms` that such a caller is given counts only its own debt, so it can be refused again after waiting that long.

**What could be done.** Debts could be capped lower or fade sooner, which would give more of the thread to callers who loop on purpose. The check has been left as it is, so a fresh seed can still fail in this way.

**Test.** `six_callers_who_each_used_up_one_budget_get_through_within_twenty_seconds`, which is expected to fail and needs no seed. `they_all_get_through_in_the_end` shows that they do within 35 s.
