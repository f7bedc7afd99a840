# B3804. B3405 remains for every restore but a single `--all`

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 and 495c5681 have it too.

**How it showed.** A shop pays the hub, and is deleted and restored. The cluster is lost while the hub's archive lags. `restore --world hub --with shop` exits with 0, with the coin `Delivered` in the shop and absent from the hub. So do `--all --except shop` followed by `--all`, and two restores by name. If the shop was never restored, `--with` delivers the coin.

**Cause.** `forebears` lists earlier lives only for `Scope::All`. They are compared with the plan, and not with the departures of worlds that are live already.

**Fix.** `--with` compares the forebears too. A later step also compares its worlds' forebears with where the earlier steps left their histories, as it already compared theirs with its own worlds. Either takes `--accept-loss` if they disagree.

**Test.** `restore_steps::a_sender_that_was_once_restored_is_compared_with_its_receiver_however_the_two_come_back`.

**Cost.** A later step replays each earlier life that its worlds had in the lost cluster. That is reasoned, and not measured.
