# N28. A world waited for a snapshot that its archive could give

**How it showed.** One copy was far behind, one was away, and the third had lost its snapshot's files. The world stayed down, although `sql --at` rebuilt its state from the archive.

**Cause.** A copy took a snapshot only from a peer.

**Fix.** A voter that has lost the snapshot which its log goes on from, and needs one for itself or for a peer that is behind, gets back from the archive what it once trimmed
(`keeper/borrowing.rs`). It puts the archived entries in front of its log, back to the archive's newest whole snapshot, and then stores that one, which is proven. From there on it loads or lends as usual.

Indexes and epochs are used again after disks are put back from images, so they cannot show that the archive has this history. A copy's log therefore records
the last entry that it has compared with the archive's or sent there, with a digest. Nothing later is taken, and nothing at all unless the archive still has that very entry.

**A log too long to hold.** At first the world waited if the node had no memory for all those entries. Now it puts back at most `--archive-backlog-bytes` of them. Beyond that it loads the archive's
snapshot in a job, runs the archived log a segment at a time, and goes on into its own committed log (`keeper/remaking.rs`). It saves the first state, from its log's base on, whose hashes a majority
attested at that very position. That is the executor's own rule for a proof, and its own code. The snapshot is read back before the proof is recorded.

A primary that does this for a peer holds two states. If it has no room for both, and its log has stopped committing, it saves its own as an unproven snapshot and lets go of it. If the attempt fails it loads that again.
If the log shows no majority, as after a copy had to trust itself, the entries may take all the memory that is free, as they did before.

Three faults were found in that (`keeper/giving_way.rs`). It trusted an unproven snapshot that it had written earlier, so if that was lost too it gave up the world's only state: now it reads it back first. It stayed without a state
while an attempt hung, even once the third node was declared lost: now that, or a commit, ends the attempt. And it forgot its tries with each reload, so it never got past a damaged snapshot in the archive.

Two more were in the reading. The archive's history was confirmed only as an attempt began, so a copy went on with the entries of another one if the files were replaced meanwhile. Now it is confirmed after each reading.
And entries that came after a peer's had been put back were reported as those of another history, and cost a try. Now they are asked for again.

**Tests.** Those in `cluster/archive_loans.rs`. The third offers an archive of another history, as does one in `archive/src/lending.rs`. The later ones have more log than the nodes could hold, and add a kill, those three faults, and a replay that goes wrong.
Those in `archive_loans/upsets.rs` depose the primary in the middle, replace the archive, have a peer's entries come first, and give a log that shows no majority.

**Cost.** Up to `--archive-backlog-bytes` of log is held in memory and on disk until the next snapshot. Peers get the first two to five seconds. A longer log takes as long as it takes to run, and the state is
written and loaded once more. That has not been timed at full size. One more segment is read with each, to confirm the history. A restart begins it again. An old input that aborts a new binary takes the process down twice before it is quarantined.
