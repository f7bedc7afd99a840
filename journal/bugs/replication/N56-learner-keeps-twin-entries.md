# N56. A learner may keep entries from a founder that was put back

**How it showed.** In an attack on the fix for [N46](N46-two-histories-from-one-founder.md), in the replication crate. A lone founder was rebooted, committed an entry and grew. It was put back to before the reboot,
and committed another entry with the same epoch and index, which a learner took. The learner then followed the real voters on top of that.

**Cause.** The founder led the same epoch twice, and logs are matched by ids alone.

**Fix.** A new life that needs no vote draws its epoch (`rules::lone_epoch`), also after an accepted loss. The two histories then have different ids, in every log, base and snapshot, and the
ordinary comparisons tell them apart. Two lives draw alike about once in two million times. For that case a learner still sends the seal of its last entry, and hashes are still compared.

The epoch of the other history may now be far beyond the world's, and the voters take none from a confined reader. So a copy that starts again for this reason forgets its epoch, and
a confined reader that is ahead of the directory's primary is told to start again.

**Test.** In `lone`, in the replication crate: `a_learner_that_has_trimmed_what_it_took_from_a_founder_put_back_starts_again` and the four after it.
`growth::a_learner_whose_entries_have_the_ids_of_the_real_ones_starts_again_too` has two lives draw alike. The model has `founder-put-back`, which fails with `lone-epoch-repeats`.

**What a second reading found.**

- A learner that was forced on another node's lone seat drew its epoch too. That seat knows a forced election only by the era's first epoch, so it voted although it knew of a better log,
  and could have voted for two. Only a candidate that needs no vote draws now (`a_learner_is_not_forced_on_a_lone_seat_that_knows_of_a_better_log`).
- A confined reader that had taken only the epoch, and no seat, was never told to start again (`it_does_even_if_it_has_had_nothing_else_from_that_founder`).
- A wiped founder took such a learner's last commit, in its far later epoch, for a floor. It then voted for no real log, and a world whose other voters had rebooted had no primary.
  A floor from a copy that knows of one seat now lapses once any copy tells of a growth (`a_wiped_founder_takes_no_floor_from_a_learner_that_followed_it_when_it_was_put_back`).
- `FrequentElections` took a leap for that many elections. It now counts one (`deploy/alerts.test.yml`).
- Forgetting the epoch is shown on real nodes by `confinement::it_comes_back_to_the_voters_after_following_a_founder_that_was_put_back`.
  It fails if `vacate` keeps the epoch.

**What a third reading found.** The floor also lapsed in a founder that had been put back, where it was all that kept it from leading alone. Any message from the voters ended it, and the founder could
acknowledge writes until it was told to start again. A copy that is a quorum by itself now keeps its floor (`a_founder_that_is_put_back_keeps_the_floor_that_stops_it_leading_alone`).
In any other the lapse is safe: a candidate that has applied a growth has all that was committed before it, and a forced one is bound by no floor.
The model has `lone-floor`, which fails with `lone-voter-floor-lapses`, and `lone-floor-with-harm`.

A learner that was forced on another node's lone seat also moved to the last epoch of its era before it had asked for a vote. If it then did not win, it passed that epoch on. The next election
began an era, in which the voters' configuration was void, and a sound world had no primary. It now stays in its epoch until the seat has granted a pre-vote, like any other forced candidate
(`a_learner_that_is_forced_on_a_lone_seat_in_vain_does_not_use_up_the_era`).

**What a fourth reading found.** Both of those hold. A learner that is cut off *after* the pre-vote has begun the era, like any forced candidate. The voters then need a second accepted loss,
which keeps their log unless the learner had won. Two older faults showed: [N80](N80-founder-waits-to-be-told.md) and [N81](N81-lone-voter-behind-its-learner.md).

**Cost.** The epochs of a world that has had one seat are large numbers. The room to draw from shrinks so that no era is used up: by calculation it halves with every 1,400 reboots alone.
17 more bytes in each message from a learner that knows of one seat.
