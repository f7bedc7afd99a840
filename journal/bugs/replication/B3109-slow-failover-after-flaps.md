# B3109. After a spell of flapping, a failover took a second

**Found by** an outside test of the fix for [KN-36](KN-36-links-flap-on-a-starved-machine.md). It made fourteen cuts of 0.55 s, and then froze the primary.

**Cause.** Any link that flapped was given up to eight times the usual timeout.

**Fix.** While a node has another peer, a link gets at most twice. The outside script's failovers now take 0.34 to 0.36 s, where they took 1.03.

**Test.** `patience::tests::no_flapping_makes_a_failover_wait_more_than_twice_as_long`. Without the fix it fails: the link stays up through the fourth silence of 550 ms.

**Cost.** In a fleet, silences of over 320 ms take links down again.
