# N81. A lone voter that is put back behind its read copy has no primary, and no advice

**Open.**

**How it showed.** In an attack on the fix for [N56](bug-N56-learner-keeps-twin-entries.md), in the replication crate. A world has one seat and a learner. The voter is put back to an image that lacks
an entry which the learner knows to be committed. No one leads, neither copy names an obstacle, and both refuse to accept a loss. Nothing is lost. It has not been shown on real nodes.

**Cause.** The voter's floor rightly keeps it from leading. Only the best log judges, and that is the learner's. It sees a quorum and a log that reaches its floor, though it has no seat to stand from.

**Way out.** In the replication crate, wiping the voter and accepting the loss goes on from the learner's log, with that entry.

**Fix to try.** In `judge`, a copy without a seat should count no quorum whose logs all lack its last commit. It must not advise a loss on the strength of an old hello.

**Test.** `known_bugs::a_lone_voter_that_is_put_back_behind_its_learner_leads_or_says_why_not`, in the replication crate, is expected to fail.
