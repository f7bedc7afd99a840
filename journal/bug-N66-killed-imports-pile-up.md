# N66. Imports that were killed piled up without a bound

**How it showed.** An import of 27 MB was killed before its last step, and run again, thirty times. Nodes of 1,000 MB came to 1,600 MB, for an empty world.

**Cause.** The parts of [an import](bug-N23-import-is-half-applied.md) wait for ten minutes among their caller's receipts, and the owner's room for those has no end.

**Fix.** A world lists each caller's waiting imports. Beyond the weight of four of the largest, or 256 of them, it drops those that have waited longest for a part. So the latest run always has room.
The same thirty now level off at 720 MB.

**Test.** `imports_that_are_left_unfinished_give_way_to_those_that_go_on` and `many_small_imports_can_wait_side_by_side`, in the scenarios of `world`.

**Cost.** Of more than four of the largest imports into one world at once, some are refused with nothing changed. The bound is for each world, so the owner can still leave that much in many.
