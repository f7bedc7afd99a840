# K8-9. A view could carry the time of a later position

**Found by** seed 92001 of [a check of the promises](../../runs/promise-check-with-workers-and-cells.md). The check's bound and TIME-17 were then loosened, and the code was left alone.

**How it showed.** While a change of view was under way, a view at position 62 had the time of position 64. It was one update of 10,123.

**Cause.** It was put down to dating a load as it ends. But a load is brought up to the position at which it ends, so that cannot be too late. The outbox wrote the load's `Time` *before* the messages that were waiting, to keep `Kept` next to the swap.
A sample among those is an update to its client, which then had the old position and the new time. A client with 29 sampled queries, which changed its view for 25 s without a pause, got 48 of 11,328 samples so at 2f4e801e, and none with the fix. The first run's record was not read again.

**Fix.** All that is waiting goes first, then the time, `Kept` and the swap. TIME-17 has its first words again, and the check its first bound.

**Cost.** None.

**Tests.** `the_time_of_a_swap_follows_all_that_was_waiting`, in the gateway's outbox. The simulator's check of [B8101](B8101-load-is-dated-early.md) would fail too, but 700 seeds with the old order never came to it.
