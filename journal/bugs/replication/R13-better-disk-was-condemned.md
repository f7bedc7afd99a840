# R13. A better disk that was brought back was condemned

**How it showed.** Two nodes started before their volumes were mounted, so their worlds stopped and asked for a better disk. Started again on their own
folders, they still said that writes might be missing.

**Cause.** The run on the empty folder overwrote the mark. The whole log then disagreed with it, and was taken for an old one.

**Fix.** The mark also names the last four logs that were displaced (`disk/src/log/marks.rs`). One that comes back exactly so is a new life on the same disk, as after a
reboot. If there was no mark to begin with, the log of any other disk is. They are forgotten before anyone is told of an entry or a vote, since from then on they do lack something. So every log that lacks a promise is still caught.

**Test.** `accepted_losses::disks_that_are_brought_back_make_it_needless`, and among the log's stories `a_log_that_comes_back_just_as_it_was_left_is_a_new_life_on_the_same_disk`
and `a_log_is_old_once_the_one_that_took_its_place_has_an_entry`. The story of an image from before a wipe had used the whole log, which is this bug. Its image is now an old one.

**Cost.** The mark is 64 bytes longer.
