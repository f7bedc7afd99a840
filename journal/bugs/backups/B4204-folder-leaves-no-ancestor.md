# B4204. A world that was restored from a data folder had no ancestor

**Found by** the outside check of the fixes for copies and for restores in steps. b27bd50b and 495c5681 have it too.

**How it showed.** A shop paid the hub while the shop's archive lagged. The hub was restored from a disk that survived, and the shop by `restore --all`. Both passed, and each had the coin.

**Cause.** A folder's recording gives no nonce, so the new world was treated as a fork.

**Fix.** The nonce is taken from the replayed state. Such a world may have more than its archive, so a later step then compares itself with the archive's end.

**What is left.** A message that only the folder had is not seen. Nor has a world an ancestor if it was never told its own address.

**Test.** `restore_steps::a_later_step_is_compared_with_a_world_that_was_restored_from_a_data_folder`.

**Cost.** As for any other later step, by reasoning.
