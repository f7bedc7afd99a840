# B407. A message to a running world was refused with "there is no world"

**Found by** the outside test of the connectors.

**How it showed.** A node that had missed the receiver's creation led the sender while the directory was down. Every message came back.

**Cause.** The sender was sure of an absence once its own copy of the directory had lacked the name for two seconds.

**Fix.** It now also needs a read by way of the directory's primary that began after the messages were made, and an agreed copy from there on. One read serves all of a node's worlds. The same proof is needed before a receiver that was never listed counts as gone.

**Other ways.** An earlier mend, in a411dcb7, waited until the node's directory had been fresh once since its start. That misses a node that is cut off later.

Its scenario, `sender_leads_before_its_directory_loads`, never reached its probe at seed 0, which failed that whole batch. It restarted one replica, and ordered failovers until that replica led. But a failover chooses between the two other voters by the parity of the epoch, which flips with each hop. So repeated failovers settle into a swing between the first and the last voter: eight in a row on real nodes of 495c5681 gave a, c, a, c, a, c, a, c. The middle voter leads only if the first hops happen to fall right. That is the likely cause. Seed 0 of a411dcb7 itself was not run again, and on this tree the scenario got its primary in all 14 seeds that came that far. It rests on luck, so it was left out.

**Test.** The scenario `senders_directory_is_stale`. It hangs the directory on the node that already leads, so it needs no election.

**Cost.** Messages to a name that does not exist wait while the directory is down.
