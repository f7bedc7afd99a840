# N36. A copy was never rebuilt over a slow link

**How it showed.** `reprise-chaos --seed 7111 --rate 300`, with all links sharing 16 Mbit/s and a queue of 300 ms, broke `liveness` after a wipe. That load nearly filled the link. But with no
load at all, a wiped node had not fetched 10 MB after a minute, and the other two took each other for dead 234 times. dce1050 does the same.

**Cause.** Three things took a wait for a loss.

- A peer was taken for dead after 160 ms without a whole message, and a piece of a snapshot is one message of up to 1 MiB.
- The transfer was then dropped, and otherwise its pieces were asked for again while they were on their way.
- TCP filled the shared queue at once, so that the pings between the other two nodes waited too.

**Fix.**

- Bytes of a message keep a link up. The timeout is as it was, so a peer that is silent is missed as soon as ever.
- A piece is asked for again only once the answer to a later reminder has come without it (`keeper/transfer.rs`). Reminders also keep the loan. A transfer outlasts an outage
  of 800 ms, and asks for one piece at a time while they are slow. No round of asking for offers counts while a long message is coming.
- A link has only as much under way as its peer has just been seen to take in a round trip and 25 ms (`server/src/peers/window.rs`).

The wiped node now takes four seconds, and no one is taken for dead.

**Test.** `snapshots::a_wiped_replica_is_rebuilt_over_a_link_on_which_a_piece_takes_seconds`, those in `window.rs`, and
`a_long_message_is_a_sign_of_life_before_it_is_whole_and_waits_for_its_reader`.

**Cost.** Peer protocol 5 has frames of 8 KiB, a receipt for as many bytes, and two more messages. What is sent is copied once more. A burst of over 32 KiB takes a round trip for each doubling, and more of them on a long path.
[N67](N67-one-queue-for-all-worlds.md) has since made those 4 and 12 KiB.
A link that is kept full pauses for one round trip every two seconds. A transfer whose source dies turns to another 800 ms later than it did.
A rebuild of 16 MB took as long as before over a round trip of 2 ms, 1.9 s for 1.2 over 60 ms, and 10 s for 3.5 over 200 ms, where it asks for one piece at a time.
On a near link nothing was seen: with 5,000 players, and each node killed or paused, the worst gap was 412 to 461 ms in three runs, and 429 to 437 in two before.

## What that caused

**How it showed.** Over a wide link with a round trip of 200 ms, two nodes took each other for dead 46 times during an import and a rebuild. Before, they never had.

**Cause.** A link whose window was full was silent until a receipt came, and its pings waited too.

**Fix.** It says every 25 ms that it is held up, which counts as a sign of life. It does so only while it hears its peer, so a node that has gone deaf still falls silent. No one is now taken for dead, at 400 ms either.

**Test.** `a_link_that_waits_for_a_receipt_shows_signs_of_life_for_as_long_as_it_hears`, in `link.rs`.

**Cost.** A busy node that has gone deaf may be missed up to 60 ms later.
