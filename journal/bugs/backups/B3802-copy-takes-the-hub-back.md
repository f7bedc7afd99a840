# B3802. A closed copy of an ended world makes `restore --all` drop its peer's writes

**Open.**

**Found by** the outside check of the fixes at aa8f46cd. In 8c3baee4 the hub is `left_behind` instead. 495c5681 passes.

**How it showed.** A world pays the hub and is deleted. The hub takes 50 more writes, all archived, and the cluster is lost. In the new one, `restore --world fair --at POINT --as look --closed` makes a copy. `restore --all` then exits with 0, takes the hub back to before the payment and all 50 writes, and revives the deleted world. Only `rolled_back_from` shows it. With no copy it passes.

**Cause, as read.** `Records::departures` takes the copy for a successor, so `outlived` and `agree_with_undone` take its peers back to agree with it. The manual says that a copy is not held to that.

**Test.** `tests/known-bugs/operator-1/b3802_copy_takes_the_hub_back.py`.
