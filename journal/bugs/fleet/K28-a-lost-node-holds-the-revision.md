# K28. A node that had been declared lost held the revision back

**How it showed.** One of four nodes was declared lost, and the others were upgraded. No world ever switched, so a module that needed the new revision could not be published.

**Cause.** A revision needs the pledge of every listed node, and `node lost` leaves a node listed. Retiring it takes a spare machine.

**Fix.** A fenced disk never runs again, so the primary pledges for a node whose last known disks are all fenced. Fences are logged and spread, so this outlasts the restarts of an upgrade.
The machine that replaces it is checked when it starts, like any that joins.

**Test.** `revisions::a_machine_that_has_been_declared_lost_does_not_hold_the_revision_back`. The simulator now owes the newest revision beside a machine that is gone, which its operator declares lost.

**Cost.** A replacement needs a binary that can run the revision that the others have gone on to.
