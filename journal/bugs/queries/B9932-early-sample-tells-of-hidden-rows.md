# B9932. In a busy table, early samples showed when hidden rows were deleted

**Found by** the outside test of the fix for [K8-13](K8-13-hidden-row-stays-in-a-sample.md), which caused it. No release had it.

**How it showed.** Among 2,000 visible ships that kept moving, a player read twelve bits without error from whether a cloaked ship was deleted every two seconds.

**Cause.** A check was made only if some row might have left *anyone's* sight. It then gave up on the visible changes, and ran the query.

**Fix.** That first step is deleted. A check is made whenever the tables have changed, so whether it gives up depends only on what the player sees.

**Cost.** In such a table a query under a rule runs every five seconds, though no row was lost.

**Test.** None of its own, since the step that leaked is gone. `no_change_to_what_others_see_or_to_an_untested_column_counts` covers what is left of the check.
