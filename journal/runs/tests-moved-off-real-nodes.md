# Tests that were moved off real nodes

For each test, we broke the rule that it guards, and ran both it and its successor. The original went only if **both failed**, and both pass without the break.
[The patch](tests-moved-off-real-nodes.patch) has the breaks, each switched on by the variable `BREAK`. Successors are scenarios of the simulator, under seeds 0 to 3, unless a crate is named. Those marked *old* existed already.

| Original | Successor | What was broken |
|---|---|---|
| `reboots::a_note_outlasts_a_restart_of_its_keeper` | `keeper_of_a_note_restarts`, old | `note-not-logged`: a keeper does not log a note |
| `reboots::a_claim_to_a_note_outlasts_…` | `heir_restarts_before_its_keeper` | `claim-forgotten`: only an heir's first process claims the note |
| `reboots::before_revision_7_…` | `two_restart_beside_a_dead_voter_at_revision_6` | `note-before-7`: a note is left at any revision |
| `reboots::a_node_that_has_not_seen_the_third_go_…` | `stop_follows_one_that_it_has_not_seen` | `unseen-failed`: a peer that was never met counts as failed |
| `reboots::any_two_nodes_serve_…` | `any_two_serve_after_a_clean_stop`, old | `stopped-failed`: so does one that said that it was stopping |
| `reboots::a_fleet_that_has_lost_a_zone_…` | `survivors_of_a_lost_zone_reboot` | `keep-absent-seats`: no seat is given up |
| `reboots::the_absent_voter_takes_the_place_…` | `one_of_two_voters_dies`, old | `no-lost-partner`: a lost voter of two is not noticed |
| `seats::a_cluster_of_two_founders_does_too` | `two_founders_grow_and_lose_one` | `no-growth`: no seat is added |
| `divergence::a_voter_that_has_lost_its_seat_…` | `game_is_disputed_on_two_seats` | `no-volunteer-in-dispute`: a copy does not ask for a disputed world's seat |
| `sleep::a_world_sleeps_until_its_next_timer` | `timer_wakes_a_sleeping_world` | `sleep-no-timer` |
| `sleep::a_message_wakes_a_sleeping_world` | `message_wakes_a_sleeping_world` | `sleep-no-mail` |
| `sleep::a_sleeping_world_gives_up_…` | `sleeping_world_gives_up_a_seat` | `sleep-keeps-seats`: a sleeping primary changes no seat |
| `sleep::a_sleeping_copy_answers_a_local_read_…` | `sleeping_copy_is_read_while_its_world_waits` | `no-local-reads`: a waiting world serves none |
| `repairs::a_voter_whose_disk_has_stalled_…` | `stalled_voter`, old | `bad-disks-unseen`: no disk is reported as failing, and no copy is found stuck |
| `repairs::so_is_one_whose_disk_is_full` | `full_voter`, old | The same |
| `snapshots::a_replica_that_is_far_behind_…` | `only_the_primary_can_lend`, old | `no-offers`: no snapshot is offered |
| `fleet::a_world_serves_fails_over_and_restarts_…` | `failover_without_the_directory`, old | `wait-for-directory`: no input is taken while the directory has no primary |
| `losses::a_disk_that_is_known_to_be_old_…` | `old_disk_beside_a_lost_machine`, old | `harmed-are-whole`: any number of harmed copies make a quorum |
| `sign_in::every_key_and_every_audience_is_tried` | The same name, in `server` | `first-key`, `first-audience`, `no-standard-form`, `no-fetch-without-id` |
| `sign_in::a_withdrawn_key_stops_working_…` | The same name, in `server` | `keep-last-key`: an empty set does not replace the last |
| `sign_in::a_token_that_is_forged_stale_…` | The same name, in `server` | `any-audience`, `any-issuer`, `no-dates`, `blank-subject`, `any-family` |

What the originals also showed of real nodes is still shown:

| What | By |
|---|---|
| The advice in a node's log to declare a machine lost, or to accept a loss | `losses::one_command_revives_…` and `two_empty_disks_…`. In a world of two seats, by `reboots::a_voter_whose_machine_was_silent_…`, which expects that advice for as long as B201 is open |
| A note on a real disk | `reboots::a_clean_reboot_needs_no_third_voter_…` |
| A stalled or a full disk | `durability`, `folders` and `repairs::a_repair_passes_over_…` |
| A sleeping world's timer, and a real transfer of a snapshot | Their siblings, with a reboot and with a wipe |
| Both protocols' refusal of a bad JWT and of guests, and `--audience` given twice | A new test on one node, `sign_in::both_protocols_take_…` |

## Tests that stay

| Original | Why |
|---|---|
| `repairs::a_repair_passes_over_a_stalled_disk` | It fails under `bad-disks-unseen`, and `stalled_joiner` does not |
| `reboots::the_absent_voter_and_an_old_disk_with_a_note_…` | **It passes when a note can be spent twice**, which is the rule that it seems to guard. So did a scenario that we wrote after it, and dropped |
| `sleep::a_sleeping_world_outlasts_each_of_its_disks` | We found no break that it catches. It passes when a sleeping copy does not tend its snapshots |
| `losses::founders_that_have_been_replaced_…` | It passes under two breaks of quorums that `old_voters_boot_first` catches, so we do not know what it guards |
| `losses::a_machine_that_was_replaced_…` | Both it and `replaced_machine_returns` fail, but only it has real marks |
