# A failed seed becomes a scenario, and the simulator founds clusters of one

## The problem

`crates/sim/tests/failed-seeds.txt` had some 290 seeds that once failed. A seed repeats its failure only at the commit where it failed, so the list had become so many arbitrary seeds.
It also froze the generator. A new setting could not be drawn without changing every pinned seed, so calls without a key were switched on by `seed >= 1_000_000_000`, and other settings were derived from old draws.
And "seeds 0 to 200 reach these 25 paths" could fail after any change, with nothing wrong. The list's last form is at efa92482.

## The options

| Option | Verdict |
|---|---|
| Keep each seed's commit beside it | It can then be replayed, but guards nothing at the present commit |
| Record a seed's faults and replay them by time | The faults that matter strike just after a vote or a commit, and those moments move with the code |
| A planted bug for each | It shows that storms can find the bug, and costs up to 20,000 seeds a hunt. Several were too rare to plant |
| A script that waits for conditions | Chosen. It existed, and costs 0.1 to 0.5 s a seed. It lacked a way to say that a run had missed its aim, which is now `reaching "path"` |

Coverage is now a search: 200 seeds, and then more until each path has been reached, up to 2,000. A path that one seed in a hundred takes is missed by 200 seeds 13% of the time, and by 2,000 about once in 500 million.

## What each cause has now

New scenarios. "Without the fix" is how many of 12 seeds failed with the fix taken out by hand.

| Seeds | Cause | Scenario | Taken out | Without the fix |
|---|---|---|---|---|
| 14564, 32027, 174, 89237 | A copy never asked its primary for a snapshot | `only_the_primary_can_lend` | `peers_to_ask` always spares the primary | 12 |
| 930, 83506, 14618, 9593 | Copies stopped at a poison input lent no snapshot | `stopped_copies_lend_a_snapshot` | `keep_state` does nothing while stopped | 12 |
| 31408700 | Nor did fenced ones | `fenced_copies_lend_a_snapshot` | The same, while fenced | 5 |
| 94043 | Snapshots outlived a removed copy's log | `removed_copy_loses_its_log` | `adopt_leftovers` | 12 |
| 336, 84238 | A primary with a full disk never handed over | `full_primary` | It is always willing to lead | 12 |
| 34516, 76587 | Nor did one with a stalled disk | `stalled_primary` | The same | 12 |
| 50 | The primary of a dispute could not reach the third voter | `dispute_beyond_the_primarys_reach` | `is_in_the_way` | 12 |
| 1143 | An order that raced a deletion was called malformed | `orders_race_a_deletion` | `explain_refusal` does not check again | 12 |
| 42182, 306229 | A voter that could not hear the heir believed in the old primary | `voter_cannot_hear_the_heir` | The hello of a deposed primary | **0**, and 12 when a hello is not heeded. See the second reading below |
| 3522 | A stand-in with an old configuration greeted none of the new voters | `old_stand_in_meets_new_voters` | Not tried | |
| 7008616 | A leaver won a forced election and dropped its copy too soon | `leaver_alone_has_the_log` | It does not linger | 12. The first script scored 0, as the leaver had not yet been told to go |
| 1,000,000,000 on | Calls without a key | `unkeyed_calls_meet_failovers`, and a third of all seeds | | |

These had a directed test already. They were matched by reading, and the fixes were not taken out again.

| Seeds | Test |
|---|---|
| 16 | The planted `load-leaks-events`; `changes_pass_while_a_large_view_is_opened_and_all_its_queries_begin_at_one_position` |
| 2581, 3570, 72 | `wiped_voter_never_hears`, `wiped_voter_cut_off_from_the_directory`, `stalled_before_it_knows_the_voters`. The suspects and their testimony have gone |
| 726, 75784 | `stalled_lender` |
| 727, 1381, 19498, 21953, 7857 | The planted `lend-unproven-snapshot` and `load-newer-snapshot`; `a_snapshot_that_no_majority_has_seen_is_lent_only_on_an_operators_word` |
| 228, 51 | Bars have gone, and time no longer stands still: the tests in `commit/time/clock.rs` |
| 348 | `fence_behind_a_hole`, in which stopped copies hold eight elections |
| 454 | `the_mark_of_a_wiped_log_does_not_vouch_for_an_image_from_before_the_wipe` |
| 31439 | Condemned inputs have gone |
| 86245 | `removed_copy_has_shown_the_poison` |
| 15101 | `a_repair_that_fails_at_any_step_leaves_no_snapshot_that_only_seems_whole` |
| 15743 | `a_new_world_goes_to_a_draining_node_rather_than_to_one_that_is_down` |
| 21 | `acknowledger_is_wiped` |
| 465 | `flipped_founders` |
| 271, 4273 | `a_survivor_from_before_a_move_does_not_wait_for_the_leaver`, `an_accepted_loss_waits_for_a_present_voter_that_the_directory_has_not_heard_of` |
| 6293 | `a_hole_in_every_log` |
| 26063192, 30058222 | `a_wrong_state_is_not_proven_by_agreement_after_a_later_write_has_hidden_the_error`, `a_manifest_keeps_its_packs_when_its_entry_is_snapshotted_again` |
| 31905236 | `a_flipped_bit_does_not_give_a_world_another_name` |
| Those with a bug's id, 77100304, 91000576, 93001524 | The test that the bug's page names |

