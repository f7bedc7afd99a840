# K21. Two forced elections could both be won

**How it showed.** By reading: if two candidates' listings shared fewer than two voters and neither heard the other, both went on to acknowledge writes.

**Cause.** The command went to every node, and each chose for itself whether to stand.

**Fix.** The [survey](R2-stale-machines-erased-a-sound-world.md) tells one copy, the best of all, and none while any copy leads or has been told to stand. The order names the
end of that copy's log, so one that arrives late does nothing.

**Test.** `of_two_groups_that_cannot_hear_each_other_one_copy_stands_and_then_no_other`, in `actor/src/survey.rs`. It was not shown on real nodes.

**Cost.** As for R2.
