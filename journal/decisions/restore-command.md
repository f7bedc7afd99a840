# The restore command: check, record, then fill

**The problem.** `reprise restore` inferred which worlds had existed and what earlier restores had done, in 4,406 lines that no simulator ran.
**The choice.** The command chooses lives, asks [the planner](restore-planner.md), writes [one record](restores-by-record.md), and fills pending names.
**The figure.** `cli/src/backup` lost nine files and about 900 lines, although it gained `--replace`, `--cluster` and a dry run that checks everything. Speed was not measured.

## How we knew

Twelve open losses were in restores, and each batch of patches had brought new ones. An operator's trial also found that a dry run passed, and the restore then failed
with the worlds already deleted, since the dry run skipped the comparison with other worlds.

## First step: refuse what cannot be told

Before anything was rebuilt, four refusals were put on top of the old code: worlds of two clusters, a peer that was never deleted and is left out, an undated
deletion, and any trader once the archive shows an earlier restore. A world with no module also had to have been vouched for lately. By itself that turned B5403, B4914, B4903,
B5406 and B5405 into refusals, in one run of each script. It also refused 10 sound restores among 107 tests, and `--accept-loss` switches off the precise checks too.
So it was only a fallback. The first three refusals live on in `listing.rs`, and the fourth in the planner, for archives with no directory.

One wrong guess there: "has heard from a life that is left out" refused an honest second `--all`. A message that waits during a restore still comes from its sender's earlier life.
The lister now counts only a peer of the world's own cluster, or any if the archive names no clusters.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a second run go on? | It fills what is pending. A world that a run created and never opened is shown to the planner as pending | The `reprise-restore` setting and a digest of the plan: every run had to reach the same plan, and a changed `--except` could not go on |
| What if the second run asks for another state? | Its record deletes the unopened world, under a fence whose answer says that no module has come | Deleting it first: senders would give up on its line meanwhile. Asking for its schema: a fenced world answers 503 |
| When does `--replace` fence? | After a first check has passed. It then plans again | Fencing first: each refusal would stop play for a whole replay. The price is two replays, and players wait for the second |
| What does `--all --dry-run` check in a running cluster? | The archive, as if every world were lost | Planning beside the live worlds: a drill to a past time would fail for every match that has ended since |
| One world fails under `--all` | Nothing is restored until it is mended or excepted | Restoring the rest unasked, as before: the record would drop that world for good |
| `--closed` under the world's own name | A checked restore, unless the cluster has had nothing to do with the source's | Unchecked, as before: the world took its original's place, so opening it lost messages silently |
| A second `--as` of a deleted world | A copy, since its line is live | A refusal: looking at two moments side by side is ordinary |
| A new cluster has made a world before `--all` | If it has never restored anything, the one other cluster is meant. If that has no directory, the command asks for `--cluster` | Taking the newest cluster: it exited with 0 and restored nothing |
| A rewind's deletion | In its record, so messages wait for the new world. One that may lose writes deletes first, since only a deletion finds out how far a copy ran | Final receipts from the command: a proxy's 413 dropped them silently |
| A node cannot read a step | The restore fails | Leaving out ancestors and conversions, as before |

**`rayon` was not used for the jobs,** although it was meant to replace the 35-line pool. This is from reading, and was not run. `Runtime::find_or_build` holds a module's lock while
wasmtime compiles it with `rayon`. A pool thread that waits there takes another job, which may be a world with the same module, and would wait for its own lock. Such nesting would also
break the bound that `--jobs` puts on memory. `broadcast` cannot be stolen, but it is the same pool with serial compilation.

## What the first runs on real nodes found

- On one node, the wait for the directory's archive never ended: a node asked every voter but itself.
- Filling a match waited for the match to start, which it does only once it is filled.
- A name that was pending at an earlier time was filled there, although a later time was asked for. That was found by reading, after a test had failed for a reason of its own.
- By name and into an unrelated cluster, a forebear's trades were not compared, and a crate was lost. An old test showed it.

## What an outside check found

| Fault | Fix |
|---|---|
| `--replace` of a closed world failed, since its second plan asked the fenced world a question | Only a copy asks it |
| A failing archive kept a world fenced for a minute. A young world was planned from an earlier namesake. A dry run passed before the last message was archived | One missing rule: the command waits until the archive has each live world as it is now, before any plan |
| `--all --replace` failed if a match ended before its fence | A world that has gone is passed over, and those that are made meanwhile are fenced in further rounds. A fenced template makes no match |
| The list of what had crossed left out the later lives that a restore undoes | It reads those too |
| From an archive with no directory, a sender kept its side of a message to a world too young to be archived | The planner takes the sender back |

