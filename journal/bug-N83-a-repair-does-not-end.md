# N83. In one fresh seed a repair does not end

**This is open and undiagnosed, and no fix has been tried.**

**How it showed.** Seed 8007724 breaks `upkeep` at a1eb0c57. Node 3 is gone for good, and node 4 has been wiped. Sixty seconds after the storm, world 0 still has its seat on node 3.
The directory's goal for it names node 4, where the check takes nodes 1, 2 and 5 to be fit. The product or the check may be at fault.

**Test.** `tests/known-bugs/simulator/failing_seeds.py`, which is expected to fail. Any change to simulated code may reshuffle the seed, which is no fix.
