# K8-13. A result with `EVERY` kept a newly hidden row until its next run

**Found by** a reading of the manual at 2f4e801e, which admitted it.

**How it showed.** A player watched their letters with `EVERY 3600 S`. One that was given to someone else stayed in the result for up to an hour.

**Cause.** Only its rate made a series due.

**Fix.** A series under a rule [is checked each second](../../decisions/samples-and-hidden-rows.md), and is run if its player has lost sight of a row.

**Cost.** That page has it.

**Tests.** `query/tests/stories/losses.rs`, and `a_row_that_its_rule_hides_leaves_an_hourly_result_at_once` on real nodes.