Archives that f116f0ee wrote and restored from showed one more. `--except` of a doubtful world left it pending, so the next `--all` brought it back. It is now not listed at all.

## Costs

- A restore or a rewind needs a cluster at revision 8. Copies and forks do not.
- A `--replace` that is interrupted leaves its worlds fenced for up to 30 s, unless it is run again.
- A restore waits for the cluster's archive, unless it has `--accept-loss`.
- A trader that goes by name into a cluster with another archive takes its peers, `--closed` or `--accept-loss`.
- Worlds that were restored and then deleted stay deleted. To begin again, delete every world and give `--cluster`, or use `--replace`.
- An archive with no directory is replayed up to three times, by reasoning: to list it, to compare peers, and to plan.

## Where the real-node tests went

A story is `stories::restores::FILE::NAME` in `crates/past/tests`. Names are shortened. "Changed" means that the right answer is now another.
`restore_records.rs` and `restore_old_archives.rs` are new.

| Original | Story | The original |
|---|---|---|
| **restore_plans** |  |  |
| the_first_message_between_two_worlds… | lost_clusters::the_first_message_between_two_worlds… | kept |
| a_world_goes_back_no_further… | lost_clusters::a_world_goes_back_no_further_than_is_allowed | deleted |
| a_world_that_has_given_up_on_another… | lost_clusters::a_world_that_has_given_up_on_a_deleted_one_is_not_taken_back | deleted |
| worlds_…_do_not_settle_for_an_archive_that_ends_too_soon | vouching::no_restore_to_a_time_settles…, nor_for_a_directory… | deleted |
| worlds_are_restored_together_from_a_folder…, a_restore_from_a_folder_does_without_the_archive | eras::worlds_are_restored_together_from_a_folder_whether_or_not… | both kept |
| a_time_gives_the_worlds_of_that_time… | lost_clusters::a_time_gives_the_worlds_of_that_time… | deleted |
| folders_that_hold_no_world… | requests::neither_ended_matches… (the root is never listed) | moved to `restore_old_archives` |
| worlds_are_restored_together_again… | peers::worlds_are_restored_together_again… | kept |
| a_restore_that_is_cut_short_and_cleared_away… | sequels::a_restore_that_is_cut_short_and_cleared_away… | deleted |
| another_clusters_namesake…, a_copy_in_another_cluster… | lost_clusters::a_world_that_was_begun_afresh…, a_cluster_that_has_gone_on… | both kept; the first is changed to `--cluster` |
| a_drill_notices_the_loss_of_a_last_file…, a_drill_notices_that_the_last_files_have_gone | vouching::a_drill_notices_that_the_last_files_have_gone | the first is kept |
| an_age_is_not_counted_on_a_clock_that_was_ahead | vouching::an_age_is_not_counted… (folder only) | kept |
| a_time_that_has_passed_a_drill_still_does…, …time_that_is_printed…, wrong_clocks…, …rewinds_spare…, …another_name_gives_up_nothing…, a_publish_does_not_pass…, the_retry_of_a_publish… | none | kept, but the faked spare gave way to a real one in `restored_settings`, which has no message to itself |
| a_world_with_all_the_settings…, a_copy_is_no_part_of_the_unfinished_restore… | none: the mark is gone | deleted |
| **restore_sequels** |  |  |
| a_world_that_was_deleted_comes_back… | lost_clusters::a_deleted_world_comes_back_if… | kept |
| so_it_does_if_the_clocks…, so_it_does_for_a_time… | lost_clusters::so_it_does_whatever_the_clocks_say; the model's skews | deleted |
| a_world_that_one_restore_has_undone_stays_so… / …is_not_brought_back… | sequels::nor_if_it_heard_from_no_other…, a_world_that_one_restore_has_undone_is_not_brought_back… | deleted |
| a_world_that_an_unfinished_restore_has_yet_to_open… | vouching::the_stub_of_a_restore…; sequels::nor_if_it_heard… | deleted |
| a_world_that_was_played_on_beside_a_lone_restore…, …played_on_without_its_peer… | peers::a_loss_that_was_accepted…; sequels::the_first_step_by_name_to_a_time… | deleted |
| a_restore_that_is_cut_short_once_a_sender…, a_world_that_was_played_is_not_passed_over… | none: the mark is gone; sequels::a_restore_in_steps… | deleted |
| a_quota_that_a_token_granted…, a_quota_that_has_been_lifted… | lost_clusters::a_quota_that_only_the_state_has…, an_earlier_time_does_not_undo_the_closing… | deleted |
| an_ended_match_whose_key_was_used_again… | lost_clusters::so_it_does_although_its_name_has_been_used_again (changed); unrecorded::there_a_deleted_world_whose_name… | deleted |
| a_world_that_is_a_message_ahead_of_one_that_was_restored_first… | sequels::a_restore_in_steps…, a_second_step_to_the_same_time… | deleted |
| a_second_run_to_a_time_does_not_bring_back… | sequels::a_second_run_to_a_time_does_not_bring_back… | deleted |
| a_sender_that_was_restored_since… | lost_clusters::so_does_the_life_before_a_restore… (changed: restored, no refusal) | deleted |
| an_export_from_before_two_restores… | none | kept |
| **restore_steps** (all deleted) |  |  |
| a_sender_that_was_once_restored… | lost_clusters::so_does_the_life_before_a_restore… |  |
| a_waiting_message_goes_to_a_receiver… (both), a_receiver_is_refused_if_a_sender…, a_lost_world_does_not_come_back_beside… | sequels::a_restore_in_steps…, a_waiting_message_follows_a_receiver… (changed: no refusal) |  |
| a_world_of_the_first_step_counts… | sequels::so_it_is_although_the_first_has_passed…, a_later_step_to_another_time… |  |
| a_second_run_does_not_bring_back_a_world_that_has_called_a_service… | sequels::a_second_run_to_a_time… (same state: left out. Another state: comes back, with its outbox held, as by name) |  |
| …stays_so_after_its_peer_is_renamed, and_after_its_peer_is_replaced_by_a_copy | sequels::nor_after_its_peer_is_renamed_or_replaced_by_a_copy |  |
| a_restore_that_was_played_and_given_up_whole… | sequels::(same name) |  |
| a_later_step_is_compared_with_…_a_data_folder | eras::a_world_from_a_folder_agrees…; unrecorded::and_not_one_by_one… |  |
| a_second_run_goes_on_without_the_log… | sequels::a_later_restore_goes_on_without_the_logs… |  |
| **lone_restores** |  |  |
| a_world_does_not_go_back_beyond_a_message… | peers::(same name), nor_if_its_peer_has_been_deleted… | kept in `restore_sequels`, with a live peer |
| a_live_world_is_asked_about_messages_that_the_archive_lacks | peers::a_world_whose_archive_may_lack_its_end…, so_is_one_whose_log_cannot_be_read… | deleted |
| worlds_that_were_lost_together_…one_by_one…, a_restore_in_two_steps_compares… | sequels::a_restore_in_steps…; unrecorded::worlds_of_a_cluster_that_is_not_replaced… | deleted |
| an_earlier_life_does_not_undo…, …does_not_bring_back…, a_world_is_compared_with_a_peer_…another_name, a_message_that_had_yet_to_leave… | peers::(same names) | deleted |
| a_world_that_has_come_and_gone… (both) | peers::a_world_that_has_come_and_gone…, such_a_world_counts_if… | deleted |
| **restore_peers** |  |  |
| a_restore_fails_if_a_peer_may_live_on_in_a_world_that_does_not_answer | peers::such_a_world_counts_if… (no world is asked) | deleted |
| a_world_is_not_restored_with_a_peer_that_has_undone…, …with_the_life_of_its_peer_that_it_last_dealt_with… | peers::nor_with_the_life_that_has_undone_it…, a_loss_that_was_accepted… | deleted |
| a_message_that_has_bounced… | peers::a_message_that_has_bounced…, a_sender_is_not_taken_back…, it_is_if_its_receiver… | deleted |
| a_tenant_restores_a_world… | peers::a_tenant_restores_a_trader… | kept in `restore_sequels` |
| …comes_back_at_revision_6 | none  | moved to `restore_old_archives`, and changed: it is refused unless `--life` is given |
| **unopened_lives** (all deleted) | vouching::a_world_whose_log_has_gone…, a_time_after_the_next_cluster…, a_drill_to_a_recent_time…, a_world_that_is_published_after…, a_world_that_was_made_just_before… |  |
| **restored_copies** (all deleted) | lost_clusters::a_copy_is_a_world_of_its_own…; sequels::a_later_step_to_another_time…, the_first_step_by_name…; peers::a_world_that_has_come_and_gone… |  |
| **restored_settings** | | |
| a_world_whose_rewind_is_unfinished…, nor_at_a_time_before_it_finished… | vouching::the_stub_of_a_restore… | the first is changed: the world is restored. The second is deleted |
| **restore_seeds** | | kept. A restore in steps may no longer be refused, and one that is cleared away begins again with `--cluster` |
