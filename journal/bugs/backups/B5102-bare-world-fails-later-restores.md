# B5102. A lost cluster's world that never had a module failed every later restore to a time

**Found by** the outside check of the fix for [B5001](B5001-lagging-world-called-unopened.md), which caused it. No release has it.

**How it showed.** The cluster's other world had been restored, and then deleted. `restore --all --at` then failed for the bare one, and so for every world that takes messages.

**Cause.** Only a planned or a live successor showed that its cluster had been lost, so that cluster was asked to vouch for a time after its end.

**Fix.** A life with no module is passed over if a majority have vouched for it as it stands, and no voter has spoken of a later input. A publish after their last word is within the archive's lag.

**Test.** `unopened_lives::nor_does_one_that_its_voters_last_saw_without_one`.

**Found later.** Nothing bounds the age of the voters' last word, so the lag that this allows can be of any length: [B5405](B5405-vouched-once-is-called-unopened.md).
