# B616. A position between two outcomes could not be read or restored

**Found by** the outside test of the operator's tools.

**How it showed.** `bisect` advised `restore --at 15`, which failed: "the recording goes from position 13 straight to 16".

**Cause.** Only a tick heeded a replay's halt.

**Fix.** Outcomes, retried outcomes and the messages of a parcel heed it too, each only where a reducer would run.

**Test.** `trading::every_position_among_the_outcomes_of_one_input_can_be_read`, in `crates/past`.

**Cost.** A point at such an input is checked against the hashes by a second replay.
