# A time that had passed a drill was refused after the cluster was lost

**Found by** a second reader of the tests. `restore_seeds` added `--assume-idle` whenever the product refused such a time, with no check of why.

**How it showed.** One node is dead, and a drill to some time passes. A second dies, and the last stops serving. The same restore then fails with "nothing shows that the world was idle". No data was lost, but the operator had to vouch for what the archive had known.

**Cause.** A node's heartbeat replaces its last. A copy that did not serve just then, or that doubted the archive, was left out, and so withdrew its word.
By reading, so did one whose world took another input before the copy had seen the archive catch up.

**Fix.** A heartbeat repeats those of the last one's lulls that it does not imply. A node that has restarted reads them from the archive. One that reaches beyond the present was by a wrong clock, and is dropped.
A repeated lull claims only that the world was idle, and not that the archive has the entry, so drills find lost files as before.

**What is left.** Eight are kept for each world. If a busy world's archive gets further ahead of what a voter has seen of it than that, the voter's latest word on the archive's end may be gone. The restore is then refused, as before.

**Test.** `restore_plans::a_time_that_has_passed_a_drill_still_does_once_the_last_node_has_stopped_serving`, and two in `heartbeat.rs`. `restore_seeds` has lost its excuse.

**Cost.** A heartbeat has up to ten lulls for a busy world, where it had two, of about 30 bytes each. An idle world still has one. That is reasoned, and not measured.
