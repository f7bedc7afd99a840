# B3806. The second step of a restore loses a message without `--accept-loss`

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 leaves the shop behind instead. 495c5681 loses the coin too.

**How it showed.** A shop pays the hub, whose archive lags, and the cluster is lost. `restore --all --except shop` and `restore --all` both exit with 0. The shop has paid, the hub has nothing, and the shop is told ``Unknown: `hub` was deleted before it answered``. The page of B3402 has this as a cost, but the manual and the known issues do not. One run delivers the coin.

**Cause.** The shop goes back to where its message waits, bound to the hub's old nonce. Only the worlds of the same run are bound anew.

**First fix.** A waiting message is bound to the live world that has taken its receiver's place and name. That is safe for the reason that it is in one run: a message keeps its stream and number, and a restored world keeps its inboxes.
The messages of a world that is live already cannot be bound anew. So a later step takes `--accept-loss` if a world of an earlier one had any waiting for its worlds.

**What was left.** If the receiver was restored under another name, or has been deleted again, the message ends as `Unknown`, as any does whose receiver has gone.

**Its cost.** One or two requests for each world outside the restore that a message waits for. The restore fails if such a world has been replaced and does not answer. Steps between busy traders will often be refused. All of that is reasoned.

One more gap was read and not shown. After `restore --world hub`, a later `--all` does not revive a deleted sender whose first message the hub's archive lacks.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. The first step records one cut of the whole cluster, and a later step only fills a pending name. A waiting message follows its receiver's line, whatever its name. A data folder is one more source of the same life.

**Test.** In `crates/past/tests/stories/restores`: `sequels::a_restore_in_steps_loses_no_message_in_whatever_order_or_form`, `a_waiting_message_follows_a_receiver_that_has_been_renamed_and_lost_again` and `eras::a_world_from_a_folder_agrees_with_one_that_comes_later_from_the_archive`. Each fails if the cut's members need not agree.

**Cost.** The first restore of a lost cluster replays every world, even if it is of one.
