# B4916. `restore --all --at` for a time within a rewind gave the spare in place of the world

**Found by** the outside check of restores and upgrades at dae2a5ad. It is [B2009](B2009-cluster-lost-during-rewind.md) with `--at`.

**How it showed.** A rewind is cut short after its deletion, and finished later. `restore --all --at` for a time in between exits with 0, lists the world as deleted, and restores its spare, `rewind-1-7`. That is not paused, and takes calls with the module that met the poison input.

**Cause.** `check_not_rewound` asked whether the spare was ever deleted, and not whether it was by that time. `fill` opens any world with a spare's name unpaused.

**Fix.** It asks whether the spare had been deleted by the point, so the world fails, with the command that restores the spare under its name. The spare itself is still restored beside that failure, as for B2009.

**Test.** `restored_settings::nor_at_a_time_before_it_finished_nor_if_the_new_world_was_never_archived`. The finder's script showed the bug before the fix, and not after.

**Cost.** None that was measured; the plan reads one more mark for each spare.
