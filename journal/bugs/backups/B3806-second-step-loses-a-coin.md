# B3806. The second step of a restore loses a message without `--accept-loss`

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 leaves the shop behind instead. 495c5681 loses the coin too.

**How it showed.** A shop pays the hub, whose archive lags, and the cluster is lost. `restore --all --except shop` and `restore --all` both exit with 0. The shop has paid, the hub has nothing, and the shop is told ``Unknown: `hub` was deleted before it answered``. The page of B3402 has this as a cost, but the manual and the known issues do not. One run delivers the coin.

**Cause.** The shop goes back to where its message waits, bound to the hub's old nonce. Only the worlds of the same run are bound anew.

**Fix.** A waiting message is bound to the live world that has taken its receiver's place and name. That is safe for the reason that it is in one run: a message keeps its stream and number, and a restored world keeps its inboxes.
The messages of a world that is live already cannot be bound anew. So a later step takes `--accept-loss` if a world of an earlier one had any waiting for its worlds.

**What is left.** If the receiver was restored under another name, or has been deleted again, the message ends as `Unknown`, as any does whose receiver has gone.

**Test.** `restore_steps::a_waiting_message_goes_to_a_receiver_that_was_restored_first`, and `a_receiver_is_refused_if_a_sender_that_was_restored_first_has_a_message_for_its_old_self`.

**Cost.** One or two requests for each world outside the restore that a message waits for. The restore fails if such a world has been replaced and does not answer. Steps between busy traders will often be refused. All of that is reasoned.

One more gap was read and not shown. After `restore --world hub`, a later `--all` does not revive a deleted sender whose first message the hub's archive lacks.
