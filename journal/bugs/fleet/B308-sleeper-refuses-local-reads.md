# B308. A sleeping copy refuses the local reads that it owes while its world waits

**Open.** No fix has been tried. It was found by the outside test of fleets.

**Kind** broken promise. **Takes** two ordinary faults.

**Breaks** FLT-19: "Sleep changes no answer". "Copies that kept their seats still answer `freshness=local` reads over HTTP" (`docs/operate/recovery.md`).

**Shows** A world sleeps. Node c dies and b reboots, so the world waits. Read a with `freshness=local`. Expected the rows. Got 503 for all 20 s. 3 runs of 3. A world that was awake answers at once.

**Cause** `is_sound` (`crates/node/src/copy/service.rs:127`) is cleared when the state is unloaded, and comes back only after a quorum's read. Read, and borne out by the control.
