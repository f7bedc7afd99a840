# R19. An old or empty disk votes before it has caught up

**Open.** No fix exists. It loses nothing.

**How it showed.** By reading. Promise 10 says that such a disk "catches up before it votes", and a stand-in votes first.

**Why it must.** After a power cut on all three, no copy can prove that its disk is not old. One that was rolled back is, byte for byte, one that was only behind. So if old disks did
not vote, none would, and promise 2 has the world survive a power cut.

Nor can they catch up first. To know what to catch up with, the three must compare their logs, and promise to take no more from an earlier primary. That exchange is a vote, by any name.
An empty disk does know that it is empty, but the other two need its word even so: without it they cannot tell that the harmed copy is not one of themselves.
With two seats each disk has every acknowledged write, but neither can tell that it still does, so the argument is the same.

**What does hold.** Such a vote counts towards no majority. It counts only when every voter takes part, so that a sound copy with each acknowledged write is there to refuse a worse log.
And the copy answers no client until it has caught up and been seated. [The model](../../decisions/modelling-replication.md) checks that rule.

**Test.** `recovery::after_a_power_cut_an_old_disk_is_just_like_one_that_was_only_behind` compares the two disks, and shows that there is no primary without the vote.
The expected failure is `known_bugs::an_empty_disk_catches_up_before_it_votes_even_after_a_power_cut`.

A second reader, who judged from this page alone, could not refute its argument.
