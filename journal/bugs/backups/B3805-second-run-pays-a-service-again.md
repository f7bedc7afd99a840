# B3805. B3401 remains for a match that pays through a web service

**Open.**

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 has it too. In 495c5681 the scene cannot be set.

**How it showed.** After `restore --all --at T --except annex`, a restored match pays its prize by an HTTP call and expires. `restore --all --at T` revives it. Once its outbox is released it pays again, under another idempotency key. If both runs are to `latest`, it pays once.

**Cause, as read.** `resumed_cluster` takes a run for a second one only if a restored world has exchanged messages. HTTP calls and play do not count.

**Test.** `tests/known-bugs/operator-1/b3805_second_run_pays_a_service_again.py`.
