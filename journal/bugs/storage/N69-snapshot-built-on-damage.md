# N69. A snapshot that built on a damaged one was finished before the damage was mended

**How it showed.** In seed 6008871 a bit flipped in a large game's snapshot. A scrub found it in two seconds, and yet the node had no sound one after 30.

**Cause.** The next snapshot was being written just then, and shared the damaged block. The saver heeded the damage only between two snapshots. So it wrote that one to the end,
read all of it back, met the same block, and rested, which took 12 s. Only then did it begin a whole one.

**Fix.** A snapshot that builds on another is given up as soon as damage is known, and a whole one is begun. That builds on nothing, so it is never given up in its turn.

**What is left.** The mending still takes two snapshots, since the first is not proven. With this seed's small steps and slow jobs that is 26 s of the 30 allowed, so a slower seed may yet fail.

**Test.** The scenario `rot_under_the_next_snapshot`, and the planted bug `build-on-damage`. The seed is in `crates/sim/tests/failed-seeds.txt`.

**Cost.** The work on a snapshot is lost even if it would not have shared the damaged block.
