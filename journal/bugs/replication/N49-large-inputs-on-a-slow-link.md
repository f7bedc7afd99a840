# N49. Messages were sent again and again over a slow link

**How it showed.** `reprise-chaos --operator` broke `liveness` while the nodes' links shared 8 Mbit/s (seeds 8212 and 8215) or 16 Mbit/s (seed 8216). Worlds stopped for 40 s and more.
It needed no fault. Three imports that should take 4.3 MB of such a link made it carry 50 to 60 MB, and were not settled in 45 s. dce1050 does the same.

**Cause.** Several things took a wait for a loss, and each repeat made the others later.

- A gateway repeated an input on a timer, and its caller did after a 504.
- Until Raft knew where a copy's log ended, it sent the same entries for each answer to a heartbeat. Recalled entries and a snapshot's offer were sent for each request.
- Heartbeats, reads, hellos and campaigns were repeated every 40 ms, whatever the round trip. With the large repeats gone, these were half of what the link carried, and both seeds still failed.
- After 160 ms of silence only a whole message brought a link up again, and that could be behind a long one.

**Fix.** Messages cross a link in order, so a later one's answer shows that an earlier one is no longer on its way.

- A replica asks the primary what has come of the inputs of over 8 KiB that it has forwarded. Their repeats go no further until it has run the log as far as the answer says, or the epoch has changed.
  The primary does the same for what it has logged (`replicator/under_way.rs`).
- A keyed request of over 64 KiB first asks for its receipt, in a small input (`errand/inquiry.rs`).
- Pings say which message came last. Large entries and offers are not sent again while they are crossing (`peers/cargo.rs`), and the small repeats wait for two round trips (`peers/lag.rs`).
- Bytes end a silence, on a connection that has carried a whole message.

The imports are settled in 7 to 11 s, also when 1% or 3% of packets are lost. At 300 calls a second, which still nearly fill the link, the worlds no longer stop for 30 s. With the first three changes both seeds held.
With all four, on a machine at load 220, each broke one check once. Their archives show why.

- In 8212 the last world committed some 11 s after `kill all`, where 10 are allowed. Debug builds took 4 s to load. In the next 7 s, restores and publishes put over 4 MB into the logs, in inputs of 100 to 300 KB.
  Their first copies alone filled the link, so the checker's calls, which wait for 1 s each and go to one world after another, kept timing out.
  A directed case killed and restarted all three nodes on 8 Mbit/s, with keyed publishes outstanding in other worlds, and timed a small world's calls. With seven of 300 KB, much as in 8212, the worst took 1.8 s.
  With twelve of 900 KB it took 15 s, and with four of 2.7 MB 12 and 29 s. So the first fix for [N67](N67-one-queue-for-all-worlds.md) had not covered this. With the further ones that are told there,
  at load 240, the worst took 3.4, 6.1 and 8.5 s with the twelve, and 2.2 and 2.6 s with the four. The first commit after the restart took 1.5 to 6.2 s. Seed 8212 then held, in one run.
- In 8215 a publish got "the live module was published again", which was true. The operator had given up on a publish of the live module, at a node that was replaying. That node logged it 1.4 s after the operator's next,
  which it cancelled. The checker knew of this race only as `superseded`. It now allows this answer too, once for each attempt that a node may have had and did not answer, if its edition is another and may be live. [UPGRADES.md](../../../docs/guide/upgrades.md) says that such a publish cancels.

**Test.** `cluster/slow_peers.rs`, and `heartbeats_wait_for_a_slow_link_and_still_make_up_for_a_loss`. Hellos and campaigns have a scenario beside it, and `peers/cargo.rs` tests how long a message is remembered. In `slow_peers.rs` a read behind a large input takes 3 rounds, where it took 160 without its wait. Recalled entries and an offer cross once, where they did 3 to 6 times without the waits for a congested link and for what is crossing.
The offer's test at first counted two now and then. It looked for the names of columns, which were also in any import's entry that followed the snapshot. It now imports into another table.

**Cost.** Peer protocol 5 has two more messages, and a number in each ping. A keyed request of over 64 KiB takes one more small entry and its commit, and is hashed twice.
Where a round trip is over 40 ms, a lost message or a split vote is made up for two round trips later. A read that comes during a round waits for its end. None of this was measured.
On loopback a failover takes as long as before: 10 to 40 ms after a kill, and 160 to 200 ms after a pause or a cut in one direction. It takes no longer just after one node or all have stalled for 0.9 s.

**The second reading** found that a link remembered every ping and large message until its peer gave a receipt, which a confined reader need never do. Both lists now have a bound and a test.
A test in `signatures.rs` that failed once had nothing to do with links. Its sockets answered no ping while it waited for a module to be built, so the node rightly closed them. It now reads them meanwhile.

**What was left.** One copy of a large input held up other worlds ([N67](N67-one-queue-for-all-worlds.md)). A large input is sent once more after each change of primary, for a retry on another node,
and if it has waited for room in the log. Small inputs are repeated as before, ever more seldom.
