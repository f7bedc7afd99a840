# B4601. While the archive is away, copies that have been moved keep sleeping worlds from waking

**Open.** **Found by** the outside check of B4101's fix, at dae2a5ad. The code before that fix fails too.

**How it showed.** The nodes held more sleepers than fit, and the archive was away. After a drain, a restarted node was not ready until the archive returned. After repairs on five nodes, nodes refused a world for lack of memory. Once, all five did, and it took no write for 60 s after the archive had returned, which is not explained. No data was lost.

**Cause.** A removed copy stayed until the archive had what it owed, and all that time it followed its world with its rows loaded. It could not sleep, and `make_room` dropped it only for a world with a lower id.
By reading, it kept the other copies awake too. The primary vouches for a departure only once the copy has stopped following, and until then it stays awake and logs an empty entry now and then, so no copy counts as unused.

**A fix was tried, and undone,** since it lost data ([B5201](B5201-restart-destroys-a-withdrawn-copys-debt.md), [B5202](B5202-recovery-ignores-a-withdrawn-copy.md), [B5203](B5203-withdrawn-copy-gives-up-its-debt.md)). It is [the patch](B4601-withdraw.patch) beside this page, and the rest of this page is of that.

The archive needs only the log. At the moment when a removed copy would have been dropped, one that is in debt now *withdraws*: it drops its state, and answers its peers as a node with no copy does.
It keeps its log and files, and goes on sending. If it is wanted again, it takes its log up again. After a restart it follows for one request timeout, as any leaver does, and withdraws again.

**The first attempt left a gap.** A copy that has stopped following falls behind. If its node was then undrained in the same outage, it took a snapshot in place of the entries that it owed, in 8 seeds of 8.
So a copy that withdraws puts what it owes in its spool.

**Not built.** *Let the removed copy sleep.* It would wake for each input, and the primary would still wait to vouch for it.

**Its tests** were the scenario `moved_worlds_take_turns_while_the_archive_fails`, which failed without the fix, `drained_voters_pay_without_states`, and `drained_voters_return_in_debt`, which failed without the spool.
The finder's `sleepers_in_debt.py` passed with `drain roll` and `drain kill --spool`, and before the spool was added with `repair visit --five`. The 60 s without a write was not seen again, and is still not explained.

**Its cost,** by reasoning. A withdrawn copy writes its debt to disk once more. If the disk has no room for a spool, it loses that debt when it is wanted again and is too far behind. If the room goes later, it gives the debt up and raises `ArchiveGap`.
It is not offered to `recover --accept-loss`, just as it would not be had the archive been working.

**Test.** `operator-1/sleepers_in_debt.py drain roll` in `tests/known-bugs` is expected to show it.
