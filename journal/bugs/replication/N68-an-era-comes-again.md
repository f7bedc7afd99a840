# N68. A second accepted loss could go on in the first one's life

**How it showed.** A loss was accepted, every disk was then put back from an image of before that, the world was played for a while, and another loss was accepted. One life in the archive then
held both histories, with a gap between them, so retention would in time have removed the one that was given up.

**Cause.** A life is named by its era, and the second loss began the same era again. A copy tells another history by comparing entries, and its log began after the archive's last.

**Fix.** In one history the epochs never go down. So an archive that ends before a copy's log begins, but in a later epoch, is another's, and the world begins a new life (`archivist/look.rs`).

**Test.** `lives::an_era_that_comes_again_after_every_disk_has_gone_back_gets_a_life_of_its_own`.

**Cost.** A thorough look that finds the archive to end before the log begins lists and reads one more segment.

**Second reading.** Epochs did not tell when an early image was put back and then a later one: the later history followed the world into the branch that the early one had begun. A copy now
also refuses a branch that ends before its own log begins, and before what it had compared in an earlier branch. The test is `lives::a_later_image_does_not_go_on_in_the_life_that_an_earlier_one_began`.
