# B8306. `restore --life` of the life from before an accepted loss loses and doubles later messages

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** After `recover --accept-loss` a world traded, and was then replaced by the life from before the loss. One coin was doubled and one lost, with no objection.

**Cause.** `--life` pinned the era for every question about that world, and a record's place has no era.

**Fix.** The check refuses a successor from an era that a later one follows, unless the loss is accepted. A copy is still made, which is what `recover` advises.

**Cost.** It is refused even if the later era never traded.

**Test.** `restore_checks::a_life_that_a_loss_has_ended_takes_no_worlds_place_unless_that_is_accepted`.

**The same by another road.** Without `--life`, a position that the loss gave up was found in the earlier era too. So was any earlier time of a world that had lost every copy. `Recordings::plan` refuses a record for a position that a later era has leapt over, unless the loss is accepted.
The story is `a_position_that_it_has_given_up_takes_no_worlds_place_unless_a_loss_is_accepted`.
