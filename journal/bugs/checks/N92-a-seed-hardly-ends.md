# N92. The simulator's check of nested subqueries hardly ended

**How it showed.** Seed 9500208 was still running after ten minutes, and held up its whole batch. The product was not at fault.

**Cause.** The model of a random query ran each subquery afresh for every row around it. A query's subquery may meet a rule that has two more, so one look at a view cost the fourth power of the rows.

**Fix.** While it judges a row, the model keeps what each subquery has found (`Viewer`). Nothing is kept from one state to the next. No verdict changes: seeds 0 to 60 of `random` have the same trace hash as before.

**Test.** `a_nested_subquery_is_run_once_and_not_for_each_row_around_it`. The seed now passes in 47 s, which is too long to pin it.

**Cost.** None.
