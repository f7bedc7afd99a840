# S14. A restore gave a world of 1 MB a million sessions

**How it showed.** Three requests of 4 MB, which opened paused worlds with no rows, took 2.3 GB on every node.

**Cause.** Each player on the step's list becomes a session, and nothing counted those.

**Fix.** From revision 5, a restore may bring a session for each KiB of the quota, or 16,384. With more it is `too_large`, and the world stays closed.

**Test.** `world/tests/scenarios/bulk.rs`.

**Cost.** A world with more players than that needs a larger quota to be restored.