The other seeds were the simulator's own mistakes, such as a check that asked for more than is promised. They get no scenario: if such a mistake came back, seeds would fail and say so.

## Clusters of one

Three seeds in sixteen now have one founder, and one has two. The rest join during the storm. Until every world has three voters no disk or memory loses anything, and no fault lasts.
The checks had assumed three voters throughout. Each of these was found by a failing seed, and changes nothing for a world that began with three.

| What failed | Diagnosis | Now |
|---|---|---|
| "Node 2 is retired" | A joiner's id is 4 or more however few the founders, so 2 and 3 are never used, and `is_retired` is true of them. Our first guess was that ids are dense | The simulator has no such machines |
| A primary with no synced vote | A lone voter leads as soon as it has voted, and sends nothing before its flush | Its own logged vote counts |
| An entry was durable only under a later life | A lone voter that reboots commits what its disk turns out to hold | Any life of that very disk counts. Another disk does not, which the old rule would have allowed |
| A configuration with no seats | A copy notes the growth before it knows any seat | Allowed |
| A snapshot with one node's word | It is from the time alone | Allowed for those entries only |
| Time beyond two calendars, in 1% of seeds | A lone voter has only its own. **So one wrong clock can put a world ahead for good while it has one voter** | Bounded by the clock of each node that was its only voter, as that was at the growth. Under revisions that do not grow worlds, the one seat can move to a joiner |
| A client with a revoked token went on asking | It knew the addresses of machines that had never joined, and waits for a second node's word or ten minutes, as documented | The operator finishes the joins in the calm |
| A refused drain | The simulator drained a joiner in a cluster with no node to spare | Only in a fleet |
| **A second founding** (2 seeds in 2,700) | The founder of a grown cluster lost its log and its file of voters, was cut off, and founded again. It is K22. A real node is stopped by its note of the founding, which the simulator does not have | Left failing. It cannot happen once founding takes an operator's order |

After all that, storms or scenarios still caught 89 of the 91 planted bugs within 600 seeds. The hunts for the other two ran on a trial merge with founding by order, and caught them within 400.

## A second reading

Four of those exceptions reached into worlds that had come to have two voters. Each now ends with the second seat.

| Exception | How far it reached | Now |
|---|---|---|
| The voter's own disk is enough | Every entry, for as long as the joint configuration was the latest, since a primary may be one configuration behind | Only entries that were synced when the second seat was committed |
| Its unsynced vote counts | While either of the last two configurations in its log was lone | Only while the committed one is |
| One clock bounds the time | Any error of that clock until the whole cluster had grown | Only its errors from while it was that world's one voter |
| A configuration with no seats | Any growth, in any world | Only a growth that this world has committed |

Our first try allowed the lone disk nothing after the second seat. It failed 2 of 260 storms and 3 of 40 scenario runs, rightly: one flush can commit the seat's entry and the calls behind it.

`voter_cannot_hear_the_heir` passes without its first fix because a voter is told twice. The heir needs the old primary's vote, so that copy has no primary for a while, and says hello for that reason.
With hellos unheeded the scenario fails 12 of 12, so it does guard the rule. The first fix alone covers a primary that learns of its heir from the heir's own entries, with a learner that hears only it.
`a_deposed_primary_tells_a_follower_that_cannot_hear_the_heir` now brings that about, and fails without the fix.

A quarter of the seeds are spared losses while they grow, so 200 seeds were fewer full storms than before. `./x test` runs 300.

## A seed that ran for over ten minutes

One seed in 2,000 had a module with a 1 ms timer and a growing table. The model weighed the whole table again after each write. It now keeps the sum. That seed takes 51 s of processor time, against over 370 s without an end. What is left is its 3,600 transactions a second.
