# B314. A reader of every world stays empty after a drain and a resume

**Open.** No fix has been tried. It was found by the outside test of fleets.

**Kind** broken promise. **Takes** plain use.

**Breaks** `--every-world` gets "a copy of every world". After `node resume`, a node "takes its share again" (`docs/operate/fleet.md`).

**Shows** Drain such a reader, restart it and resume it. Expected its copies back. It is ready, and has none after 140 s. 2 runs of 2. With only the restart, it serves.

**Cause** `drain` (`crates/directory/src/rules/nodes.rs:132`) removes its read copies, and calling it off adds none. Only a join or a new world does. Read, and borne out by the control.
