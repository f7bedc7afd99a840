# N87. A lone voter that had gone on alone kept its own commits under a forced primary

**How it showed.** In an attack on the fix for [N81](N81-lone-voter-behind-its-learner.md), in the replication crate, though it is older. A lone voter was put back, and committed entries before its learner reached it.
Both advised accepting the loss. The learner had the better log and was elected, but the voter took none of its entries. The world then had a primary that could commit nothing, and refused another acceptance.

**Cause.** A copy that has a seat in a new era keeps its log, since the best log was taken to have all that its voters have committed. That fails where one has committed another history, and Raft replaces no committed entry.

**Fix.** A forced primary names a copy's seat to it only if it has the last entry which that copy has said is committed (`Group::has_all_of`). Any other copy sets its log aside and starts again, as if it had no seat.

**Test.** `lone_losses::a_founder_that_has_gone_on_alone_keeps_none_of_it_under_its_learners_log`, in the replication crate. On real nodes: `time_alone::it_does_even_if_it_has_gone_on_alone`.

**What a second reading found.** If the primary had trimmed its log past that entry, the voter took its snapshot and set nothing aside, so an accepted loss erased acknowledged writes.
A lone voter now keeps its log only if the primary can see its last entry in its own (`it_sets_that_aside_though_the_learner_has_trimmed_past_it`).
The model has the first rule, and not this one. In random histories of three voters, with wipes, old images and accepted losses, neither changed any step.

**Cost.** The loss must then be accepted a second time, which `reprise recover` does by itself. A lone voter that is only behind what the primary has trimmed sets its copy aside too.
