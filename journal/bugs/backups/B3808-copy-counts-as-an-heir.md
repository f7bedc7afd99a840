# B3808. A closed copy of a passing world gets its peer's restore refused

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 and 495c5681 pass, so the fix caused it.

**How it showed.** A shop comes, pays the hub and goes. A closed copy of it is made. The hub's restore to before the shop is refused, and names the copy. That leads the operator to `--accept-loss`, which also turns the true checks off. With no copy it passes.

**Cause.** `heirs` in `outsiders`, from the fix of B3403, takes a copy for a successor.

**Fix.** A copy says that it is one, and is no heir ([the rule for copies](../../decisions/copies-and-successors.md)).

**Test.** `restored_copies::a_copy_of_a_world_that_has_come_and_gone_does_not_hold_its_peer`.

**Cost.** None, by reasoning.
