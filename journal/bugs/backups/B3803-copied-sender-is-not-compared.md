# B3803. A deleted world's last messages are lost if it was once copied

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 passes, so the fix caused it. 495c5681 loses the coin too.

**How it showed.** A live shop is copied with `restore --world shop --as shop-2`. It then pays the hub and is deleted, and the cluster is lost while the hub's archive lags. `restore --all` exits with 0, the shop stays deleted, and the hub never gets the coin. With no copy the shop comes back and pays.

**Cause.** `forebears`, from the fix of B3405, takes any open descendant for a successor, though this one was made while the old name was in use. The shop is taken out of `deleted`, and compared only up to the copy's point.

**Fix.** An ancestor says whether its descendant is a copy ([the rule for copies](../../decisions/copies-and-successors.md)), so `forebears` no longer guesses from who may play there.

**Test.** `restored_copies::a_deleted_world_comes_back_for_its_last_message_although_it_was_once_copied`.

**Cost.** None, by reasoning.
