# B606. A joint restore that was cut short, cleared away and run again doubled a message

**Found by** the outside test of the operator's tools.

**How it showed.** The operator deleted the one world that had opened, as an error advised. The second run said that the worlds agreed, and a message ran twice. `--all` left the world out as deleted.

**Cause.** The half-made world was the latest life of its name, and its peers knew only the life before it.

**Fix.** A deleted life whose restore never finished is passed over. The mark of such a restore also says where the world left its parent, so the peers agree with that if the cluster is lost first.

**Test.** `restore_plans::a_restore_that_is_cut_short_and_cleared_away_begins_again_from_the_old_lives`, and `restore_seeds`.

**Cost.** The last snapshot of a deleted life is loaded, if its name has an earlier one.
