# B4915. One bounced message hid a whole trade from `restore --all --at`

**Found by** the outside test of the operator's tools.

**How it showed.** A shop paid a hub, and was deleted with a message of the hub's on its way. After the hub had been restored, `restore --all --at` brought the shop back from before it paid, and the hub kept the coin.

**Cause.** That of [B4910](B4910-final-receipts-hide-a-dependence.md), in the comparison of a plan with the lives that live worlds come from.

**Fix.** If such a life has given up on a world of the plan, its past says how much of that it needs, and the restore is refused if that is more than the plan has (`parted_beyond` in `backup/steps.rs`).

**Test.** `restore_peers::a_message_that_has_bounced_does_not_hide_an_earlier_trade`.

**Cost.** A search among that life's snapshots and two replays, for each such pair (reasoned).
