# B315. A template that had once been too large was refused after it had shrunk

**Found by** the outside test of the fleet.

**How it showed.** With 4 MB left of 18, matches still got 413.

**Cause.** The check reads the directory's weight, which was logged again only after a change of 16 MiB.

**Fix.** A fall to within a template's limit is always logged.

**Test.** `placement::a_world_that_has_become_small_enough_for_a_template_is_weighed_again`.

**Cost.** The refusal lasts until the fleet's next survey and plan.
