# Tests that failed by chance

A batch was refused because `security::readers::the_calendars_of_two_do_not_outvote_a_voters` failed once. This is its cause, and the hunt for others.

## That failure

A restarted reader never answered. The voter's log had `node e is out of reach`, and 98 ms later `it sent something that is not a peer's message`. A node first dials a lost peer after 75 to 100 ms, so something else was listening on the reader's peer port.

The rig had found that port by binding port 0 and letting go. Linux drew such ports from about 7,000, for every test at once. With a web server put on the port during the restart, the voter logged the same two lines 101 ms apart, and the reader ended with `cannot listen`. Left alone, the test passed 137 times of 137. Which test took the port is not known.

Every rig now takes ports in turn, below those that the system hands out, as local clusters already did. So do the scripts of the known bugs. A wait that fails prints what its last attempt was told.

## Runs

They were on 32 cores, at a load of 150 to 750, with the nodes' files in memory. The tutorial, projects and packages were left out, and so were the tests that start no node.

| Tests | Code | Runs | Failed |
|---|---|---|---|
| About half of those on real nodes, once each | 38b04800, with the ports | 487 | 9 |
| Most of the rest, once each | Near c518dd40 | 328 | 3 |
| 93 that were added or changed since e74c00ea | 38b04800, with the ports | 455 | 3 |
| 14 that this hunt changed, 20 times each | Near c518dd40 | 280 | 1 |
| The one that had failed, and one more | 060c294d | 40 | 0 |
| About 20 that were added since 38b04800 | 060c294d | 233 | 0 |

## Failures

| Test | Cause | Now |
|---|---|---|
| `outside_losses::an_accepted_loss_lists_…` | [The product](../bugs/backups/recover-listed-no-crossings.md) | Fixed |
| `warehouses::a_transaction_needs_…` | DuckDB prints a progress bar after two seconds | It is turned off |
| Two in `conformance::growth` | A bare socket missed its pings during a compilation or a publish. Elections were blamed first, and on one node a test still failed | One compiles first, and the other reads meanwhile |
| Two in `archive_loans`, while `strand_a_small_node` set their scene | The crowd took a shed call for a wrong answer | It goes on after that one refusal, and its counts are still exact |
| `guards::every_door_that_writes_…` | Probably that each attempt made another match for a starved cluster to fill | It asks for the same one |
| `rewinds::a_rewind_whose_spare_fills_…`, reported earlier | By arithmetic, its nodes were within 2 MiB of full before the spare | It fills them once the spare is there |
| `rewinds::a_trial_that_was_refused_…`, reported | A copy waited for memory before the trial was capped | Either refusal sets its scene |
| `restore_plans::a_time_that_has_passed_a_drill_…`, in CI, after 17 clean runs | [The product](../bugs/backups/B5001-lagging-world-called-unopened.md), one run in a hundred | Fixed |
| `security::players::no_player_can_take_over_…` | It counted two other sessions, and found three during a failover. Probably a greeting had been cut short and repeated | Each refusal is compared with whether that session is open |

## Races that were found by reading

- Tests took an archive away by moving its folder and putting a file there, and a node could make the folder again in between. Pausing the nodes did not rule that out, since a pause returns once any one thread has stopped. Every such test now exchanges the two names in one step.
- While `delayed_request` held a rewind's deletion, it passed nothing else, so the command's questions whether the node was alive went unanswered. Other requests now pass, and the command waits its full minute.
- Four tests in `restore_steps` needed a world's birth, and waited only for its log. They wait for both.
- `a_call_that_left_before_the_news_…` held a bare socket through a publish, which a node that is cut off closes. It sets its scene again then, as its like in `signatures` does.

## Not mended

- **`restored_settings::an_archive_that_is_emptied_…` failed once, and that looks like the product.** The archive was emptied just after an election. Both replicas rang their alarm, the new primary never did, and for two minutes the archive had six entries and no snapshot. Two races would each explain it, and neither is proven. An archive that is emptied between `Heartbeat::exists` and the write gets a heartbeat that hides the loss. And a survey that began before a doubt clears that doubt.
- Four tests ran out of time, at loads of several hundred: `slow_peers::a_world_with_large_entries_…`, and in `tenants`, `a_timer_with_a_large_row_…`, `no_world_is_placed_in_memory_…` and `a_node_compiles_only_two_…`. They were not looked into further.
- `full_disks::a_world_can_be_deleted_…` and its sibling passed all 11 runs, so 5dbc9714 may have mended them.

Other failures were the hunt's own. Two tests lacked `promtool`, `a_mark_that_is_put_back_…` needs its folder on a disk, and `failed_timers_outlast_…` was given modules of an older SDK.

`stops::it_finishes_an_answer_that_it_has_begun` failed once in a later full run. Its node had stopped as it was asked to, before the stage's last check that none has died. The test now tells the stage.

## A command that died without a word

`inputs::a_row_that_waits_for_a_unique_value_is_not_overwritten_by_another` failed once in CI at 87592ab2, after two clean runs. Its `reprise publish` ended with a failure and nothing on its standard error, while it waited for the bundler. Every error of that command prints something, so a signal ended it.

The sender was not found. Tests signal nodes by their process ids, a machine has 32,768 of those, and threads use them up, so the guess is another test's signal to an id that had been reused. Each test on real nodes now has ids of its own, which rules that out. If the cause was a crash, the rig will now name the signal.
