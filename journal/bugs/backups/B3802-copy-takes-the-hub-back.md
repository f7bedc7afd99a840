# B3802. A closed copy of an ended world makes `restore --all` drop its peer's writes

**Found by** the outside check of the fixes at aa8f46cd. In 8c3baee4 the hub is `left_behind` instead. 495c5681 passes.

**How it showed.** A world pays the hub and is deleted. The hub takes 50 more writes, all archived, and the cluster is lost. In the new one, `restore --world fair --at POINT --as look --closed` makes a copy. `restore --all` then exits with 0, takes the hub back to before the payment and all 50 writes, and revives the deleted world. Only `rolled_back_from` shows it. With no copy it passes.

**Cause.** `Records::departures` takes the copy for a successor, so `outlived` and `agree_with_undone` take its peers back to agree with it. The manual says that a copy is not held to that.

**Fix.** A copy says that it is one, and ends no history ([the rule for copies](../../decisions/copies-and-successors.md)).
A closed world under its own name would have done the same harm, and so would one that went back with `--accept-loss`. So a point that was chosen for some worlds now takes no other back: the later step is refused, and with `--accept-loss` the peer keeps all that it has.
A deleted world never comes back beside a live one that has taken its place.

**Test.** `restored_copies::a_copy_of_an_ended_world_does_not_take_its_peer_back`, and `nor_does_a_world_that_has_gone_back_alone_under_its_own_name`.

**Cost.** That refusal, by reasoning.
