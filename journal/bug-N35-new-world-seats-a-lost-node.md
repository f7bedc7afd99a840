# N35. A world that is created after `node lost` waits for the lost node

**This is open, and no fix has been tried.**

**How it showed.** `reprise-chaos --proxy --operator --machines --seed 7107 --rate 600` broke `liveness`. Node c had been declared lost, and a rebooted while a restore created a world.
That world asked for `node lost c`, and a was not ready until c was replaced. dce1050 does the same.

**Cause.** A new world is founded with the last lives that the directory has seen, even one whose disk is fenced. Here a's was out of date too, so a was a stand-in, and a
stand-in counts a loss only if it has heard the command during its present life.

**A fix to try.** Found a world without a seat on a fenced disk. That changes a first configuration, so it needs the model.

**Test.** `tests/known-bugs/promises/new_world_seats_a_lost_node.py`, which is expected to fail. It takes some tries to meet the race.
