# B4916. `restore --all --at` for a time within a rewind gives the spare in place of the world

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. It is [B2009](B2009-cluster-lost-during-rewind.md) with `--at`.

**How it shows.** A rewind is cut short after its deletion, and finished later. `restore --all --at` for a time in between exits with 0, lists the world as deleted, and restores its spare, `rewind-1-7`. That is not paused, and takes calls with the module that met the poison input.

**Cause, as read.** `check_not_rewound` asks whether the spare was ever deleted, and not whether it was by that time. `fill` opens any world with a spare's name unpaused.

**No fix was tried.** The check could compare the deletion's time with `--at`.

**Test.** `operator-1/b4916_time_within_a_rewind.py` in `tests/known-bugs` is expected to show it. It needs a debug build for the poison input.
