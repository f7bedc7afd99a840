# B5104. A world that has never had a module failed a drill to a recent time

**Found by** the outside check of the fix for [B5001](B5001-lagging-world-called-unopened.md), which caused it. No release has it.

**How it showed.** On a live cluster, `restore --all --dry-run --at '1s ago'` failed in 6 runs of 8.

**Cause.** Its voters had vouched for it only until their last heartbeats, and it has no tables by which the live world could.

**First fix.** A life with no module is passed over if a majority have vouched for it as it stands, and no voter has spoken of a later input. A publish after their last word is within the archive's lag.

For about ten seconds after such a world is created, the drill still fails, probably until its first segment is sent. In four runs of a drill each second, the first nine failed and the next 21 passed. The finder's script waited just ten seconds, and so still showed that.

**Found later.** Nothing bounds the age of the voters' last word, so the lag that this allows can be of any length: [B5405](B5405-vouched-once-is-called-unopened.md).

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. A refusal for want of a heartbeat says that it may pass soon, and the command then waits for the next one.

**Test.** In `crates/past/tests/stories/restores`: `vouching::a_drill_to_a_recent_time_passes_with_the_next_heartbeat_even_if_a_world_has_no_module`, which fails without the rule `Vouching`.

**Cost.** None beyond that of the design.
