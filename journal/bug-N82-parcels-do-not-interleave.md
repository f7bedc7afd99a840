# N82. A world with large inputs of its own waits for all of another's very large one

**This is open, and no fix has been tried.** It is what [N67](bug-N67-one-queue-for-all-worlds.md) left.

**How it showed.** By reading, and then in a unit test. While one world's 8 MiB cross a slow link, another sends two entries of 600 KB. The second has to cross in parts, so it waits for all of the first world's,
and its own world's small messages wait behind it. Nothing is lost.

**Cause.** A link assembles one message at a time, so a turn cannot end within one.

**Fix.** None yet. To try: assemble one message for each world, within the present bound on what waits, and end a turn after 1 MiB.

**Test.** `a_smaller_parcel_passes_another_worlds_very_large_one` in `peers/parcels.rs`, which is expected to fail.
