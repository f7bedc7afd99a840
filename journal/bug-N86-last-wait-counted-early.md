# N86. The fault test counted a wait from before it began

**How it showed.** `reprise-chaos --seed 447010 --seconds 200 --rate 300 --fleet --operator --machines`, on an overloaded machine, broke `liveness`. Two restores were first asked for
over 26 s after the last mending, took 3.3 and 4.5 s, and were charged 30.2 and 32.0 s. The product was not at fault.

**Cause.** The load goes on until the cluster has recovered, which may take most of the 30 s. Since [T2](bug-T2-hang-counted-late.md), every client's last wait was counted from the mending, even for
something that it asked for much later. The restorer could also sleep for 9 s after it was told to stop, and then begin another restore.

**Fix.** A client's last wait is counted from the mending, or from when it last had nothing to wait for, if that is later (`Seat::waiting_since`). That moment stands still once it is told to stop.
So whatever was open at the mending has 30 s from then, as before, and nothing has more than 30 s from when it was asked for. No restore is begun after the stop.

**Test.** `a_wait_that_began_after_the_mending_is_counted_from_its_beginning`, beside T2's test. The run above depends on the machine's load, and has not been repeated.

**Cost.** None.
