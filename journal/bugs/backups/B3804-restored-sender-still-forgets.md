# B3804. B3405 remains for every restore but a single `--all`

**Open.**

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 and 495c5681 have it too.

**How it showed.** A shop pays the hub, and is deleted and restored. The cluster is lost while the hub's archive lags. `restore --world hub --with shop` exits with 0, with the coin `Delivered` in the shop and absent from the hub. So do `--all --except shop` followed by `--all`, and two restores by name. If the shop was never restored, `--with` delivers the coin.

**Cause, as read.** `forebears` lists earlier lives only for `Scope::All`. They are compared with the plan, and not with the departures of worlds that are live already.

**Test.** `tests/known-bugs/operator-1/b3804_restored_sender_still_forgets.py`.
