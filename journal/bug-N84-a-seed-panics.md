# N84. In one fresh seed the simulator panics

**This is open and undiagnosed, and no fix has been tried.**

**How it showed.** Seed 8011028 breaks `no breakdown` at a1eb0c57, with a panic at line 75 of `crates/sim/src/cluster/effects.rs`, where a node's effects are carried out. The product or the simulator may be at fault.
It and [N83](bug-N83-a-repair-does-not-end.md) were the only failures among seeds 8000000 to 8015000.

**Test.** `tests/known-bugs/simulator/failing_seeds.py`, which is expected to fail. Any change to simulated code may reshuffle the seed, which is no fix.
