# N77. A wiped founder went by the one seat between two accepted losses

It is what was left of [N51](N51-wiped-founder-replays-its-time-alone.md).

**How it showed.** In the model, once that asked whether a copy which replays the log ever goes by one seat: `./x model dropped-growth-twice`. Then in the replication crate.
It has not been shown on real nodes.

**Cause.** A first accepted loss drops a growth, and logs one seat. Before the founder has applied that, a second loss is accepted. The founder goes by the growth, so the forced configuration takes it up again.
The log then holds a growth of era 0, one seat in era 1, and the same growth in era 2. `rules::supersedes` passed over one seat only up to the growth's era.
A wiped founder that was cut off between them took itself for the one harmed seat, and advised accepting a loss while the voters were off.

**Fix.** A copy that knows of a growth also passes over any configuration of one seat from an era before its own. That configuration is void, and the later era's first primary logs another.
The era needs no new record: it is that of the copy's epoch, which is on disk before any entry or snapshot. A copy that notes its primary's growth takes that primary's epoch at once, since
a snapshot may come before Raft has seen a message. Configurations of two seats or three are taken as before, so a copy that has come to one can still stand.

The other fix that was thought of gave the second forced configuration a growth of its own. It would have changed the name by which copies tell histories apart.

**Test.** In `lone_losses`, in the replication crate: `a_growth_that_a_second_accepted_loss_takes_up_again_hides_the_seat_between` and the next two, which cut the power at each step and at a snapshot.
The first was the expected failure. That epoch is written ahead of the growth, so that no crash comes between them (`no_disk_has_the_growth_without_its_primarys_era`).
The model has `dropped-growth-twice`, which fails with `void-seat-taken`. Only its check of a replay calls this rule: its own copies go by the last configuration that they have committed.

**Cost.** No format changes. If the first loss dropped a growth and the world was still alone after the second, a copy that replays the era between goes by the dropped growth until it comes to the second.
If its primary is lost for good just then, accepting that loss takes two copies, where one would have done.
