# B3806. The second step of a restore loses a message without `--accept-loss`

**Open.**

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 leaves the shop behind instead. 495c5681 loses the coin too.

**How it showed.** A shop pays the hub, whose archive lags, and the cluster is lost. `restore --all --except shop` and `restore --all` both exit with 0. The shop has paid, the hub has nothing, and the shop is told ``Unknown: `hub` was deleted before it answered``. The page of B3402 has this as a cost, but the manual and the known issues do not. One run delivers the coin.

**Cause, as read.** The shop goes back to where its message waits, bound to the hub's old nonce. Only the worlds of the same run are bound anew.

**Test.** `tests/known-bugs/operator-1/b3806_second_step_loses_a_coin.py`.
