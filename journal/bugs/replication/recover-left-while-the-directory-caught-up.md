# `recover` left while the directory was still catching up

**Found by** [a run of the tests on real nodes](../../decisions/a-gate-that-refuses-only-broken-work.md), on a busy machine.

**How it showed.** `loss_reports::it_says_which_position_is_kept_…` failed once. `recover --accept-loss` revived the directory, and exited 0 with "(directory) does not serve yet: this copy is catching up" and "bank does not serve yet". The world's loss had not been accepted, and it had no account.

**Cause.** The command watches for three seconds after its last order. It went on only for a copy that was reading its disk, and not for a world that it had revived and that had yet to serve. Empty nodes find their other worlds only once the directory serves.
Why the directory took over three seconds is not known. The nodes had a peer time-out of one second, from which the retries of a transfer are derived, and the machine's disk was busy. A large directory or a slow link would do the same.

It may also be why `an_accepted_loss_lists_what_crossed_…` once failed under load, which is not proven.

**Fix.** A world whose loss the command has accepted is watched until it serves, for up to the command's minute.

**Test.** `a_world_whose_loss_has_just_been_accepted_is_watched_until_it_serves`, which was seen to fail without the fix.

**Cost.** If such a world never serves, the command takes a minute to say so, where it took three seconds.
