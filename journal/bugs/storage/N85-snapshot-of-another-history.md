# N85. A copy could take a snapshot from a peer of another history

**How it showed.** By reading, and then in a scenario. A founder was put back to its time alone, and went on there. One of the world's two other voters, which followed the third, took the founder's snapshot.
Its log then ended in a later epoch than the primary's, so it was elected, and the old primary made ready to give up acknowledged writes for that snapshot.
On real nodes the copy must need a snapshot while it has a primary, and reach the founder before any other copy has. That has not been tried.

**Cause.** Every message of replication says whether its sender is alone, and names its growth. So a copy takes no entry from another history. An offer of a snapshot travels beside those, and said neither.

**Fix.** An offer says both, and is ignored if the sender's entries would be refused. The copy then asks its primary, as it does when a peer makes no offer.

As first written, that let a joiner take the snapshot of a learner that had followed such a founder. It knew of no seat to judge the learner by, and afterwards looked like any sound copy.
It now takes none from a copy that has yet to come to the growth. One that is only behind can lend once it has caught up, and the primary's offer is always taken.

**Test.** `no_snapshot_is_taken_from_a_founder_that_was_put_back_whether_or_not_it_has_seated_another`, in `replication/tests/scenarios/borrowing.rs`, and `a_joiner_takes_none_from_a_learner_that_has_followed_that_founder`. They test the rule. No test has a real node make such an offer.

**Cost.** An offer in peer protocol 5 has one more field.
