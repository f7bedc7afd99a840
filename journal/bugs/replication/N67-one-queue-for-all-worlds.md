# N67. One world's large input held up the others on a slow link

**How it showed.** The nodes' links shared 8 Mbit/s, and a module of 8 MiB was published. While it crossed, another world's calls on that node waited for 19 to 30 s. Nothing was lost.
It was what [N49](N49-large-inputs-on-a-slow-link.md) had left.

**Cause.** All worlds share one queue for each peer, and a message went into it whole.

**Fix.** A message of over 1 MiB waits in the replicator, and goes into the queue in parts, of which only about a quarter of a second's worth are on their way (`peers/parcels.rs`).
Other worlds' messages pass it. Its own world's wait behind it, and so does the news that one of those was dropped. The link keeps its one order, so late and lost messages are found as before.

In the same case the other world now waits for 2.4 to 2.6 s at worst.

**Test.** `another_worlds_entry_passes_a_very_large_one` and `an_import_that_crosses_in_parts_does_so_once` in `cluster/slow_peers.rs`, and those in `parcels.rs`.
The simulator's messages are seldom so large, so it was run once with a bound of 600 bytes in place of 1 MiB.

**Cost.** Peer protocol 5 has one more message. Such a message is copied once more at each end, and its parts take a few round trips to gather speed. On loopback, a publish of 8 MiB took 2.6 s before and after.

## What a second reading found

**A busy world kept its turn.** A world's turn ended only before another very large message, or when it had nothing waiting. With 24 callers of 60 KB on 16 Mbit/s, another world that had an import waiting
stopped for 14 s. The fix had caused that. A turn now ends after one message and at most 1 MiB more, and that world waits for 1.2 s.

**Many inputs of under 1 MiB did what one large one had.** With twelve publishes of 900 KB outstanding on 8 Mbit/s, a small call waited for 15 s. A link now has only 1 MiB of messages of over 32 KiB on its way uncut,
and further ones cross in parts.

**Nodes took each other for dead** when all sent at once, which was worse: a small call waited for up to 40 s, and 87 MB were carried for 22. Each link could always have 32 KiB and a frame of 8 KiB on its way, and six links
queued some 200 ms of that at once, where a peer is missed after 160. Those are now 12 and 4 KiB. [N49](N49-large-inputs-on-a-slow-link.md) has the runs.

**Tests.** `a_world_that_always_has_more_to_send_does_not_keep_its_turn`, `another_worlds_entry_passes_a_run_of_large_ones` and `three_nodes_that_all_send_at_once_through_8_mbit_s_still_hear_each_other`.
The first cluster test failed now and then, since failovers could go to and fro between two nodes for ever. It now has six worlds, and takes two that already share a primary.

**Cost.** Twice as many frames and receipts, and a burst takes a round trip or two more to gather speed. A publish of 4 MiB took as long as before on loopback, 2.8 s for 2.4 over a round trip of 60 ms, and 4.7 s for 4.3 over 200 ms.

**What is left.** A snapshot's pieces and what a confined reader sends still cross whole, and worlds with large messages [take turns](N82-parcels-do-not-interleave.md). A voter drops any part from a confined reader, which it could not screen.
A hop that lets a burst through and then slows to 8 Mbit/s may still have nodes take each other for dead as a transfer starts. The primary then changes, and the input crosses again:
the first case carries 38 to 49 MB for 17, as it did without these fixes, while the other world waits for 2.4 s at worst.

## A hop that slows

**Open.** While the hop is wide, a link's window rightly grows. When it slows, all that is on its way is already in the hop's queue, ahead of every ping. At 8 Mbit/s, 160 KB is a peer's whole timeout.
`so_do_they_if_the_hop_lets_a_burst_through_first`, in `server/src/peers/window.rs`, shows it with the real window and a model of the hop.

Two kinds of fix were tried in that model, and not on real nodes. The figures are the longest silence, in ms, of six links that share 8 Mbit/s after a burst.

| The window | After 256 KiB | 1 MiB | 8 MiB | 64 MiB | MB/s on a wide link of 60 ms |
|---|---|---|---|---|---|
| As it is | 366 | 1,153 | 8,488 | 67,203 | 92 |
| At most 140 KiB | 366 | 879 | 876 | 643 | 2.4 |
| At most 28 KiB | 190 | 190 | 189 | 190 | 0.5 |
| At most 20 KiB | 141 | 139 | 139 | 141 | 0.3 |
| Doubles in no less than 25 ms | 165 | 165 | 410 | 2,081 | 77 |
| Doubles in no less than 200 ms | 116 | 116 | 140 | 313 | 54 |

The one bound that always holds leaves too little for a busy world between zones, or for any rebuild. Slower growth only moves the burst that it takes: with a round trip of 10 ms, the last row has 378 ms after 8 MiB.
It does nothing for a link that slows in mid-transfer, and every healthy transfer would pay for it. No window can know that its hop is about to slow.

What is left is to wait longer for a peer while much is on its way to it. That was not built. A primary that dies under load would be missed as much later, and a third node that shares the hop cannot see that anything is on its way.
