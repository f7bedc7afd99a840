# B9707. While a world's time is ahead, an accepted loss takes it back, and restores then refuse the world

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** The machines reboot an hour ahead, and are put right, so the world's time stays ahead for twenty hours. A loss of fifteen seconds is then accepted. The next call runs 13 s earlier than the last one did.
The drill fails, and so does `restore --all` after the cluster's loss: the new era "should be the last, but an earlier one goes further". That lasts until the world takes an input at a later time, and `--life` is needed meanwhile. With right clocks both pass.

**The promise.** TIME-1, TIME-2 and BAK-10. It takes wrong clocks and two lost disks.

**Cause, as read.** An era starts its clock from the kept log's last time (`crates/node/src/commit/beginning.rs`). The calendars normally take it beyond what was lost, but not while they are behind it. `recover` has read the archive's last time, and does not pass it on.
`check_order`, in `crates/past/src/restore/recordings/mod.rs`, then takes the eras' times for their order.

**Test.** `operator-6/b9707_loss_takes_the_time_back.py` in `tests/known-bugs`.
