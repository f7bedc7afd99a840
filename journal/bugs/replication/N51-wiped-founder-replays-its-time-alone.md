# N51. A wiped founder that has replayed only its time alone advises accepting a loss

**How it showed.** In an attack on the fix for [N22](N22-one-founder-never-grows.md), in the replication crate. Node a founded a cluster that grew to three, and was wiped. It had been sent the first part of the log when
b and c went off, and it restarted. It then took itself for the one harmed seat. An operator who did as it said would give up all that b and c hold of the directory.

**Cause.** It learns the voters from the log, and so passes through the configuration of one seat. That it had heard of others was only in its memory.

**Fix.** A copy that knows of no seat puts its primary's growth on disk before it takes anything from it. No configuration from the time alone then replaces that one, whether it
comes from the log, a snapshot or a restart (`rules::supersedes`). So it knows of no seat, and advises nothing, until it has come to the second. Nor does it follow a founder that has been put back.

**Test.** In `lone`, in the replication crate: `a_wiped_founder_that_has_replayed_only_its_time_alone_waits_for_the_voters`, which cuts the power at each step, and the two after it.
On real nodes: `time_alone::a_wiped_founder_that_has_only_a_snapshot_of_it_gives_up_nothing`.

The first fix had a hole. An accepted loss can drop a growth that was logged and never applied. A copy that replayed that change took it in place of the growth that it had put on disk,
and then the second time alone. It now takes no growth of an earlier era (`a_growth_that_an_accepted_loss_has_dropped_does_not_hide_the_next`).
The model has `dropped-growth`, which fails with `dropped-growth-taken`. It also found another case, [N77](N77-one-seat-between-two-accepted-losses.md).

**Cost.** One more record in such a copy's log. If the others really are gone for good, no loss can be accepted on that part of the directory: wipe the node again.
