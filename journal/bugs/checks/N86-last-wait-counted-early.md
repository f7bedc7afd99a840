# N86. The fault test counted a wait from before it began

**How it showed.** `reprise-chaos --seed 447010 --seconds 200 --rate 300 --fleet --operator --machines`, on an overloaded machine, broke `liveness`. Two restores were first asked for
over 26 s after the last mending, took 3.3 and 4.5 s, and were charged 30.2 and 32.0 s. The product was not at fault.

**Cause.** The load goes on until the cluster has recovered, which may take most of the 30 s. Since [T2](T2-hang-counted-late.md), every client's last wait was counted from the mending, even for
something that it asked for much later. The restorer could also sleep for 9 s after it was told to stop, and then begin another restore.

**Fix.** A client's last wait is counted from the mending, or from when it last had nothing to wait for, if that is later (`Seat::waiting_since`). That moment stands still once it is told to stop.
So whatever was open at the mending has 30 s from then, as before, and nothing has more than 30 s from when it was asked for. No restore is begun after the stop.
At first that let one hang through: an answer that came over 30 s after the mending, but before the stop, was forgotten. With `--lives` the stop follows an audit, and can be that late. Now such a wait is kept (`Seat::long_wait`).

**Test.** `a_wait_that_began_after_the_mending_is_counted_from_its_beginning`, beside T2's test, and `an_answer_that_came_too_late_counts_although_it_came_before_the_stop`.
In trials with real nodes, every client was made to hang until 35 s after the mending. Each that had asked for something broke `liveness`, whether the stop came after 10 s or 45 s. A hang of 15 s broke nothing.

The run above was repeated once, with the same nodes' program, at a load of some hundreds on 32 cores. Its four last restores were in time, where the old count would have failed them.
But the run broke `liveness` in another way: after one episode the fleet was not seen to be at rest within 30 s. In those 30 s, with no fault on, nodes lost sight of a peer 172 times, and the steward went on ordering moves.
That points to the starved machine, but does not prove it. Every other check held.

**Cost.** None.
