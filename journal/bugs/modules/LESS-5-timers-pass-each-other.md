# LESS-5. Any timer could pass a table that had over 1,024 due

**Found by** comparing the promises of 495c5681 with those of efa92482.

**How it showed.** Set 1,025 auctions to close at noon, and the season's payout for a second later. If both are due when the world looks, as after a short outage, the payout runs before any auction has closed. With 1,024 it runs after all.
A game's tests would not show that, and its first busy night would.

**Cause.** Revision 6 let every other table [pass a burst](../../decisions/pacing-by-the-fullest-stage.md#passing-a-burst), so that a game's tick would not be seconds late. The rule was wider than its reason.

**Fix.** From revision 7 only a timer that repeats at least once a second passes. All others fire in the order in which they are due.

**Not chosen.** Strict order for ticks too, as at efa92482. A burst of 300,000 takes two seconds, and by TIME-5 a timer that is over a second late skips its periods. So the tick would lose steps as well as time,
in a game that follows 495c5681's manual. Order and steps cannot both be kept without letting a tick catch up without bound, which an outage of a day rules out.

**Test.** `timers::any_other_timer_waits_for_a_burst_that_was_due_before_it`, and `old_logs_keep_their_order_of_timers`, which shows the old answer under revision 6. The first was seen to fail with the rule switched off. The simulator's model has the rule, though no simulated game has so many timers due.

**Cost.** That of [B3001](B3001-tick-waits-behind-its-neighbour.md), which the first form of this fix caused. Other timers wait for the burst, as they did at efa92482.
