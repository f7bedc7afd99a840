# N22. A cluster that one node founded never got more voters

**How it showed.** One node founded a cluster, and two joined. A world that was made afterwards had one voter, so its acknowledged writes were on one disk.

**Cause.** The number of founders was the number of voters, for good.

**Fix.** The steward treats a missing seat like one whose node is lost, and orders it filled, until there are three. The world adds it by the joint change that it already had.
A new world is founded with as many seats as the nodes that are up can fill. A forced deletion spares one voter only once a second is seated.

Growing leaves behind a configuration of one seat, which is a quorum without asking anyone. That took two more rules.

- A lone founder with an empty folder listens for half a second before it founds anything. If it is called, it takes that founding and learns the directory's voters from the log.
- A founder that is put back from an image of when it was alone waits half a second too. Its messages say that it is alone, so the others take none, and tell it to set its copies aside.

The first version of those rules had three holes.

- An image could hold the change that seats the second node, without the word that it is committed. The founder then elected itself, did not say that it was alone, and left the world without a primary.
  What a lone voter has flushed is committed, so it now applies that change before it stands.
- A learner that had been off since before the growth followed such a founder, and its hello then stopped the real voters for good. It now says how far it has come, and starts again if that is not the world's past.
  It says so until it knows that a second seat is committed. At first it fell silent as soon as it held such a change, so a cut at that moment had the same effect.
- A wiped founder counted as the directory's one harmed seat. If the others were then off, it advised `recover --accept-loss`, which replaced the directory with an empty one and so dropped every world.

**What cannot be fixed.** Until a node that knows of the growth reaches it, such a founder serves the past, and what it acknowledges is later set aside. Its disk, flags and messages are those of a cluster of one
after a reboot, which must serve. The model shows this as `rollback-to-one-seat`. If it seats another node meanwhile, that is [N46](N46-two-histories-from-one-founder.md).

**Test.** In `seats`: `a_cluster_of_one_founder_grows_to_three_voters_and_outlives_it`, the same for two, `a_lone_founder_that_loses_its_disk_comes_back_to_the_cluster_that_has_grown` and
`a_founder_that_is_put_back_to_when_it_was_alone_undoes_nothing_that_three_acknowledged`. For the three holes, `growth` in the replication crate and
`seats::it_takes_no_empty_directory_for_its_own_once_it_has_been_called`. The model has `second-seat`, `second-seat-with-harm`, `third-seat` and `founder-put-back`. It does not have the word to start again,
and the simulator always has three founders.

**Cost.** With two nodes both must run, where the founder alone was enough, and neither can be drained until three others can vote ([N47](../fleet/N47-drain-to-one-voter.md)). If one of the two is gone for good, its replacement must have its name and addresses.
Going from one seat straight to three would avoid that, but leave a cluster of two with its writes on one disk. A lone founder starts half a second later the first time, and after a reboot.
Each message about a log has one more byte.

**What random histories of growth showed.** They are kept as `histories` in the replication crate. `HISTORIES=1500` runs more of them.

- *Two lives of the lone founder led in one epoch.* Raft elects a seated lone voter before its epoch is flushed, and after a reboot the next life stood for the same one. That was harmless, and the harness's check too strict:
  until the flush it commits nothing and names the epoch to no one (`lone::a_lone_voter_names_no_epoch_that_it_may_yet_forget`). The check has no exception now, since the next life draws another epoch ([N56](N56-learner-keeps-twin-entries.md)).
- *A learner kept following a deposed primary.* That was the harness. A machine that is off there sees no link go down, and the harness did not report the gap in its primary's messages, as a node does.
  `a_learner_that_sleeps_through_a_change_of_primary_goes_by_the_gap` has it both ways. Nor does a learner that is behind find a primary that neither its log nor the harness's directory names.
