# N67. One world's large input held up the others on a slow link

**How it showed.** The nodes' links shared 8 Mbit/s, and a module of 8 MiB was published. While it crossed, another world's calls on that node waited for 19 to 30 s. Nothing was lost.
It was what [N49](bug-N49-large-inputs-on-a-slow-link.md) had left.

**Cause.** All worlds share one queue for each peer, and a message went into it whole.

**Fix.** A message of over 1 MiB waits in the replicator, and goes into the queue in parts, of which only about a quarter of a second's worth are on their way (`peers/parcels.rs`).
Other worlds' messages pass it. Its own world's wait behind it, and so does the news that one of those was dropped. The link keeps its one order, so late and lost messages are found as before.

In the same case the other world now waits for 2.4 to 2.6 s at worst.

**Test.** `another_worlds_entry_passes_a_very_large_one` and `an_import_that_crosses_in_parts_does_so_once` in `cluster/slow_peers.rs`, and those in `parcels.rs`.
The simulator's messages are seldom so large, so it was run once with a bound of 600 bytes in place of 1 MiB.

**Cost.** Peer protocol 5 has one more message. Such a message is copied once more at each end, and its parts take a few round trips to gather speed. On loopback, a publish of 8 MiB took 2.6 s before and after.

**What is left.** Messages of up to 1 MiB, a snapshot's pieces and what a confined reader sends still cross whole, and two very large messages cross one after the other.
On so slow a link the start of a transfer may still have nodes take each other for dead. The primary then changes, and the input crosses again: that case carried 48 MB for 17, with this fix or without.
