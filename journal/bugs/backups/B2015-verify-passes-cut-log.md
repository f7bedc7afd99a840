# B2015. `verify` passes a folder whose log ends far short of its own snapshot

**Open.** The second outside test of the operator's tools found it. `Replay::finish` in `executor/src/verify.rs` does not look at snapshots that the replay never reached.

No fix was tried. By reading, a sound folder can look the same: a running node's snapshot may be newer than the log that was read, and a node may die between taking a peer's snapshot and starting its log again. A fix must tell those apart.
