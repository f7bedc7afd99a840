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
With all four, on a machine at load 220, each broke one check once, and neither is fully explained. In 8212 a world did not commit within 10 s of `kill all`: debug builds took 3.5 s to load, and then took each other for dead.
In 8215 a publish got "the live module was published again". By reading, that was the operator's own earlier attempt, which has no key and which it had given up after 10 s.

**Test.** `cluster/slow_peers.rs`, and `heartbeats_wait_for_a_slow_link_and_still_make_up_for_a_loss`. The waits of reads, hellos and campaigns, and recalls and offers, have no test of their own.

**Cost.** Peer protocol 5 has two more messages, and a number in each ping. A keyed request of over 64 KiB takes one more small entry and its commit, and is hashed twice.
Where a round trip is over 40 ms, a lost message or a split vote is made up for two round trips later. A read that comes during a round waits for its end. None of this was measured.

**What is left.** One copy of a large input still holds up other worlds ([N67](bug-N67-one-queue-for-all-worlds.md)). A large input is sent once more after each change of primary, for a retry on another node,
and if it has waited for room in the log. Small inputs are repeated as before, ever more seldom.
