# B9707. While a world's time is ahead, an accepted loss takes it back, and restores then refuse the world

**Fixed.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** The machines reboot an hour ahead, and are put right, so the world's time stays ahead for twenty hours. A loss of fifteen seconds is then accepted. The next call runs 13 s earlier than the last one did.
The drill fails, and so does `restore --all` after the cluster's loss: the new era "should be the last, but an earlier one goes further". That lasts until the world takes an input at a later time, and `--life` is needed meanwhile. With right clocks both pass.

**The promise.** TIME-1, TIME-2 and BAK-10. It takes wrong clocks and two lost disks.

**Cause, as read.** An era starts its clock from the kept log's last time (`crates/node/src/commit/beginning.rs`). The calendars normally take it beyond what was lost, but not while they are behind it. `recover` has read the archive's last time, and does not pass it on.
`check_order`, in `crates/past/src/restore/recordings/mod.rs`, then takes the eras' times for their order.

**Fix.** `recover` sends the archive's last time with its order (`cli/src/recover/horizon.rs`), and the copy that stands raises the world's clock to it. That covers the directory too.
Adding a margin for the archive's lag was not chosen: with right clocks it would put every recovered world ahead, and fire its timers early.

**What is left.** The time can still go back by what the archive lacks, or by the whole loss if `recover` cannot read the archive or the node is of an earlier release. Nothing that is left knows of those inputs. Restores are not refused for the first.
The time is kept only in that copy's memory, so it is also lost if another copy becomes primary before the era's first input.

**Test.** `lost_futures::a_time_that_is_ahead_of_the_calendars_goes_on_from_what_was_given_up`, on real nodes. The script no longer shows the bug.

**Cost.** A few more reads of the archive for each stopped world, before it goes on.
