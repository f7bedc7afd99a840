# N44. Calls were refused while two copies compiled a world's first module

**How it showed.** `accepted_losses::recover_says_what_a_world_lacks_and_its_advice_works` failed once on a busy machine: with eight calls in flight, one was `overloaded`.

**Cause.** The node that takes a first publish has compiled it already, and serves at once. The others compile it only when they come to run it. If that took 320 ms, and 256 entries came meanwhile,
most voters passed for swamped. A replay was excused, but a copy had finished its replay as soon as it had run the entry that creates the world.

**Fix.** A copy's backlog counts only once it has caught up with a module.
At first that meant one that it had seen published. So a copy that was loaded from a snapshot never counted as swamped, and a world with two such had lost that defence until its next upgrade.

**Test.** `what_piles_up_behind_the_compile_of_a_first_module_is_no_sign_of_overload` and `a_copy_whose_module_came_with_its_snapshot_can_be_swamped`, in `delivery.rs`. The test above is unchanged.
On real nodes, with two compilers held by `SIGSTOP`, 400 calls made the world `overloaded` before, and do not now.

**Cost.** A world that is swamped from its first moment is slowed only by each gateway for itself, until its copies have once caught up.

**Last change.** Another reader has read it and found no fault.
