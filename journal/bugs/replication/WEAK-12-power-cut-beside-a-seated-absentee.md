# WEAK-12. A world waits if one voter loses power while another is away with its seat

**Open.** No rule cures both this and what is left of [B201](B201-returned-voter-has-no-seat.md). It was found by reading the guarantees.

**How it shows.** a is killed. Within ten minutes b loses power and returns. b and c wait for a, or for `reprise node lost a`. If a's machine is silent, the window is three seconds.

**Why it stays.** Take any moment at which a is away, and suppose that from there both of these may go on: a with b, should c die, and c with a rebooted b, should a stay away.
Image b at that moment, and cut c off. a returns, and commits a write with b. Then a dies, b is put back from the image, and meets c. To c that is a cut and then an honest reboot, so it goes on without the write.
Only one disk was harmed, which the guarantees allow. So at each moment a safe rule permits at most one of the two, and can only choose which. Before anyone has noticed that a is away, it must be the first, since any one node may die.

**What that does to the promises.** At 495c5681 the choice turned after three seconds, whatever had become of a. It now turns after ten minutes if a's machine still answers, which is why LIVE-23 and the guarantees name that time.
The old LIVE-23 and the fix for B201 are the two suppositions above, so they cannot both hold.

A note is the same choice, made as b stops. With one, b may reboot and go on with its keeper c, and so may not go on with a alone. The model's `life-outlives-note` allows both, and loses an entry.
The old LIVE-24 had b leave a note beside any absent voter, and a cluster that was stopped in turn then could not start with any two nodes ([B202](B202-clean-stop-strands-two-nodes.md)).
LIVE-1 promises no less than it did: a note ended a life at 495c5681 too, and a stopped process kept its seat for three seconds.

**A witness.** A second reader pointed out that a fourth party could let just one of the two courses win. It would have to be written to, before each such step, and never be put back.
A cluster of three nodes and no archive has none, and is owed the same promises, so the bug would stay there. Where there is an archive, a world that had lost one node would then wait for it, and play is promised never to. It was not built.

**Test.** `reboots::a_voter_may_lose_power_beside_one_that_still_has_its_seat`. [The decision](../../decisions/absent-voters.md#when-to-give-a-seat-up) has each rule's results on real nodes.

A second reader, who judged from this page alone, could not refute its argument.
