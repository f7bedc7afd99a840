# B9708. While the nodes' clocks were slow, a restore to an age kept the damage that it was to undo

**Found by** the outside check of recovery at 2f4e801e.

**How it showed.** The nodes' clocks were 20 s slow. `restore --replace --at '25s ago'` was meant to undo a write of 20 s ago. It exited with 0, and the write was still there.

**Cause.** [B620's fix](B620-age-on-a-clock-that-is-ahead.md) refuses an age only if the world's time was ahead of the store's.

**Options.** Log that reached the store long after its own time is no proof, since an outage or a copy of the archive looks alike. Nor is a late heartbeat, since a copy has those too. A running cluster could be asked for its time, but a drill and a lost cluster have none to ask.

**Fix.** An age is refused if both are late by the same amount, to within an archive interval and 3 s: a voter's heartbeat, and an input that would be kept though it came over 3 s after the age (`past/src/lag.rs`). After an outage the heartbeat is prompt, and in a copy the log is later by its own age.

**What is left.** Clocks that have been put right since leave no late heartbeat. Nor does a world that is behind its nodes' calendars. A copy whose last few seconds are asked for by their age may be refused.

**Test.** `past/tests/stories/ages.rs`.

**Cost.** For an age, each world's log is searched once more by date, and a segment or two are read.
